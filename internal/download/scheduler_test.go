package download

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestUnorderedChunksFinishTogetherAndOrderedOnesInTurn(t *testing.T) {
	for _, isUnordered := range []bool{true, false} {
		m := newModel(t, 50*megabit, newHolder(100*megabit), newHolder(100*megabit))
		fetches := m.startFile(5, isUnordered)
		m.finishWithin(4 * time.Second)
		ratio := m.results[fetches[0]].Trace.Finish.Seconds() / m.results[fetches[4]].Trace.Finish.Seconds()
		if isUnordered && ratio < 0.95 || !isUnordered && ratio > 0.35 {
			t.Errorf("IsUnordered %t: the first chunk took %.2f of the time of the last", isUnordered, ratio)
		}
	}
}

func TestCallerWithASlidingWindowKeepsTheDownlinkFull(t *testing.T) {
	const chunkCount, windowCount, size = 60, 8, chunk.MaxSize / 4
	m := newModel(t, 50*megabit, newHolder(100*megabit), newHolder(100*megabit))
	startTime := m.now
	for index := range chunkCount {
		for index-len(m.results) == windowCount {
			m.runFor(tickInterval)
		}
		request := m.addChunk(size)
		request.IsUnordered = true
		request.FollowingBytes = int64(chunkCount-1-index) * size
		m.startFetch(request)
	}
	// The bytes alone take 10.07 s. Chunks that finished together would add a round trip for each window.
	m.finishWithin(10600*time.Millisecond - m.now.Sub(startTime))
}

func TestRequestsStateTheRemainingBytes(t *testing.T) {
	holder := newHolder(100 * megabit)
	m := newModel(t, 50*megabit, holder)
	request := m.addChunk(chunk.MaxSize)
	request.IsUnordered = true
	request.FollowingBytes = 1e9
	m.startFetch(request)
	m.finishWithin(2 * time.Second)
	first, last := holder.requests[0].RemainingBytes, holder.requests[len(holder.requests)-1].RemainingBytes
	if first != 1e9+chunk.MaxSize || last < 0.98e9 || last > 1e9+chunk.MaxSize/2 {
		t.Errorf("RemainingBytes went from %d to %d, expected about FollowingBytes plus the missing bytes", first, last)
	}
}

func TestRangesOfTheLastTwoRoundTripsStateAtMostOneChunk(t *testing.T) {
	holder := newHolder(1000 * megabit)
	m := newModel(t, 1000*megabit, holder)
	m.engine.downlink.capacity = m.downlinkRate
	m.startFile(4, true)
	m.finishWithin(time.Second)
	if index := slices.IndexFunc(holder.requests, func(get wire.Get) bool { return get.RemainingBytes > chunk.MaxSize }); index >= 0 {
		t.Errorf("request %d stated %d bytes, of a download that takes the link 134 ms", index, holder.requests[index].RemainingBytes)
	}
}

func TestDelayedDownloadGainsPriorityUpToALimit(t *testing.T) {
	const totalBytes = 1 << 30
	s := stream{totalBytes: totalBytes}
	for _, c := range []struct {
		missingBytes, expected int64
		possibleBytes          float64
	}{
		{totalBytes / 2, totalBytes / 2, 0}, // The downlink is underestimated.
		{totalBytes / 2, totalBytes / 2, totalBytes / 2},
		{totalBytes / 2, minAgedBytes + totalBytes/2/1024, 1.5 * totalBytes},
		{totalBytes / 2, minAgedBytes + totalBytes/2/59049, 100 * totalBytes},
		{chunk.BlockSize, chunk.BlockSize, 100 * totalBytes},
	} {
		if priority := s.computePriority(c.missingBytes, c.possibleBytes); priority != c.expected {
			t.Errorf("%d bytes missing after %.0f were possible: priority %d, expected %d", c.missingBytes, c.possibleBytes, priority, c.expected)
		}
	}

	holder := newHolder(100 * megabit)
	m := newModel(t, 50*megabit, holder)
	m.startFile(8, true)
	m.runFor(time.Second)
	holder.actualRate = 2 * megabit
	m.runFor(10 * time.Second)
	if stated := holder.requests[len(holder.requests)-1].RemainingBytes; stated > 3*chunk.MaxSize {
		t.Errorf("a download that lacks over 5 chunks and is 10 s late stated %d bytes, expected at most 3 chunks", stated)
	}
}

func TestBusySourcesMakeAReachableReaderConnectToHoldersBehindNAT(t *testing.T) {
	for _, c := range []struct {
		flowCount               uint32
		isReachable, isExpected bool
	}{{3, true, true}, {0, true, false}, {3, false, false}} {
		direct, behindNAT := newHolder(400*megabit), newHolder(20*megabit)
		direct.flowCount = c.flowCount
		behindNAT.isRelayed = true
		m := newModel(t, 50*megabit, direct, behindNAT)
		m.isReachable = c.isReachable
		m.startFile(4, true)
		m.finishWithin(3500 * time.Millisecond)
		if c.isExpected && behindNAT.sentBytes < chunk.MaxSize || !c.isExpected && behindNAT.sentBytes > 0 {
			t.Errorf("%+v: the holder behind NAT sent %d bytes", c, behindNAT.sentBytes)
		}
	}
}

