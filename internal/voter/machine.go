package voter

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	minBackoff               = time.Second / 16
	maxBackoff               = 2 * time.Second
	noDeadline time.Duration = math.MaxInt64
)

// environment is the network as a machine sees it. No method blocks.
type environment interface {
	// sendRequest calls onAnswer once, as a later event, with nil if the call failed.
	sendRequest(target peer, request wire.ShardRequest, onAnswer func(*wire.ShardAnswer))
	// requestTurn calls onTurn once, as a later event, when the node has CPU time for maintenance.
	// With skipsThrottle, it does not wait for that.
	requestTurn(skipsThrottle bool, onTurn func())
	// samplePeers returns up to count random live peers other than this node.
	samplePeers(count int, accept func(peer) bool) []peer
	// estimateNodeCount returns the size of the network, within a factor of about 2.
	estimateNodeCount() int
	// listBootstrapPeers returns the distinct peers of the network file, in its order.
	listBootstrapPeers() []peer
	// isShortOfNATEntries reports whether each further peer that this node dials delays its other work.
	isShortOfNATEntries() bool
	// verifyPublisher is identity.Authorizer.VerifyPublisher.
	verifyPublisher(statement chunk.Key, authorization identity.Authorization) error
	// findPeer returns the live peer with key, as this node knows it.
	findPeer(key identity.PublicKey) (known peer, isLive bool)
	// lacksFamilyOf reports whether this node cannot send to the address of target, and so may not know it.
	lacksFamilyOf(target peer) bool
	// signEndorsement signs value with this node's key. verifyEndorsement checks such a signature.
	signEndorsement(value []byte) identity.Signature
	verifyEndorsement(endorsement wire.Endorsement, value []byte) bool
	// getEpochLimit returns the lowest epoch that is too high to be valid.
	getEpochLimit() uint64
	// startRebuild adds the shard's statements to session, and calls onDone once, as a later event.
	startRebuild(session *rebuildSession, onDone func(error))
	// startEntryRecovery retries placeholders, and calls onDone once, as a later event.
	startEntryRecovery(session *rebuildSession, placeholders []wire.Statement, onDone func())
}

// outdatedAnswer stands for the answer of a live node of an outdated release. Only a repair's census takes it for an answer.
var outdatedAnswer = &wire.ShardAnswer{HasHistory: true}

// machine runs tasks one at a time. Its owner applies events, and then calls advance.
type machine struct {
	environment
	key        identity.PublicKey
	quorumSize int
	// seatCount is the intended number of active voters of a shard.
	seatCount int
	random    *rand.Rand
	// now is the time since the start. The owner sets it before it applies events.
	now   time.Duration
	tasks []*task
}

// task is a coroutine. Once it is canceled, every wait fails at once.
type task struct {
	machine *machine
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
	// isReady and deadline are the parameters of the present wait.
	isReady            func() bool
	deadline           time.Duration
	isCanceled, isDone bool
}

func (m *machine) startTask(run func(*task)) *task {
	t := &task{machine: m}
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		run(t)
		t.isDone = true
	})
	m.tasks = append(m.tasks, t)
	return t
}

// advance runs the tasks until all of them wait, and returns the earliest deadline.
func (m *machine) advance() time.Duration {
	for {
		deadline, hasResumed := noDeadline, false
		for _, t := range m.tasks {
			if t.isCanceled || t.deadline <= m.now || t.isReady() {
				t.resume()
				hasResumed = true
			}
			deadline = min(deadline, t.deadline)
		}
		if !hasResumed {
			return deadline
		}
		m.tasks = slices.DeleteFunc(m.tasks, func(t *task) bool { return t.isDone })
	}
}

// runForEach runs one task for each element, and suspends t until all have ended.
func runForEach[Element any](t *task, elements []Element, run func(*task, Element)) {
	var children []*task
	for _, element := range elements {
		children = append(children, t.machine.startTask(func(child *task) { run(child, element) }))
	}
	t.waitUntil(noDeadline, func() bool { return !slices.ContainsFunc(children, (*task).isRunning) })
	for _, child := range children {
		child.isCanceled = true
	}
}

// cancelTasks returns once every task has ended.
func (m *machine) cancelTasks() {
	for len(m.tasks) > 0 {
		for _, t := range m.tasks {
			t.isCanceled = true
		}
		m.advance()
	}
}

// sampleSources returns up to count peers and count bootstrap peers to ask for a list.
func (m *machine) sampleSources(count int) []peer {
	sources := slices.DeleteFunc(m.listBootstrapPeers(), func(p peer) bool { return p.Key == m.key })
	m.random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	sources = sources[:min(count, len(sources))]
	return append(sources, m.samplePeers(count, func(p peer) bool { return !containsKey(sources, p.Key) })...)
}

func containsKey(peers []peer, key identity.PublicKey) bool {
	return slices.ContainsFunc(peers, func(p peer) bool { return p.Key == key })
}

func acceptAnyPeer(peer) bool { return true }

func (t *task) isRunning() bool { return t != nil && !t.isDone }

// waitUntil suspends t until isReady holds or deadline has passed. It returns false if t is canceled.
func (t *task) waitUntil(deadline time.Duration, isReady func() bool) bool {
	t.deadline = deadline
	t.isReady = isReady
	if !t.isCanceled && !isReady() {
		t.yield(struct{}{})
	}
	return !t.isCanceled
}

// backOff delays the retry of an operation that began at startTime. It returns false if t is canceled.
func (t *task) backOff(startTime time.Duration) bool {
	return t.waitUntil(t.machine.getRetryTime(startTime, maxBackoff), func() bool { return false })
}

// getRetryTime returns a time that is up to half of the time since startTime away, and at most
// maxDelay. It is a multiple of that delay, so that the retries of all shards share their calls.
func (m *machine) getRetryTime(startTime, maxDelay time.Duration) time.Duration {
	delay := minBackoff
	for delay < maxDelay && 4*delay <= m.now-startTime {
		delay *= 2
	}
	return m.now.Truncate(delay) + delay
}
