package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// expander builds one trace.
type expander struct {
	*Scenario
	trace    *trace.Trace
	topology trace.Topology
	focus    focusArea
	readers  readerPool
	// streamFiles[i] is the file of Streams[i].
	streamFiles   []int
	providerNodes []int
}

// Expand returns the trace of s for seed. It depends on nothing else.
func (s *Scenario) Expand(seed uint64) (*trace.Trace, error) {
	e := &expander{Scenario: s, trace: &trace.Trace{Header: trace.Header{
		Format: trace.Format, Name: s.Name, Description: s.Description, Seed: seed, Scale: s.Scale,
		Timing: s.Timing.Timing, Density: s.Density, Disk: s.Disk, RegionDelays: s.Network.RegionDelays,
		ClientBinary: s.Clients.Binary, Controls: s.Controls, Injection: s.Injection, Goals: s.Goals,
	}}}
	var file int
	for _, stream := range s.Streams {
		if !stream.SameFile {
			file = e.addFile(stream.Size, true)
		}
		e.streamFiles = append(e.streamFiles, file)
	}
	e.addStorageNodes()
	e.topology = trace.NewTopology(s.Network.RegionDelays, e.trace.Nodes)
	e.addDownloads()
	e.addCrowds()
	e.addLookups()
	e.addStreams()
	e.addPlayback()
	e.addUploads()
	e.addSignerTrials()
	e.addArchiveOperations()
	e.addSpareReaders()
	e.addSeeders()
	e.addChurn()
	e.addOverload()
	for index, fault := range s.Faults {
		if err := e.addSelectedFault(e.newRandom("fault", index), fault); err != nil {
			return nil, fmt.Errorf("faults.%d: %w", index, err)
		}
	}
	if err := e.trace.Validate(); err != nil {
		return nil, fmt.Errorf("scenario %s expands to an invalid trace: %w", s.Name, err)
	}
	return e.trace, nil
}

func (e *expander) newRandom(purpose string, index int) *rand.Rand {
	return trace.NewRandom(e.trace.Header.Seed, purpose, index)
}

// getLoadEnd returns the time of the last arrival.
func (e *expander) getLoadEnd() trace.Seconds { return e.Timing.GetEnd() + e.Timing.CoolDown }

func (e *expander) getMeasuredInterval() Range { return Range{e.Timing.WarmUp, e.Timing.GetEnd()} }

func scale[T ~int64](value T, factor float64) T { return T(math.Round(float64(value) * factor)) }

func (e *expander) addNode(node trace.Node) int {
	node.ID = len(e.trace.Nodes)
	e.trace.Nodes = append(e.trace.Nodes, node)
	return node.ID
}

func (e *expander) addFile(size trace.Bytes, isPreloaded bool) int {
	id := len(e.trace.Files)
	e.trace.Files = append(e.trace.Files, trace.File{ID: id, Size: size, Preloaded: isPreloaded})
	return id
}

func (e *expander) addOperation(operation trace.Operation) int {
	operation.ID = len(e.trace.Operations) + 1
	e.trace.Operations = append(e.trace.Operations, operation)
	return operation.ID
}

func (e *expander) addFault(fault trace.Fault) {
	fault.ID = len(e.trace.Faults) + 1
	e.trace.Faults = append(e.trace.Faults, fault)
}
