package scenario

import "github.com/lumen-archive/lumen/internal/lab/trace"

// surveyDuration is the time within which a survey has to end.
const surveyDuration = 60

// Archive adds names to the catalog during the measured interval, and surveys the network.
type Archive struct {
	// Arrivals are those of the names. Another client resolves each once it is acknowledged.
	Arrivals
	// SurveyAt, if not 0, is when a new client starts a survey.
	SurveyAt trace.Seconds `json:"survey_at"`
}

func (e *expander) addArchiveOperations() {
	random, source := e.newRandom("archive", 0), e.newClientSource("archive", 0)
	for at := range drawArrivals(random, e.Archive.Rate, e.getMeasuredInterval()) {
		file := e.addFile(e.Lookups.Size, true)
		publish := e.addOperation(trace.Operation{
			Kind: trace.Publish, Trigger: trace.Trigger{At: at}, File: file, Node: e.assignReader(random, e.Archive.NewShare, file, at),
		})
		e.addOperation(trace.Operation{
			Kind: trace.Resolve, Trigger: trace.Trigger{At: at, After: publish}, File: file, Node: e.assignReader(random, e.Archive.NewShare, file, at),
		})
	}
	if e.Archive.SurveyAt > 0 {
		surveyor := source.addClient(trace.RoleTransient)
		e.trace.Nodes[surveyor].Version = trace.MaxVersion
		e.addOperation(trace.Operation{
			Kind: trace.Survey, Trigger: trace.Trigger{At: e.Archive.SurveyAt}, Duration: surveyDuration, Node: surveyor, File: e.addFile(e.Lookups.Size, true),
		})
	}
}
