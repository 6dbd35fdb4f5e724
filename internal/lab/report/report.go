// Package report turns a history into figures, and presents them as JSON, as a table and as a page.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/lab/checker"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// examplesPerKind bounds the violations and the errors that a report describes.
	examplesPerKind = 10
	// minP99SampleCount is the number of samples below which a 99th percentile is only indicative.
	minP99SampleCount = 1000
	// maxCPURatio is the load above which the figures measure the host.
	maxCPURatio = 0.85
	// maxLateness, in milliseconds, is where a late emulator starts to look like a queue to the nodes.
	maxLateness = 10
)

// Report holds the figures of one run. docs/testbed.md defines them.
type Report struct {
	Scenario     string  `json:"scenario"`
	Description  string  `json:"description,omitzero"`
	Seed         uint64  `json:"seed"`
	Scale        float64 `json:"scale,omitzero"`
	NodeCount    int     `json:"node_count"`
	MachineCount int     `json:"machine_count"`

	Violations        map[string]int      `json:"violations"`
	ViolationExamples []checker.Violation `json:"violation_examples,omitzero"`
	// ErrorCount counts nodes that failed by themselves, and failures of the setup.
	ErrorCount    int                 `json:"error_count"`
	ErrorExamples []*history.Incident `json:"error_examples,omitzero"`
	Warnings      []string            `json:"warnings,omitzero"`
	Goals         []GoalResult        `json:"goals,omitzero"`

	Download *Downloads `json:"download,omitzero"`
	Lookup   *Lookups   `json:"lookup,omitzero"`
	Absent   *Absent    `json:"absent,omitzero"`
	HotKey   *HotKey    `json:"hot_key,omitzero"`
	// Streams are those with another label than hot_key.
	Streams map[string]*Streams `json:"streams,omitzero"`
	Upload  *Uploads            `json:"upload,omitzero"`
	Caches  Caches              `json:"caches,omitzero"`
	Traffic
	Node  Nodes  `json:"node"`
	Dense *Dense `json:"dense,omitzero"`
	Host  Host   `json:"host"`

	history *history.History
	curves  []curve
}

// GoalResult compares a figure with the scenario's goal for it.
type GoalResult struct {
	Key  string `json:"key"`
	Goal string `json:"goal"`
	// Value is nil if the run produced no such figure.
	Value *Number `json:"value"`
	IsMet bool    `json:"is_met"`
}

// builder holds what all sections are computed from.
type builder struct {
	*Report
	checker *checker.Checker
	timing  trace.Timing
	// measured excludes background load, and operations that the testbed itself could not run.
	measured []*history.Operation
}

// Build checks h, which must have at least one machine, and computes its figures.
func Build(h *history.History) *Report {
	header := h.Runs[0].Header
	b := builder{checker: checker.New(h), timing: header.Timing, Report: &Report{
		Scenario: header.Name, Description: header.Description, Seed: header.Seed, Scale: header.Scale,
		MachineCount: h.Runs[0].MachineCount, Violations: map[string]int{}, history: h,
	}}
	for _, run := range h.Runs {
		b.NodeCount += len(run.StorageNodes)
	}
	b.measured = filter(h.Operations, func(operation *history.Operation) bool {
		return !operation.Background && operation.Outcome != history.Interrupted && operation.Outcome != history.Skipped
	})
	b.excludeUnsavedReads()
	b.addViolations()
	b.addDownloads()
	b.addLookups()
	b.addStreams()
	b.addUploads()
	b.addTraffic()
	b.addNodes()
	b.addHost()
	b.addCaches()
	b.addWarnings()
	b.addGoals(header.Goals)
	return b.Report
}

// excludeUnsavedReads leaves out the reads of files that a failed setup had not uploaded in time. That
// is known only with the results of all machines.
func (b *builder) excludeUnsavedReads() {
	isSetupError := func(incident *history.Incident) bool { return incident.Kind == history.SetupError }
	if len(b.history.Runs) < b.MachineCount || !slices.ContainsFunc(b.history.Incidents, isSetupError) {
		return
	}
	count := len(b.measured)
	b.measured = filter(b.measured, func(o *history.Operation) bool {
		return o.Kind == trace.Upload || o.Label == trace.LabelAbsent || b.checker.IsSaved(o)
	})
	if count > len(b.measured) {
		b.Warnings = append(b.Warnings, fmt.Sprintf("%d reads are left out, whose files the setup had not uploaded", count-len(b.measured)))
	}
}

