package report

import (
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/survey"
)

// Archive covers the catalog's operations and the survey.
type Archive struct {
	// Groups has each kind of operation, with the suffix _new_client for the clients without state.
	Groups map[string]Latencies `json:"groups,omitzero"`
	Survey *survey.Report       `json:"survey,omitzero"`
}

func (b *builder) addArchive() {
	groups := map[string][]*history.Operation{}
	for _, operation := range filter(b.measured, func(o *history.Operation) bool { return o.Kind.IsArchiveOperation() }) {
		name := string(operation.Kind)
		if operation.Client.IsNew {
			name += "_new_client"
		}
		groups[name] = append(groups[name], operation)
		if operation.Survey != nil {
			b.Archive.Survey = operation.Survey
		}
	}
	if len(groups) == 0 {
		return
	}
	b.Archive.Groups = map[string]Latencies{}
	for name, operations := range groups {
		b.Archive.Groups[name] = summarizeLatencies(newDistribution(operations, func(o *history.Operation) float64 { return ifSuccessful(o, 1000*float64(o.Elapsed)) }))
	}
}
