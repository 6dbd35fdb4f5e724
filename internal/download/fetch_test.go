package download

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func rejectAsBusy(wire.Get) *wire.Reject { return wire.NewBusy(200 * time.Millisecond) }

func TestTimeoutCountsFromTheLastBlock(t *testing.T) {
	for name, stop := range map[string]func(*modelNode){
		"unresponsive": func(n *modelNode) { n.isUnresponsive = true },
		"rejecting":    func(n *modelNode) { n.reject = rejectAsBusy },
		"denying":      func(n *modelNode) { n.isHolder = false },
	} {
		m := newModel(t, 2*megabit, newHolder(100*megabit), newHolder(100*megabit))
		m.isAbsent = true
		for range 3 {
			request := m.addChunk(chunk.MaxSize / 2)
			request.Timeout = 3 * time.Second
			request.IsUnordered = true
			m.startFetch(request)
		}
		m.runFor(10 * time.Second)
		for _, n := range m.nodes {
			stop(n)
		}
		m.runFor(2900 * time.Millisecond)
		earlyCount := len(m.results)
		m.runFor(2100 * time.Millisecond)
		if earlyCount != 0 || len(m.results) != 3 {
			t.Errorf("%s holders: %d fetches ended within 2.9 s and %d within 5 s, expected 0 and 3", name, earlyCount, len(m.results))
		}
		for _, result := range m.results {
			if !errors.Is(result.Err, ErrTimeout) {
				t.Errorf("%s holders: %v, expected ErrTimeout", name, result.Err)
			}
		}
	}
}

func TestWithheldAnswerIsCanceledDuringALongFetch(t *testing.T) {
	unresponsive := newHolder(100 * megabit)
	unresponsive.isUnresponsive = true
	m := newModel(t, 0.5*megabit, newHolder(100*megabit), unresponsive)
	m.startFile(1, true)
	for !m.engine.isIdle() {
		m.runFor(time.Second)
		for x := range m.open {
			if age := m.now.Sub(x.sentAt); age > exchangeTimeout+time.Second {
				t.Fatalf("an exchange has been open for %v", age)
			}
		}
	}
	m.finishWithin(0)
	if len(unresponsive.requests) == 0 {
		t.Error("the unresponsive holder was never asked")
	}
}

func TestRejectionsMultiplyNeitherRequestsNorLookups(t *testing.T) {
	holders, others := []*modelNode{newHolder(20 * megabit), newHolder(20 * megabit), newHolder(20 * megabit)}, newNonHolders(17)
	m := newModel(t, 50*megabit, slices.Concat(holders, others)...)
	for _, n := range m.nodes {
		n.contact.Version = 3
	}
	const chunkCount, seconds = 8, 20
	m.startFile(chunkCount, true)
	m.runFor(time.Second)
	for _, holder := range holders {
		holder.reject = rejectAsBusy
	}
	m.runFor(time.Second)
	requestCount, lookupCount := countRequests(holders...), countRequests(others...)
	m.runFor(seconds * time.Second)
	requestRate := (countRequests(holders...) - requestCount) / seconds / len(holders)
	lookupCount = (countRequests(others...) - lookupCount) / chunkCount
	if requestRate > 3 || lookupCount > seconds || m.routeSearchCount > 0 {
		t.Errorf("%d requests a second for each holder, %d lookup requests for each chunk and %d route searches; expected at most 3, %d and 0",
			requestRate, lookupCount, m.routeSearchCount, seconds)
	}
	for _, holder := range holders {
		holder.reject = nil
	}
	m.finishWithin(7 * time.Second)
}

func TestCopyIsRequestedOnlyIfNoHolderCanOfferOne(t *testing.T) {
	for _, holderVersion := range []uint8{1, 3} {
		holder, full, target := newHolder(4*megabit), new(modelNode), new(modelNode)
		holder.contact.Version = holderVersion
		full.contact.Version = 3
		target.contact.Version = 3
		full.reject = func(wire.Get) *wire.Reject { return &wire.Reject{Reason: wire.ReasonFull} }
		m := newModel(t, 50*megabit, holder, full, target)
		m.startFile(1, true)
		m.finishWithin(9 * time.Second)
		count := len(slices.DeleteFunc(target.requests, func(get wire.Get) bool { return !get.CopyRequested }))
		if holderVersion == 1 && (count == 0 || count > 9) || holderVersion == 3 && count > 0 {
			t.Errorf("a holder of version %d caused %d requests for a copy", holderVersion, count)
		}
	}
}