func (b *builder) listMeasured(kind trace.OperationKind) []*history.Operation {
	return filter(b.measured, func(operation *history.Operation) bool { return operation.Kind == kind })
}

func (b *builder) addViolations() {
	violations := b.checker.FindViolations()
	slices.SortStableFunc(violations, func(a, b checker.Violation) int { return cmp.Compare(a.Time, b.Time) })
	for _, kind := range checker.Kinds {
		b.Violations[kind] = 0
		for index, violation := range filter(violations, func(violation checker.Violation) bool { return violation.Kind == kind }) {
			b.Violations[kind] += violation.Count
			if index < examplesPerKind {
				b.ViolationExamples = append(b.ViolationExamples, violation)
			}
		}
	}
	for _, incident := range b.history.Incidents {
		if incident.Kind == history.NodeError || incident.Kind == history.SetupError {
			if b.ErrorCount++; b.ErrorCount <= examplesPerKind {
				b.ErrorExamples = append(b.ErrorExamples, incident)
			}
		}
	}
}

// CountViolations returns the total of all kinds.
func (r *Report) CountViolations() (total int) {
	for _, count := range r.Violations {
		total += count
	}
	return total
}

func (b *builder) addWarnings() {
	warnIf := func(condition bool, format string, arguments ...any) {
		if condition {
			b.Warnings = append(b.Warnings, fmt.Sprintf(format, arguments...))
		}
	}
	warnIf(b.Host.CPURatio > maxCPURatio, "host CPU was %.0f%%: the figures measure the host", 100*b.Host.CPURatio)
	warnIf(b.Host.LatenessP99 > maxLateness, "1%% of the packets were over %.0f ms late: the host delays the nodes", b.Host.LatenessP99)
	warnIf(len(b.history.Runs) < b.MachineCount, "only %d of %d machines have results", len(b.history.Runs), b.MachineCount)
	warnIf(b.Scale != 0 && b.Scale != 1, "link rates and file sizes are scaled by %v", b.Scale)
	if b.Download != nil {
		warnIf(b.Download.Count < minP99SampleCount, "download p99 rests on %d samples, fewer than %d", b.Download.Count, minP99SampleCount)
	}
	if b.Lookup != nil {
		warnIf(b.Lookup.Count < minP99SampleCount, "lookup p99 rests on %d samples, fewer than %d", b.Lookup.Count, minP99SampleCount)
	}
	counts := countOutcomes(b.history.Operations)
	warnIf(counts[history.Interrupted] > 0, "%d operations were due while their machine was down", counts[history.Interrupted])
	warnIf(counts[history.Skipped] > 0, "%d downloads were skipped because their upload failed", counts[history.Skipped])
	sharedCount := len(filter(b.measured, func(operation *history.Operation) bool { return operation.SharedLink }))
	warnIf(sharedCount > 0, "%d downloads shared a link with an earlier, slow one", sharedCount)
}

func countOutcomes(operations []*history.Operation) map[history.Outcome]int {
	counts := map[history.Outcome]int{}
	for _, operation := range operations {
		counts[operation.Outcome]++
	}
	return counts
}

func (b *builder) addGoals(goals map[string]string) {
	var document any
	encoded, _ := json.Marshal(b.Report) // Every figure is finite, or a Number.
	_ = json.Unmarshal(encoded, &document)
	for _, key := range slices.Sorted(maps.Keys(goals)) {
		result := GoalResult{Key: key, Goal: goals[key]}
		goal, err := trace.ParseGoal(goals[key])
		if number, ok := findValue(document, key).(float64); ok && err == nil {
			if number == infinityValue {
				number = infinity
			}
			result.Value, result.IsMet = new(Number(number)), goal.IsMet(number)
		}
		b.Goals = append(b.Goals, result)
	}
}

// findValue returns what a dotted key names in a decoded JSON document, or nil.
func findValue(document any, key string) any {
	for name := range strings.SplitSeq(key, ".") {
		object, _ := document.(map[string]any)
		document = object[name]
	}
	return document
}

// WriteJSON writes the report.
func (r *Report) WriteJSON(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(r)
}