func TestUnreachableReaderSoonStopsSeekingDirectSessions(t *testing.T) {
	nodes := []*modelNode{newHolder(400 * megabit)}
	nodes[0].flowCount = 3
	for range 20 {
		nodes = append(nodes, &modelNode{isHolder: true, isRelayed: true, uplinkRate: 20 * megabit})
	}
	m := newModel(t, 50*megabit, nodes...)
	m.startFile(8, true)
	m.finishWithin(7 * time.Second)
	if m.routeSearchCount != initialConnectCredit {
		t.Errorf("%d route searches, expected %d", m.routeSearchCount, initialConnectCredit)
	}
}

func TestLeastLoadedSourceServesMost(t *testing.T) {
	idle, loaded := newHolder(100*megabit), newHolder(100*megabit)
	loaded.flowCount = 3
	m := newModel(t, 20*megabit, loaded, idle)
	m.startFile(2, true)
	m.finishWithin(4 * time.Second)
	if loaded.sentBytes > idle.sentBytes/10 {
		t.Errorf("the loaded holder sent %d bytes, and the idle one %d", loaded.sentBytes, idle.sentBytes)
	}
}

func TestSlowSourcesAddUp(t *testing.T) {
	m := newModel(t, 50*megabit, newHolder(1*megabit), newHolder(4*megabit), newHolder(5*megabit), newHolder(10*megabit))
	m.startFile(3, true)
	m.finishWithin(5600 * time.Millisecond) // 5.03 s at 20 Mbit/s.
}

func TestVerySlowSourceDoesNotDelayTheEnd(t *testing.T) {
	m := newModel(t, 50*megabit, newHolder(0.05*megabit), newHolder(30*megabit))
	m.startFile(1, true)
	m.finishWithin(1500 * time.Millisecond) // One block of the slow holder takes 2.6 s.
}

func TestRelayIsUsedOnlyWhenDirectSourcesAreTooSlow(t *testing.T) {
	for _, directRate := range []float64{100 * megabit, 5 * megabit} {
		relayed := newHolder(100 * megabit)
		relayed.isRelayed = true
		m := newModel(t, 50*megabit, newHolder(directRate), relayed)
		m.startFile(2, true)
		m.finishWithin(12 * time.Second)
		share := float64(relayed.sentBytes) / (2 * chunk.MaxSize)
		if isSlow := directRate < m.downlinkRate; isSlow && (share < 0.15 || share > 0.25) || !isSlow && m.routeSearchCount > 0 {
			t.Errorf("direct rate %.0f: %.2f of the bytes were relayed, after %d route searches", directRate, share, m.routeSearchCount)
		}
	}
}

func TestStreamsShareTheDownlink(t *testing.T) {
	m := newModel(t, 10*megabit, newHolder(100*megabit), newHolder(100*megabit))
	m.startFile(3, true)
	m.runFor(2 * time.Second)
	request := m.addChunk(256 << 10)
	request.Stream = 1
	small := m.startFetch(request)
	m.finishWithin(10 * time.Second)
	if elapsed := m.results[small].Trace.Finish; elapsed > 800*time.Millisecond {
		t.Errorf("256 KiB took %v beside a long download; half of the link needs 0.42 s", elapsed)
	}
}

func TestSlowLinkLooksUpOnlyTheNextChunksAndNeverTimesOut(t *testing.T) {
	m := newModel(t, 0.256*megabit, newHolder(100*megabit), newHolder(100*megabit))
	m.startFile(1, true)
	m.runFor(20 * time.Second)
	fetches := m.startFile(19, true)
	m.runFor(time.Minute)
	if count := fetches[2].trace.RequestCount; count != 0 {
		t.Errorf("a chunk that is 5 minutes ahead has sent %d requests, expected 0", count)
	}
	m.finishWithin(50 * time.Minute) // 80 MiB take 43.7 minutes, and the model hides the progress within a block.
}

func TestRangesOfASourceThatSlowsDownAreHedgedWithoutABudget(t *testing.T) {
	other, slowing := newHolder(100*megabit), newHolder(100*megabit)
	other.flowCount = 2
	slowing.actualRate = 0.1 * megabit
	m := newModel(t, 50*megabit, other, slowing)
	m.startFile(1, true)
	m.engine.overheadBudget = -maxOverheadBudget
	m.finishWithin(2 * time.Second)
}

func TestUrgencyFollowsTheBytesThatAllStreamsLack(t *testing.T) {
	// The downlink carries 37.5 MB in three round trips.
	for _, c := range []struct {
		followingBytes, otherBytes int64
		isExpected                 bool
	}{{20e6, 0, true}, {20e6, 1e9, false}, {50e6, 0, false}} {
		m := newFastModel(t, newHolder(1000*megabit))
		request, other := m.addChunk(chunk.MaxSize), m.addChunk(chunk.BlockSize)
		request.IsUnordered = true
		request.FollowingBytes = c.followingBytes
		other.Stream = 1
		other.FollowingBytes = c.otherBytes
		m.startFetch(other)
		if isUrgent := m.startFetch(request).isUrgent(m.now, &path{roundTrip: testRoundTrip}); isUrgent != c.isExpected {
			t.Errorf("%+v: isUrgent is %t", c, isUrgent)
		}
	}
}
