package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// newSessionRate is the requests per second of a client that drops its sessions before each.
// It is low because a client cannot drop them while a request is in progress.
const newSessionRate = 1

func drawReaderRole(random *rand.Rand, newShare float64) trace.Role {
	if random.Float64() < newShare {
		return trace.RoleTransient
	}
	return trace.RoleClient
}

// addGroupOperation adds the only operation of a reader of group. A transient reader exits in any case.
func (e *expander) addGroupOperation(group ReaderGroup, operation trace.Operation) {
	id := e.addOperation(operation)
	if group.Exit && e.trace.Nodes[operation.Node].Role != trace.RoleTransient {
		e.addFault(trace.Fault{Trigger: trace.Trigger{After: id}, Nodes: []int{operation.Node}, Effect: trace.Effect{Kind: trace.Outage}})
	}
}

func (e *expander) addCrowds() {
	var file int
	for index, crowd := range e.Crowds {
		random, source := e.newRandom("crowd", index), e.newClientSource("crowd", index)
		if !crowd.SameFile {
			file = e.addFile(scale(crowd.Size, e.Scale), true)
		}
		for range crowd.Count {
			at := drawUniform(random, Range{crowd.At, crowd.At + crowd.Window})
			reader := source.addClient(drawReaderRole(random, crowd.NewShare))
			e.trace.Nodes[reader].CacheSize = scale(cmp.Or(crowd.CacheSize, e.Clients.CacheSize), e.Scale)
			e.addGroupOperation(crowd.ReaderGroup, trace.Operation{
				Kind: trace.Download, Trigger: trace.Trigger{At: at}, Node: reader, File: file, Label: cmp.Or(crowd.Label, "crowd"),
			})
		}
	}
}

func (e *expander) addLookups() {
	e.addLookupSeries("", e.Lookups.Arrivals, e.getMeasuredInterval())
	e.addLookupSeries(trace.LabelAbsent, e.Absent, e.getMeasuredInterval())
	if e.Density.PrefixBits > 0 {
		e.addLookupSeries(trace.LabelDense, e.Lookups.Arrivals, e.getMeasuredInterval())
	}
	if e.Focus.LookupRate > 0 {
		stream, arrivals := e.Streams[0], Arrivals{Rate: e.Focus.LookupRate}
		e.addLookupSeries(trace.LabelNeighborBefore, arrivals, Range{e.Timing.WarmUp, stream.At})
		e.addLookupSeries(trace.LabelNeighbor, arrivals, Range{stream.At, stream.At + stream.Duration})
	}
}

func (e *expander) addLookupSeries(label string, arrivals Arrivals, interval Range) {
	random := e.newRandom("lookups/"+label, 0)
	for at := range drawArrivals(random, arrivals.Rate, interval) {
		file := e.addFile(e.Lookups.Size, label != trace.LabelAbsent)
		switch label {
		case trace.LabelNeighbor, trace.LabelNeighborBefore:
			e.moveNearFocus(file)
		case trace.LabelDense:
			e.selectVariant(file, e.Density.Covers)
		}
		e.addOperation(trace.Operation{
			Kind: trace.Lookup, Trigger: trace.Trigger{At: at}, File: file, Label: label,
			Node: e.assignReader(random, arrivals.NewShare, file, at),
		})
	}
}

func (e *expander) addStreams() {
	for index, stream := range e.Streams {
		source := e.newClientSource("stream", index)
		addClients := func(count int, rate float64, hasNewSessions bool) {
			for range count {
				e.addGroupOperation(stream.ReaderGroup, trace.Operation{
					Kind: trace.Stream, Trigger: trace.Trigger{At: stream.At}, Label: stream.Label,
					Node: source.addClient(trace.RoleClient), File: e.streamFiles[index], Duration: stream.Duration,
					Rate: rate / float64(count), NewSessions: hasNewSessions, Announce: stream.Announce,
				})
			}
		}
		rate := stream.Rate * stream.NewSessionShare
		addClients(int(math.Ceil(rate/newSessionRate)), rate, true)
		if rate < stream.Rate {
			addClients(stream.IdentityCount, stream.Rate-rate, false)
		}
	}
}

func (e *expander) addPlayback() {
	if e.Playback.Count <= 0 {
		return
	}
	file, source := e.addFile(e.Playback.Size, true), e.newClientSource("playback", 0)
	for range e.Playback.Count {
		e.addOperation(trace.Operation{
			Kind: trace.Playback, Trigger: trace.Trigger{At: e.Timing.WarmUp}, Node: source.addClient(trace.RoleClient), File: file,
			Rate: float64(e.Playback.Rate) / 8, Duration: e.Timing.Measure,
		})
	}
}
