package transport

import (
	"bytes"
	"container/heap"
	"container/list"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flynn/noise"

	"github.com/lumen-archive/lumen/internal/udp"
)

// Endpoint is one node's side of all its sessions.
//
// It has two goroutines, one that reads the socket and one that waits for the single timer.
// Either runs a whole pass (input, timers, callbacks, output) by itself, so a packet costs one
// wakeup; on a udp.AlarmConn the first does both. Calls from other goroutines send directly,
// unless a pass is about to. Under load, receivers and outputQueue spread the work for each byte over more cores.
type Endpoint struct {
	// DownloadCap starts at Config.DownloadRate.
	DownloadCap DownloadCap

	config     Config
	staticKey  noise.DHKey
	epoch      time.Time
	timer      *time.Timer
	goroutines sync.WaitGroup
	// outputQueue is nil if workerCount is 1.
	workerCount int
	receivers   receivers
	outputQueue *outputQueue
	// writer is Config.Conn, or Config.Carriers while usesCarriers is set.
	writer       udp.Conn
	usesCarriers atomic.Bool

	// passMutex serializes passes, and with them callbacks. It is taken before mutex.
	passMutex sync.Mutex
	// mutex guards every field below, and all sessions, exchanges and requests.
	mutex         sync.Mutex
	isInPass      bool
	passStartedAt instant
	isClosed      bool
	// now is the time of the current operation.
	now           instant
	timerDeadline instant
	// alarm, unless it is nil, takes the place of timer.
	alarm       udp.AlarmConn
	events      []event
	spareEvents []event

	sessionsByID    map[sessionID]*session
	sessionsByToken map[resetToken]*session
	// sessionsByKey holds the session that new calls use. Another one with the same peer, left by
	// a simultaneous open or a restart, finishes its exchanges and expires.
	sessionsByKey map[[32]byte]*session
	// sessionsByInitiation recognizes retransmitted initiations until a session is validated.
	sessionsByInitiation map[initiationID]*session
	// idleSessions are in order of expiry: first those used only briefly, then the long-lived.
	idleSessions [2]list.List
	timers       sessionHeap
	// touched lists the sessions whose ACK and deadline must be reviewed before mutex is released.
	touched []*session

	dialer        dialer
	handshakeLoad pacer
	refusals      refusalLog
	keyExchanges  keyExchangeQueue
	lateness      latenessMeter
	gaps          gapMeter
	// unclaimedBytes is the memory reserved for requests that no handler has admitted yet.
	unclaimedBytes int
	granter        granter
	scheduler      scheduler
	uplink         uplink
	stream         streamPacing
	pathMTU        confirmedMTU
	parser         frameParser
	output         *output
	stats          Stats
}