func TestResumedFetchRequestsOnlyTheBlocksThatDoNotVerify(t *testing.T) {
	for _, damagedBlocks := range [][]int{nil, {0, 7, 8, 255}} {
		holder := newHolder(100 * megabit)
		m := newModel(t, 50*megabit, holder)
		request := m.addChunk(chunk.MaxSize - 1)
		request.IsResumed = true
		request.Buffer = bytes.Clone(m.contents[request.Key].data)
		for _, index := range damagedBlocks {
			request.Buffer[index*chunk.BlockSize+5]++
		}
		var reportedBlocks []int
		request.OnBlock = func(block Block) { reportedBlocks = append(reportedBlocks, block.Index) }
		isAuthorized := false
		request.Authorize = func(identity.Authorization) bool {
			isAuthorized = true
			return true
		}
		m.startFetch(request)
		m.finishWithin(time.Second)
		maxBytes := len(damagedBlocks)*chunk.BlockSize + chunk.GetHashesSize(request.Size)
		if !slices.Equal(reportedBlocks, damagedBlocks) || holder.sentBytes > maxBytes || !isAuthorized {
			t.Errorf("OnBlock got %v of %v, the holder sent %d bytes of at most %d, Authorize called: %t",
				reportedBlocks, damagedBlocks, holder.sentBytes, maxBytes, isAuthorized)
		}
	}
}

// newDamagedHolder lacks the blocks [first, end).
func newDamagedHolder(first, end uint16) *modelNode {
	holder := newHolder(100 * megabit)
	holder.reject = func(get wire.Get) *wire.Reject {
		if get.BlockCount > 0 && get.FirstBlock >= first && get.FirstBlock < end {
			return &wire.Reject{Reason: wire.ReasonDamaged}
		}
		return nil
	}
	return holder
}

func TestDamagedReplicasCompleteEachOther(t *testing.T) {
	m := newModel(t, 5*megabit, newDamagedHolder(0, 5), newDamagedHolder(5, 10))
	m.startFetch(m.addChunk(10 * chunk.BlockSize))
	m.finishWithin(2 * time.Second)
}

func TestCallerLearnsThatAChunkIsLateOrMissing(t *testing.T) {
	busy, unresponsive := newHolder(100*megabit), newHolder(100*megabit)
	busy.reject = rejectAsBusy
	unresponsive.isUnresponsive = true
	for name, c := range map[string]struct {
		holder                  *modelNode
		lateCount, missingCount int
	}{
		"fast": {newHolder(100 * megabit), 0, 0}, "slow": {newHolder(1 * megabit), 1, 0}, "busy": {busy, 1, 0},
		"unresponsive": {unresponsive, 1, 1}, "damaged": {newDamagedHolder(0, 256), 1, 1},
	} {
		m := newModel(t, 50*megabit, c.holder, new(modelNode))
		lateCount, missingCount := 0, 0
		request := m.addChunk(chunk.MaxSize / 4)
		request.OnLate = func() { lateCount++ }
		request.OnMissing = func() { missingCount++ }
		m.startFetch(request)
		m.runFor(15 * time.Second)
		if lateCount != c.lateCount || missingCount != c.missingCount {
			t.Errorf("%s holder: OnLate ran %d times and OnMissing %d, expected %d and %d", name, lateCount, missingCount, c.lateCount, c.missingCount)
		}
	}
}

func TestUnorderedChunkIsLateOnceItWouldOutlastItsDownload(t *testing.T) {
	for uplinkRate, isExpected := range map[float64]bool{100 * megabit: false, 33 * megabit: true} {
		m := newModel(t, 1000*megabit, newHolder(uplinkRate))
		isLate := false
		request := m.addChunk(chunk.MaxSize)
		request.IsUnordered = true
		request.OnLate = func() { isLate = true }
		m.engine.downlink.capacity = m.downlinkRate
		m.startFetch(request)
		m.runFor(500 * time.Millisecond)
		if isLate != isExpected {
			t.Errorf("a holder of %.0f Mbit/s: late within 500 ms is %t, expected %t", uplinkRate/megabit, isLate, isExpected)
		}
	}
}

