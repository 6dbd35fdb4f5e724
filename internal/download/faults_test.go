package download

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// sessionTimeout is how long the transport awaits an unreachable peer.
const sessionTimeout = 5 * time.Second

// scheduleFailure fails x at the given time, unless it has ended.
func (m *model) scheduleFailure(at time.Time, x *exchange) {
	m.schedule(at, func() {
		if !x.isClosed {
			delete(m.open, x)
			x.receiveFailure(m.now)
			x.fetch.advance(m.now)
		}
	})
}

// startOutage disconnects the reader. An outage of up to sessionTimeout only delays the open exchanges.
func (m *model) startOutage(duration time.Duration) {
	m.outageEndAt = m.now.Add(duration)
	if duration <= sessionTimeout {
		m.downlinkFreeAt = m.outageEndAt
		return
	}
	for _, f := range m.engine.listFetches() {
		for _, x := range f.exchanges {
			m.lost[x] = true
			m.scheduleFailure(m.now.Add(sessionTimeout), x)
		}
	}
}

// pauseReader stops the reader's process, which outlasts its sessions.
func (m *model) pauseReader(duration time.Duration) {
	m.startOutage(duration)
	m.now = m.outageEndAt
	for index := range m.events {
		if m.events[index].at.Before(m.now) {
			m.events[index].at = m.now.Add(tickInterval)
		}
	}
}

// rejectFor makes n reject every request for the given duration.
func (m *model) rejectFor(n *modelNode, duration time.Duration) {
	endAt := m.now.Add(duration)
	n.reject = func(get wire.Get) *wire.Reject {
		if m.now.Before(endAt) {
			return rejectAsBusy(get)
		}
		return nil
	}
}

func TestOutagesDoNotAddUpInTheReadAhead(t *testing.T) {
	m := newModel(t, 100*megabit, newHolder(1*megabit))
	m.engine.downlink.capacity = m.downlinkRate
	m.startFile(3, false)
	for range 10 {
		m.runFor(6 * time.Second)
		m.startOutage(14 * time.Second)
		m.runFor(14 * time.Second)
	}
	m.finishWithin(5 * time.Minute)
}

func TestRejectedReadAheadOutlastsTheChunksBeforeIt(t *testing.T) {
	holder := newHolder(3 * megabit)
	m := newModel(t, 100*megabit, holder)
	m.startFile(8, false)
	m.runFor(2 * time.Second)
	m.rejectFor(holder, 3*time.Second)
	m.finishWithin(2 * time.Minute)
}

// listOtherHolders makes n omit itself from its answers, as a real holder does.
func (m *model) listOtherHolders(n *modelNode) {
	n.listContacts = func(wire.Get) wire.Contacts {
		return m.listContacts(func(other *modelNode) bool { return other.isHolder && other != n })
	}
}

func TestUnlistedHolderIsAskedAgainAfterAnOutage(t *testing.T) {
	nodes := []*modelNode{newHolder(1 * megabit)}
	for range 4 {
		nodes = append(nodes, &modelNode{isHolder: true, isDown: true})
	}
	m := newModel(t, 100*megabit, nodes...)
	m.listOtherHolders(nodes[0])
	f := m.startFile(1, false)[0]
	f.locator.restartAt = m.now.Add(time.Hour) // Dials to dead nodes can keep the lookup from restarting.
	for _, outage := range []time.Duration{7 * time.Second, 9 * time.Second, 12 * time.Second, 17 * time.Second} {
		m.runFor(time.Second)
		m.startOutage(outage)
		m.runFor(outage + sessionTimeout + 2*reviveDelay)
		if f.phase != phaseDone && f.clock.isStalled() {
			t.Fatalf("the fetch has stalled for %v, expected blocks within one dial after the outage", f.clock.stallTime)
		}
	}
	m.finishWithin(time.Minute)
}

func TestPauseOfTheProcessDoesNotCountTowardTheTimeout(t *testing.T) {
	m := newModel(t, 100*megabit, newHolder(5*megabit), newHolder(5*megabit))
	m.startFile(4, true)
	for range 3 {
		m.runFor(3 * time.Second)
		m.pauseReader(135 * time.Second)
	}
	m.finishWithin(15 * time.Second)
}

// Otherwise a node whose callers keep starting fetches would await such a chunk for ever.
func TestLaterFetchesDoNotRestartTheTimeoutOfAWithheldChunk(t *testing.T) {
	holder := newHolder(10 * megabit)
	m := newModel(t, 100*megabit, holder)
	request := m.addChunk(2 * chunk.BlockSize)
	holder.withheldKey = request.Key
	withheld := m.startFetch(request)
	for range 40 {
		m.startFetch(m.addChunk(4 * chunk.BlockSize))
		m.runFor(time.Second)
	}
	if err := m.results[withheld].Err; !errors.Is(err, ErrTimeout) {
		t.Errorf("error %v after 40 s, expected ErrTimeout", err)
	}
}

func TestFetchesSucceedWhileOneHolderServes(t *testing.T) {
	const seedCount = 200
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// runRandomFaults leaves the last holder 5 to 10 s of service between two faults of up to 12 s.
func runRandomFaults(t *testing.T, random *rand.Rand) {
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	survivor := newHolder((0.3 + 2*random.Float64()) * megabit)
	survivor.isRelayed = random.IntN(4) == 0
	survivor.extraDelay = drawDuration(400 * time.Millisecond)
	nodes := append(newNonHolders(1+random.IntN(15)), survivor)
	m := newModelWithFailingHolders(t, random, nodes)
	m.listOtherHolders(survivor)
	if !survivor.isRelayed {
		m.routeSearchDelay = drawDuration(sessionTimeout)
	}
	for streamID := range uint64(1 + random.IntN(2)) {
		isUnordered := random.IntN(2) == 0
		for range 1 + random.IntN(8) {
			request := m.addChunk(1 + random.IntN(chunk.MaxSize/2)>>(8*random.IntN(2)))
			request.Stream = streamID
			request.IsUnordered = isUnordered
			m.startFetch(request)
		}
	}
	for faultCount := 0; !m.engine.isIdle() && faultCount < 100; faultCount++ {
		duration := drawDuration(12 * time.Second)
		switch random.IntN(4) {
		case 0:
			m.startOutage(duration)
		case 1:
			m.rejectFor(survivor, duration)
		case 2:
			survivor.uplinkFreeAt = m.now.Add(max(duration, survivor.uplinkFreeAt.Sub(m.now)))
		default:
			m.pauseReader(20 * duration)
			duration = 0
		}
		m.runFor(duration + 5*time.Second + drawDuration(5*time.Second))
	}
	m.finishWithin(10 * time.Minute)
}

// newModelWithFailingHolders adds 4 holders to nodes, each of which crashes or hangs within 10 s.
func newModelWithFailingHolders(t *testing.T, random *rand.Rand, nodes []*modelNode) *model {
	for range 4 {
		nodes = append(nodes, newHolder(megabit))
	}
	m := newModel(t, (0.5+50*random.Float64()*random.Float64())*megabit, nodes...)
	for _, n := range nodes[len(nodes)-4:] {
		hasCrashed := random.IntN(3) > 0
		m.schedule(m.now.Add(time.Duration(random.IntN(2)*random.IntN(10))*time.Second), func() {
			n.isDown = hasCrashed
			n.isUnresponsive = true
		})
	}
	return m
}