// NewEndpoint starts an endpoint on config.Conn.
func NewEndpoint(config Config) (*Endpoint, error) {
	if config.Conn == nil || config.PrivateKey == [32]byte{} {
		return nil, errors.New("transport: Config.Conn and Config.PrivateKey are required")
	}
	if config.UploadRate < 0 || config.DownloadRate < 0 {
		return nil, fmt.Errorf("transport: UploadRate %d and DownloadRate %d must not be negative", config.UploadRate, config.DownloadRate)
	}
	if err := checkController(config.Controls.Controller); err != nil {
		return nil, err
	}
	staticKey, err := keyAgreement{}.GenerateKeypair(bytes.NewReader(config.PrivateKey[:]))
	if err != nil {
		return nil, fmt.Errorf("transport: Config.PrivateKey: %w", err)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Random == nil {
		config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	e := &Endpoint{
		config:               config,
		staticKey:            staticKey,
		epoch:                time.Now().Add(-time.Hour),
		timer:                time.NewTimer(never),
		timerDeadline:        never,
		workerCount:          countWorkers(config.Conn),
		sessionsByID:         make(map[sessionID]*session),
		sessionsByToken:      make(map[resetToken]*session),
		sessionsByKey:        make(map[[32]byte]*session),
		sessionsByInitiation: make(map[initiationID]*session),
		uplink:               newUplink(config),
	}
	e.DownloadCap.SetRate(config.DownloadRate)
	e.alarm, _ = config.Conn.(udp.AlarmConn)
	e.writer = e.attachCarriers()
	if e.workerCount > 1 {
		e.outputQueue = newOutputQueue(e.writer)
	}
	e.goroutines.Go(e.runCarrierReader)
	e.goroutines.Go(e.runReader)
	e.goroutines.Go(e.runTimer)
	return e, nil
}

// Close fails every call with ErrClosed, closes the socket and waits for the pending callbacks.
// It must not be called from a callback.
func (e *Endpoint) Close() error {
	e.lock()
	wasClosed := e.isClosed
	e.isClosed = true
	e.closeSessions(ErrClosed)
	e.flushOutput()
	e.timer.Reset(0)
	e.mutex.Unlock()
	e.outputQueue.waitUntilEmpty()
	var err error
	if !wasClosed {
		err = e.writer.Close()
	}
	e.goroutines.Wait()
	return err
}

// GetSession returns the established session with key, if there is one.
func (e *Endpoint) GetSession(key [32]byte) (Session, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if s := e.sessionsByKey[key]; s != nil && s.dial == nil {
		return s.getSnapshot(), true
	}
	return Session{}, false
}

// DropSessions ends every session. Their calls fail with ErrCanceled.
func (e *Endpoint) DropSessions() {
	e.lock()
	defer e.unlock()
	e.closeSessions(ErrCanceled)
}

func (e *Endpoint) closeSessions(cause error) {
	for _, s := range e.sessionsByID {
		// Only a peer that is waiting needs the reset; the others learn from their next packet.
		if s.idleElement == nil {
			s.sendReset()
		}
		s.close(cause)
	}
}

// GetStats returns the endpoint's counters.
func (e *Endpoint) GetStats() Stats {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	stats := e.stats
	stats.Sessions = len(e.sessionsByID)
	return stats
}

func (e *Endpoint) lock() {
	e.mutex.Lock()
	e.now = time.Since(e.epoch)
}

// unlock ends a public method: it sends what the method queued and schedules its callbacks.
func (e *Endpoint) unlock() {
	var unsent *output
	switch {
	case e.isInPass || e.receivers.passes.waitingCount.Load() > 0:
	case !e.isClosed:
		e.sendPackets()
		unsent = e.takeOutput()
		e.armTimer()
	case len(e.events) > 0:
		go e.runPass(new(input))
	}
	e.mutex.Unlock()
	e.outputQueue.send(unsent)
}

// runUnlocked runs slow or foreign code from within a pass. Any state may change meanwhile.
func (e *Endpoint) runUnlocked(function func()) {
	e.mutex.Unlock()
	function()
	e.lock()
}

func (e *Endpoint) runReader() {
	e.runReceiver(e.config.Conn)
	// Calls must still time out, although the alarm ended with the socket.
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.alarm, e.timerDeadline = nil, never
	e.timer.Reset(0)
}

func (e *Endpoint) runTimer() {
	noInput := new(input)
	for range e.timer.C {
		if isClosed := e.runPass(noInput); isClosed {
			return
		}
	}
}

// runTimers handles every deadline that has passed.
func (e *Endpoint) runTimers() {
	for len(e.timers) > 0 && e.timers[0].deadline <= e.now {
		s := heap.Pop(&e.timers).(*session)
		s.touch()
		s.handleTimers()
	}
	for s := e.getOldestIdleSession(); s != nil && s.idleSince+idleTimeout <= e.now; s = e.getOldestIdleSession() {
		s.close(ErrReset)
	}
	e.startDials()
	e.issueGrants()
}

func (e *Endpoint) armTimer() {
	deadline := min(e.scheduler.deadline, e.dialer.getDeadline(), e.granter.getDeadline())
	if len(e.timers) > 0 {
		deadline = min(deadline, e.timers[0].deadline)
	}
	if s := e.getOldestIdleSession(); s != nil {
		deadline = min(deadline, s.idleSince+idleTimeout)
	}
	if len(e.events) > 0 {
		deadline = e.now
	}
	deadline = max(deadline, e.now)
	if deadline == e.timerDeadline && deadline > e.now {
		return
	}
	e.timerDeadline = deadline
	if e.alarm != nil {
		e.alarm.SetAlarm(deadline - time.Since(e.epoch))
	} else {
		e.timer.Reset(deadline - e.now)
	}
}

// sessionHeap is a heap.Interface of the sessions that have a deadline.
type sessionHeap []*session

func (h sessionHeap) Len() int           { return len(h) }
func (h sessionHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h sessionHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *sessionHeap) Push(value any) {
	s := value.(*session)
	s.heapIndex = len(*h)
	*h = append(*h, s)
}

func (h *sessionHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	s.heapIndex = -1
	return s
}

func (h *sessionHeap) setDeadline(s *session, deadline instant) {
	s.deadline = deadline
	switch {
	case s.heapIndex >= 0 && deadline == never:
		heap.Remove(h, s.heapIndex)
	case s.heapIndex >= 0:
		heap.Fix(h, s.heapIndex)
	case deadline != never:
		heap.Push(h, s)
	}
}
