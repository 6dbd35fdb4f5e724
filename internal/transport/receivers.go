package transport

import (
	"runtime"
	"sync"

	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// maxWorkerCount is more cores than the serial parts of an endpoint can keep busy.
	maxWorkerCount = 8
	// A read of minParallelBytes shows a backlog, and takes long enough to pay for the wakeup of another thread.
	minParallelBytes = 128 << 10
)

// countWorkers returns how many cores an endpoint on conn uses. With 1, all of its work runs in
// order under its mutexes, which keeps simulations deterministic.
func countWorkers(conn udp.Conn) int {
	if _, isParallel := conn.(udp.ParallelConn); !isParallel {
		return 1
	}
	return min(runtime.GOMAXPROCS(0), maxWorkerCount)
}

// receivers are the goroutines that read the socket. One at a time is the leader, which reads, and runs a pass for
// each read. After a large read it resigns, and takes that input through three steps on its own core:
//
//  1. It decrypts the packets, in parallel with other receivers.
//  2. The pass runs, in the order of the reads.
//  3. It delivers the segments that the pass has completed, in parallel again.
//
// The first large read starts all but the first receiver, so an idle node has only one.
type receivers struct {
	// openers maps the ID of each session that receives bodies to it, for input.addTrains.
	openers sync.Map

	passes passQueue

	// leaderMutex guards hasStarted.
	leaderMutex sync.Mutex
	hasStarted  bool
}

func (e *Endpoint) runReceiver(reader udp.Reader) {
	r, in := &e.receivers, new(input)
	in.hasRun = make(chan bool, 1)
	for {
		r.leaderMutex.Lock()
		trains := e.readUntilBacklog(reader, in)
		if trains == nil {
			r.leaderMutex.Unlock()
			return
		}
		r.passes.add(in)
		e.startReceivers()
		r.leaderMutex.Unlock()

		in.addTrains(trains, &r.openers)
		in.isParallel = true
		e.runQueuedPass(in)
		for _, batch := range in.batches {
			batch.deliver()
			batch.exchange.releaseOnDone()
		}
		clear(in.batches)
		in.isParallel, in.batches = false, in.batches[:0]
	}
}

// readUntilBacklog handles reads until one is large, and returns that one. It returns nil once the socket is closed.
func (e *Endpoint) readUntilBacklog(reader udp.Reader, in *input) []udp.Train {
	for {
		trains, err := reader.Read()
		if err != nil {
			return nil
		}
		byteCount := 0
		for _, train := range trains {
			byteCount += len(train.Data)
		}
		if e.workerCount > 1 && byteCount >= minParallelBytes {
			return trains
		}
		in.addTrains(trains, &e.receivers.openers)
		e.receivers.passes.add(in)
		e.runQueuedPass(in)
	}
}

func (e *Endpoint) startReceivers() {
	if e.receivers.hasStarted {
		return
	}
	e.receivers.hasStarted = true
	for range e.workerCount - 1 {
		e.goroutines.Go(func() { e.runReceiver(e.config.Conn.(udp.ParallelConn).NewReader()) })
	}
}
