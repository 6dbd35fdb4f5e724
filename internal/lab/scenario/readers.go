package scenario

import (
	"math/rand/v2"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// A running reader is reserved for reservationFactor times a download's ideal time, plus
	// reservationMargin. If it is busy even after that, a spare takes its next download.
	reservationFactor = 2
	reservationMargin = 3
	// spareDivisor is the number of running readers for each spare.
	spareDivisor = 8
	// minReaderCount keeps lookups from sharing the sessions of a few readers.
	minReaderCount = clientDeckSize
	// refetchDelay is the time after which a reader may fetch a file again. It exceeds the lifetime of a node's
	// hints about holders, and bounds the number of readers in a long run.
	refetchDelay = 600
)

type runningReader struct {
	node         int
	reservations []Range
	// refetchTimes has the earliest time of the next download of each fetched file.
	refetchTimes map[int]trace.Seconds
}

func (r *runningReader) isIdle(now trace.Seconds) bool {
	for _, reservation := range r.reservations {
		if now >= reservation[0] && now < reservation[1] {
			return false
		}
	}
	return true
}

// readerPool holds the running readers. It grows until every download has a link to itself and no
// reader fetches a file twice within refetchDelay.
type readerPool struct {
	running, transient *clientSource
	readers            []*runningReader
}

// assignReader returns the node that fetches file at the given time.
func (e *expander) assignReader(random *rand.Rand, newShare float64, file int, at trace.Seconds) int {
	pool := &e.readers
	if pool.running == nil {
		pool.running, pool.transient = e.newClientSource("running", 0), e.newClientSource("transient", 0)
	}
	if random.Float64() < newShare {
		return pool.transient.addClient(trace.RoleTransient)
	}
	reader := pool.findIdleReader(random, file, at)
	if reader == nil || len(pool.readers) < minReaderCount {
		reader = &runningReader{node: pool.running.addClient(trace.RoleClient), refetchTimes: map[int]trace.Seconds{}}
		pool.readers = append(pool.readers, reader)
	}
	ideal := e.topology.ComputeIdeal(e.trace.Nodes[reader.node], e.trace.Files[file].Size)
	duration := reservationFactor * ideal
	if e.trace.Files[file].Size > e.Lookups.Size {
		duration += reservationMargin
	}
	reader.reservations = append(reader.reservations, Range{at, at + duration})
	reader.refetchTimes[file] = at + duration + refetchDelay
	return reader.node
}

func (p *readerPool) findIdleReader(random *rand.Rand, file int, at trace.Seconds) *runningReader {
	if len(p.readers) == 0 {
		return nil
	}
	first := random.IntN(len(p.readers))
	for offset := range p.readers {
		if reader := p.readers[(first+offset)%len(p.readers)]; at >= reader.refetchTimes[file] && reader.isIdle(at) {
			return reader
		}
	}
	return nil
}

func (e *expander) addSpareReaders() {
	if e.Downloads.Rate > 0 {
		for range len(e.readers.readers) / spareDivisor {
			e.readers.running.addClient(trace.RoleSpare)
		}
	}
}
