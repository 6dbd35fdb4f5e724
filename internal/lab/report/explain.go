package report

import (
	"cmp"
	"encoding/json"
	"io"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// fullLinkRatio of its capacity makes a downlink count as full in an interval.
	fullLinkRatio       = 0.8
	slowestExampleCount = 25
)

// Causes divide the time of a download, in units of its ideal time, so they add up to its slowdown.
// Payload and Overhead are time in which the downlink was busy; the others are time in which it
// was idle, named after the phase.
type Causes struct {
	Payload Number `json:"payload"`
	// Overhead is headers, control messages and duplicates.
	Overhead Number `json:"overhead"`
	Manifest Number `json:"manifest"`
	// FirstBlock lasts from the manifest to the first verified block of content.
	FirstBlock Number `json:"first_block"`
	// RampUp lasts until the downlink is first full, and Tail from when it was last full.
	RampUp Number `json:"ramp_up"`
	// Stalls is the time between those two, or all of the transfer if the downlink was never full.
	Stalls Number `json:"stalls"`
	Tail   Number `json:"tail"`
}

var causeNames = []string{"payload", "overhead", "manifest", "first block", "ramp-up", "stalls", "tail"}

func (c *Causes) listFields() []*Number {
	return []*Number{&c.Payload, &c.Overhead, &c.Manifest, &c.FirstBlock, &c.RampUp, &c.Stalls, &c.Tail}
}

// Explanation is the mean causes of a group of downloads.
type Explanation struct {
	Count int `json:"count"`
	// Causes covers those that succeeded.
	Causes   Causes    `json:"causes"`
	Examples []Example `json:"examples,omitzero"`
}

// Example is one download and its causes.
type Example struct {
	ID       int             `json:"id"`
	Start    trace.Seconds   `json:"start"`
	Size     trace.Bytes     `json:"size"`
	Reader   []string        `json:"reader"`
	Outcome  history.Outcome `json:"outcome"`
	Slowdown Number          `json:"slowdown"`
	Causes   Causes          `json:"causes"`
}

func sortBySlowdown(downloads []*history.Operation) []*history.Operation {
	return slices.SortedStableFunc(slices.Values(downloads), func(a, b *history.Operation) int {
		return cmp.Compare(measureSlowdown(b), measureSlowdown(a))
	})
}

func explainDownloads(downloads []*history.Operation) (typical, slowest Explanation) {
	sorted, count := sortBySlowdown(downloads), len(downloads)
	typical, slowest = explainGroup(sorted[count/4:count-count/4]), explainGroup(sorted[:(count+99)/100])
	for _, download := range sorted[:min(max(slowest.Count, slowestExampleCount/5), slowestExampleCount, count)] {
		slowest.Examples = append(slowest.Examples, Example{
			ID: download.ID, Start: download.Start, Size: download.Size, Reader: describeClient(download.Client),
			Outcome: download.Outcome, Slowdown: Number(measureSlowdown(download)), Causes: findCauses(download),
		})
	}
	return typical, slowest
}

func explainGroup(downloads []*history.Operation) Explanation {
	explanation := Explanation{Count: len(downloads)}
	detailed := filter(downloads, func(o *history.Operation) bool { return o.Outcome == history.Success && o.Detail != nil })
	for _, download := range detailed {
		causes := findCauses(download)
		for index, total := range explanation.Causes.listFields() {
			*total += *causes.listFields()[index] / Number(len(detailed))
		}
	}
	return explanation
}

func findCauses(download *history.Operation) (causes Causes) {
	detail, link := download.Detail, download.Client.Link
	if detail == nil || link.Downlink == 0 {
		return causes
	}
	// The reader's link loses its half of the packets after they have used its capacity.
	capacity := Number(float64(link.Downlink) / 8 * (1 - netem.SplitLoss(link.Loss)))
	interval, elapsed := Number(history.GetDetailInterval(link.Downlink).Seconds()), Number(download.Elapsed)
	phases := detail.FindPhases(download.Elapsed, link.Downlink)
	manifestTime, firstBlockTime := Number(phases.Manifest), Number(phases.FirstBlock)
	firstFull, lastFull := -1, -1
	for index, received := range detail.ReceivedBytes {
		if Number(received) >= fullLinkRatio*capacity*interval {
			if lastFull = index; firstFull < 0 {
				firstFull = index
			}
		}
	}
	for index, received := range detail.ReceivedBytes {
		start, end := min(Number(index)*interval, elapsed), min(Number(index+1)*interval, elapsed)
		busy := min(Number(received)/capacity, end-start)
		idleEnd := end - busy // Within an interval, the idle time is taken to come first.
		clamp := func(time Number) Number { return min(max(time, start), idleEnd) }
		causes.Overhead += busy
		causes.Manifest += clamp(manifestTime) - start
		causes.FirstBlock += clamp(max(firstBlockTime, manifestTime)) - clamp(manifestTime)
		phase := &causes.Stalls
		if index <= firstFull {
			phase = &causes.RampUp
		} else if lastFull >= 0 && index > lastFull {
			phase = &causes.Tail
		}
		*phase += idleEnd - clamp(max(firstBlockTime, manifestTime))
	}
	causes.Payload = min(Number(download.Size)/capacity, causes.Overhead)
	causes.Overhead -= causes.Payload
	for _, field := range causes.listFields() {
		*field = divide(*field, Number(download.Ideal))
	}
	return causes
}

// WriteDownloads writes every download and lookup as a line of JSON: the measured ones first, and
// of those the downloads first, slowest first.
func (r *Report) WriteDownloads(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	for _, isBackground := range []bool{false, true} {
		for _, kind := range []trace.OperationKind{trace.Download, trace.Lookup} {
			group := filter(r.history.Operations, func(o *history.Operation) bool { return o.Kind == kind && o.Background == isBackground })
			for _, operation := range sortBySlowdown(group) {
				line := struct {
					Slowdown Number `json:"slowdown"`
					Causes   Causes `json:"causes,omitzero"`
					*history.Operation
				}{Number(measureSlowdown(operation)), findCauses(operation), operation}
				if err := encoder.Encode(line); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