func TestNotFoundNeedsConfirmationAndNoReceipt(t *testing.T) {
	for name, c := range map[string]struct {
		isAbsent, hasReceipt bool
		expected             error
	}{
		"confirmed": {true, false, ErrNotFound}, "unconfirmed": {false, false, ErrTimeout}, "receipt": {true, true, ErrTimeout},
	} {
		m := newModel(t, 50*megabit, append(newNonHolders(19), &modelNode{isHolder: c.hasReceipt, isUnresponsive: true})...)
		m.isAbsent = c.isAbsent
		f := m.startFetch(Request{Size: UnknownSize})
		m.runFor(time.Minute)
		if err := m.results[f].Err; !errors.Is(err, c.expected) || m.absenceCheckCount > 15 {
			t.Errorf("%s: %v after %d checks, expected %v", name, err, m.absenceCheckCount, c.expected)
		}
	}
}

func TestRangesOfOneChunkShareTheLookupAndTheHashes(t *testing.T) {
	holder, others := newHolder(100*megabit), newNonHolders(19)
	m := newModel(t, 50*megabit, append(others, holder)...)
	request := m.addChunk(chunk.MaxSize)
	request.Length = chunk.BlockSize
	for range 10 {
		request.Offset += chunk.BlockSize
		m.startFetch(request)
	}
	m.finishWithin(time.Second)
	lookupCount, sentBytes := countRequests(others...), holder.sentBytes
	if lookupCount > 3 {
		t.Errorf("10 concurrent ranges took %d lookup requests, expected at most 3", lookupCount)
	}
	request.Offset = 0
	m.startFetch(request)
	m.finishWithin(testRoundTrip + tickInterval)
	if countRequests(others...) != lookupCount || holder.sentBytes != sentBytes+chunk.BlockSize {
		t.Errorf("a later range took %d lookup requests and %d bytes, expected 0 and one block", countRequests(others...)-lookupCount, holder.sentBytes-sentBytes)
	}
}

func TestUnresponsiveHoldersCauseFewLookups(t *testing.T) {
	holders, others := []*modelNode{{isHolder: true, isUnresponsive: true}, {isHolder: true, isUnresponsive: true}}, newNonHolders(200)
	m := newModel(t, 50*megabit, slices.Concat(holders, others)...)
	m.startFile(1, true)
	m.runFor(time.Minute)
	if count := countRequests(others...); count < 20 || count > 45 {
		t.Errorf("%d lookup requests in the 30 s of the timeout, expected 20 to 45", count)
	}
}

func TestLongDownloadOrQueuedDialsProbeOneSourceUnlessItIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		followingBytes int64
		dialDelay      time.Duration
		uplinkRate     float64
		expectedCount  int
	}{
		"short": {0, 0, 100 * megabit, 5}, "long": {1e9, 0, 100 * megabit, 1}, "long and slow": {1e9, 0, 2 * megabit, 5},
		"queued dials": {0, time.Second, 100 * megabit, 1}, "queued dials and slow": {0, time.Second, 8 * megabit, 2},
	} {
		var holders []*modelNode
		for range 5 {
			holders = append(holders, newHolder(c.uplinkRate))
		}
		m := newModel(t, 50*megabit, holders...)
		m.dialDelay = c.dialDelay
		request := m.addChunk(chunk.MaxSize)
		request.IsUnordered = true
		request.FollowingBytes = c.followingBytes
		m.startFetch(request)
		m.finishWithin(10 * time.Second)
		if asked := slices.DeleteFunc(holders, func(n *modelNode) bool { return len(n.requests) == 0 }); len(asked) != c.expectedCount {
			t.Errorf("%s: %d holders were asked, expected %d", name, len(asked), c.expectedCount)
		}
	}
}

func TestRewrittenReplicaIsAskedAgain(t *testing.T) {
	holder := newDamagedHolder(0, 4)
	m := newModel(t, 50*megabit, holder)
	m.startFetch(m.addChunk(4 * chunk.BlockSize))
	m.runFor(5 * time.Second)
	holder.reject = nil
	m.finishWithin(damageReportTTL + time.Second)
}

func TestFollowerOfALookupLearnsThatTheChunkIsMissing(t *testing.T) {
	m := newModel(t, 50*megabit, &modelNode{isHolder: true, isUnresponsive: true}, new(modelNode))
	missingCount := 0
	request := m.addChunk(chunk.MaxSize)
	request.Length = chunk.BlockSize
	request.OnMissing = func() { missingCount++ }
	for expectedCount := 1; expectedCount <= 3; expectedCount++ {
		request.Offset += chunk.BlockSize
		m.startFetch(request)
		m.runFor(3 * time.Second)
		if missingCount != expectedCount {
			t.Fatalf("%d of %d fetches have called OnMissing", missingCount, expectedCount)
		}
	}
}
