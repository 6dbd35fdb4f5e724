package transport

import (
	"runtime"
	"slices"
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
//  2. It runs the pass, in the order of the reads.
//  3. It delivers the segments that the pass has completed, in parallel again.
//
// The first large read starts all but the first receiver, so an idle node has only one.
type receivers struct {
	// openers maps the ID of each established session to it, for step 1. It is empty with one worker.
	openers sync.Map

	// leaderMutex guards the fields below.
	leaderMutex sync.Mutex
	// latestPass, unless it is nil, is closed when the pass of the latest large read has ended.
	latestPass chan struct{}
	hasStarted bool
}

// input is one read of the socket.
type input struct {
	trains []udp.Train
	// isParallel is set for a large read. Only then are the other fields used.
	isParallel bool
	// openedBy has an element for each datagram that the pass has not reached: the session whose key has decrypted it, or nil.
	openedBy []*session
	// segments are the OnSegment events that the pass has left to its receiver.
	segments []event
	opener   packetCipher
}

// takeOpener advances to the next datagram.
func (in *input) takeOpener() (s *session) {
	if in.isParallel {
		s, in.openedBy = in.openedBy[0], in.openedBy[1:]
	}
	return s
}

func (e *Endpoint) runReceiver(reader udp.Reader) {
	r, in := &e.receivers, new(input)
	var openedBy []*session
	for {
		r.leaderMutex.Lock()
		if !e.readUntilBacklog(reader, in) {
			r.leaderMutex.Unlock()
			return
		}
		previousPass, pass := r.latestPass, make(chan struct{})
		r.latestPass = pass
		e.startReceivers()
		r.leaderMutex.Unlock()

		openedBy = r.openTrains(in, openedBy[:0])
		in.openedBy, in.isParallel = openedBy, true
		waitForPass(previousPass)
		unsent, _ := e.runExclusivePass(in)
		close(pass)
		e.outputQueue.send(unsent)
		for _, segment := range in.segments {
			segment.exchange.deliverDeferredSegment(segment)
		}
		clear(openedBy)
		clear(in.segments)
		*in = input{segments: in.segments[:0]}
	}
}

func waitForPass(pass chan struct{}) {
	if pass != nil {
		<-pass
	}
}

// readUntilBacklog handles reads until one is large, and leaves that one in in. It returns false once the socket is closed.
func (e *Endpoint) readUntilBacklog(reader udp.Reader, in *input) (isOpen bool) {
	for {
		var err error
		if in.trains, err = reader.Read(); err != nil {
			return false
		}
		byteCount := 0
		for _, train := range in.trains {
			byteCount += len(train.Data)
		}
		if e.workerCount > 1 && byteCount >= minParallelBytes {
			return true
		}
		waitForPass(e.receivers.latestPass)
		e.runPass(in)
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

// openTrains decrypts data packets in place, and appends an element of input.openedBy for every datagram. A packet
// that fails has been overwritten, so it fails again in the pass, which counts it.
func (r *receivers) openTrains(in *input, openedBy []*session) []*session {
	var s *session
	for _, train := range in.trains {
		for datagram := range slices.Chunk(train.Data, train.SegmentSize) {
			openedBy = append(openedBy, nil)
			if datagram[0]&dataFlag == 0 || len(datagram) <= packetOverhead {
				continue
			}
			if id, _, _ := parseDataHeader(datagram); s == nil || s.localID != id {
				found, _ := r.openers.Load(id)
				if s, _ = found.(*session); s == nil {
					continue
				}
				in.opener.aead = s.opener.aead
			}
			if _, err := in.opener.openPacket(datagram); err == nil {
				openedBy[len(openedBy)-1] = s
			}
		}
	}
	return openedBy
}

// deliverDeferredSegment is step 3 for one segment.
func (x *Exchange) deliverDeferredSegment(segment event) {
	x.deliverSegment(segment)
	x.releaseOnDone()
}

// releaseOnDone is called once for each deferred segment, and once when OnDone is due. The last call runs it.
func (x *Exchange) releaseOnDone() {
	if x.deferredSegmentCount.Add(-1) < 0 {
		x.runOnDone()
	}
}
