package download

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The slow holder never pauses for as long as a hedge takes, and needs 9 to 56 s for one range of 1 MiB.
func TestSlowResponseWithoutPausesIsHedgedWithoutABudget(t *testing.T) {
	for _, slowRate := range []float64{0.15 * megabit, 0.3 * megabit, 0.9 * megabit} {
		t.Run(fmt.Sprint(slowRate), func(t *testing.T) {
			fast, slow := newHolder(300*megabit), newHolder(300*megabit)
			slow.reject = func(get wire.Get) *wire.Reject {
				if get.BlockCount > 1 {
					slow.actualRate = slowRate
				}
				return nil
			}
			slow.reportsPackets = true
			m := newModel(t, 1000*megabit, slow, fast)
			m.engine.downlink.capacity = m.downlinkRate
			m.engine.downlink.congestedCount = 1
			m.startFile(1, true)
			startTime := m.now
			for !m.engine.isIdle() {
				m.engine.overheadBudget = -maxOverheadBudget // The hedges of other chunks have spent it.
				m.runFor(tickInterval)
			}
			m.finishWithin(0)
			if elapsed := m.now.Sub(startTime); elapsed > 2*time.Second {
				t.Errorf("the chunk took %v, expected at most 2 s", elapsed)
			}
		})
	}
}

// A reader cannot tell a withheld body from one that waits behind its own other requests.
func TestFullDownlinkDoublesTheTimeoutOfAnOpenRequest(t *testing.T) {
	holders := []*modelNode{newHolder(100 * megabit), newHolder(100 * megabit)}
	m := newModel(t, 10*megabit, holders...)
	m.startFile(8, true)
	m.runFor(2 * time.Second)
	request := m.addChunk(2 * chunk.BlockSize)
	request.Stream = 1
	request.Timeout = 3 * time.Second
	for _, holder := range holders {
		holder.withheldKey = request.Key
	}
	withheld := m.startFetch(request)
	m.runFor(3 * request.Timeout)
	if result := m.results[withheld]; !errors.Is(result.Err, ErrTimeout) || result.Trace.Finish.Round(time.Second) != 2*request.Timeout {
		t.Errorf("error %v after %v, expected ErrTimeout after %v", result.Err, result.Trace.Finish, 2*request.Timeout)
	}
}

// The first holder gets requests for all that a new reader may have outstanding.
func TestWithheldFirstWindowDoesNotBlockOtherHolders(t *testing.T) {
	withholding, late := newHolder(100*megabit), newHolder(100*megabit)
	late.extraDelay = 500 * time.Millisecond
	late.isUnknown = true
	m := newModel(t, 50*megabit, withholding, late)
	request := m.addChunk(chunk.MaxSize / 4)
	withholding.withheldKey = request.Key
	m.startFetch(request)
	m.finishWithin(12 * time.Second)
}

func TestCrowdAtTheHolderDoublesTheTimeoutOfAnAdmittedRequest(t *testing.T) {
	for flowCount, expected := range map[uint32]time.Duration{0: DefaultTimeout, 80: 2 * DefaultTimeout} {
		holder := newHolder(100 * megabit)
		m := newModel(t, 50*megabit, holder)
		request := m.addChunk(10_000)
		holder.withheldKey = request.Key
		m.startFetch(request)
		elapsed := m.runFor(time.Second)
		holder.flowCount = flowCount
		if elapsed += m.runFor(time.Hour); elapsed < expected || elapsed > expected+time.Second {
			t.Errorf("with %d other readers the fetch ended after %v, expected %v", flowCount, elapsed, expected)
		}
	}
}

// startBehindCrowd starts a fetch that holder admits and never serves. The holder then reports flowCount other readers on 256 kbit/s.
func startBehindCrowd(t *testing.T, flowCount uint32) (m *model, holder *modelNode, f *fetch) {
	holder = newHolder(20 * megabit)
	m = newModel(t, 50*megabit, holder)
	request := m.addChunk(10_000)
	holder.withheldKey = request.Key
	f = m.startFetch(request)
	m.runFor(time.Second)
	holder.uplinkRate = 2 * chunk.BlockSize
	holder.flowCount = flowCount
	return m, holder, f
}

func TestRotationOfACrowdExtendsTheTimeoutUpToItsBound(t *testing.T) {
	for flowCount, expected := range map[uint32]time.Duration{100: DefaultTimeout + 50*time.Second, 1000: 4 * DefaultTimeout} {
		m, _, f := startBehindCrowd(t, flowCount)
		m.runFor(time.Hour)
		if elapsed := m.results[f].Trace.Finish; elapsed.Round(time.Second) != expected {
			t.Errorf("with %d other readers the fetch ended after %v, expected %v", flowCount, elapsed, expected)
		}
	}
}

func TestStoppedHolderEndsTheExtensionForItsCrowd(t *testing.T) {
	m, holder, f := startBehindCrowd(t, 1000)
	m.runFor(DefaultTimeout / 2)
	holder.isDown = true
	m.runFor(time.Hour)
	if elapsed := m.results[f].Trace.Finish; elapsed > 2*DefaultTimeout {
		t.Errorf("the fetch ended after %v, expected at most %v", elapsed, 2*DefaultTimeout)
	}
}

// A loss probe of the holder carries a few bytes of the body, too few to restart the timeout.
func TestFewBytesDoNotDelayTheReportOfACrowd(t *testing.T) {
	m, _, f := startBehindCrowd(t, 100)
	for receivedBytes := 100; receivedBytes <= 300; receivedBytes += 100 {
		m.runFor(DefaultTimeout / 3)
		if f.phase == phaseDone {
			t.Fatalf("the fetch ended after %v, expected an extended timeout", f.trace.Finish)
		}
		f.exchanges[0].receiveProgress(m.now, receivedBytes)
	}
}

func TestFetchThatAdvancesInAQueueSeldomSearchesForStoppedHolders(t *testing.T) {
	busy, position := newHolder(megabit), uint32(200)
	busy.reject = func(wire.Get) *wire.Reject {
		rejection := wire.NewBusy(2 * time.Second)
		position--
		rejection.QueuePosition = position
		return rejection
	}
	nodes := []*modelNode{busy}
	for range 4 {
		nodes = append(nodes, &modelNode{isHolder: true, isDown: true})
	}
	m := newModel(t, 50*megabit, nodes...)
	m.startFetch(m.addChunk(10_000))
	m.runFor(time.Minute)
	if maxCount := 4 * 4; m.engine.isIdle() || m.routeSearchCount > maxCount {
		t.Errorf("%d route searches and isIdle %t, expected at most %d and false", m.routeSearchCount, m.engine.isIdle(), maxCount)
	}
}
