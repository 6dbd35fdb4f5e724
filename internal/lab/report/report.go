package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/checker"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// examplesPerKind bounds the violations and the errors that a report describes.
const examplesPerKind = 10

// Report holds the figures of one run. docs/testbed.md defines the main ones.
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

	// TimeoutCauses counts the stalled chunks of all reads that timed out, background load included.
	TimeoutCauses map[string]int `json:"timeout_causes,omitempty"`

	Download *Downloads `json:"download,omitzero"`
	Lookup   *Lookups   `json:"lookup,omitzero"`
	Absent   *Absent    `json:"absent,omitzero"`
	HotKey   *HotKey    `json:"hot_key,omitzero"`
	// Streams are those with another label than hot_key.
	Streams  map[string]*Streams `json:"streams,omitzero"`
	Playback *Playback           `json:"playback,omitzero"`
	Upload   *Uploads            `json:"upload,omitzero"`
	Repair   *Repair             `json:"repair,omitzero"`
	Archive  Archive             `json:"archive,omitzero"`
	Caches   Caches              `json:"caches,omitzero"`
	Traffic
	Node  Nodes  `json:"node"`
	Dense *Dense `json:"dense,omitzero"`
	Host  Host   `json:"host"`
	// Timeline is empty in a short run. Drift has each of its figures late in the run, over its early value.
	Timeline []Period          `json:"timeline,omitzero"`
	Drift    map[string]Number `json:"drift,omitzero"`

	history *history.History
	curves  []curve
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
	b.addPlayback()
	b.addUploads()
	b.addArchive()
	b.addTraffic()
	b.addNodes()
	b.addHost()
	b.addCaches()
	b.addTimeline()
	b.addRepair()
	b.addTimeoutCauses()
	b.addWarnings()
	b.addGoals(header.Goals)
	return b.Report
}

func (b *builder) addTimeoutCauses() {
	b.TimeoutCauses = map[string]int{}
	for _, operation := range b.history.Operations {
		for cause, count := range operation.TimeoutCauses {
			b.TimeoutCauses[string(cause)] += count
		}
	}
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

func countOutcomes(operations []*history.Operation) map[history.Outcome]int {
	counts := map[history.Outcome]int{}
	for _, operation := range operations {
		counts[operation.Outcome]++
	}
	return counts
}

// WriteJSON writes the report.
func (r *Report) WriteJSON(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(r)
}
