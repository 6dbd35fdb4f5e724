package download

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestTimeoutNamesItsCause(t *testing.T) {
	for expected, injectFault := range map[TimeoutCause]func(m *model, holder *modelNode, key chunk.Key){
		CauseHoldersSilent:      func(_ *model, holder *modelNode, key chunk.Key) { holder.withheldKey = key },
		CauseHoldersUnreachable: func(_ *model, holder *modelNode, _ chunk.Key) { holder.isDown = true },
		CauseNoHolder:           func(_ *model, holder *modelNode, _ chunk.Key) { holder.isHolder = false },
		CauseNoPeer:             func(m *model, _ *modelNode, _ chunk.Key) { m.outageEndAt = m.now.Add(time.Hour) },
		CauseHoldersBusy: func(_ *model, holder *modelNode, _ chunk.Key) {
			holder.reject = func(wire.Get) *wire.Reject { return wire.NewBusy(time.Second) }
		},
		CauseHoldersDamaged: func(m *model, _ *modelNode, key chunk.Key) { m.contents[key].data[0]++ },
	} {
		holder := newHolder(100 * megabit)
		m := newModel(t, 100*megabit, append(newNonHolders(5), holder)...)
		request := m.addChunk(4 * chunk.BlockSize)
		injectFault(m, holder, request.Key)
		f := m.startFetch(request)
		m.runFor(time.Hour)
		result, downloader := m.results[f], Downloader{timeoutCounts: newTimeoutCounts()}
		downloader.recordTimeout(f, &result)
		isNamed := errors.Is(result.Err, ErrTimeout) && strings.Contains(result.Err.Error(), string(expected))
		if counts := downloader.CountTimeouts(); !isNamed || result.Trace.TimeoutCause != expected || counts[expected] != 1 {
			t.Errorf("error %v, cause %q and counts %v, expected one timeout with the cause %q", result.Err, result.Trace.TimeoutCause, counts, expected)
		}
	}
}

func TestOnlyAnAdvancingQueuePositionIsProgress(t *testing.T) {
	const waitTime = 3 * DefaultTimeout
	for name, test := range map[string]struct {
		getPosition func(secondsLeft uint32) uint32
		expected    error
	}{
		"advancing":   {func(secondsLeft uint32) uint32 { return 1 + secondsLeft/10 }, nil},
		"requeued":    {func(secondsLeft uint32) uint32 { return 1 + secondsLeft%80 }, nil},
		"alternating": {func(secondsLeft uint32) uint32 { return 1 + secondsLeft%7 }, ErrTimeout},
		"invalid":     {func(secondsLeft uint32) uint32 { return wire.MaxQueuePosition + 1 + secondsLeft }, ErrTimeout},
	} {
		holder := newHolder(100 * megabit)
		m := newModel(t, 100*megabit, holder)
		turnAt := m.now.Add(waitTime)
		holder.reject = func(wire.Get) *wire.Reject {
			if m.now.After(turnAt) {
				return nil
			}
			rejection := wire.NewBusy(time.Second)
			rejection.QueuePosition = test.getPosition(uint32(turnAt.Sub(m.now).Seconds()))
			return rejection
		}
		f := m.startFetch(m.addChunk(chunk.BlockSize))
		m.runFor(time.Hour)
		if err := m.results[f].Err; !errors.Is(err, test.expected) {
			t.Errorf("%s position: error %v, expected %v", name, err, test.expected)
		}
	}
}

// The holder states a new position less than one retry interval before the timeout, and the position then advances.
func TestNewQueuePositionLeavesTimeToObserveAnAdvance(t *testing.T) {
	const retryAfter = 5 * time.Second
	for name, initialPosition := range map[string]uint32{"first position": 0, "requeued": 2} {
		holder := newHolder(100 * megabit)
		m := newModel(t, 100*megabit, holder)
		enqueueAt, position := m.now.Add(DefaultTimeout-retryAfter/2), uint32(10)
		holder.reject = func(wire.Get) *wire.Reject {
			if m.now.Before(enqueueAt) {
				rejection := wire.NewBusy(time.Second / 4)
				rejection.QueuePosition = initialPosition
				return rejection
			}
			if position == 0 {
				return nil
			}
			rejection := wire.NewBusy(retryAfter)
			rejection.QueuePosition = position
			position--
			return rejection
		}
		f := m.startFetch(m.addChunk(chunk.BlockSize))
		m.runFor(time.Hour)
		if result, isDone := m.results[f]; !isDone || result.Err != nil {
			t.Errorf("%s: isDone %t and error %v, expected a completed fetch", name, isDone, result.Err)
		}
	}
}

func TestPartialBlockIsProgressOnlyWhileItGrows(t *testing.T) {
	m := newModel(t, 100*megabit)
	f, s, restartCount := m.startFetch(m.addChunk(chunk.MaxSize)), new(source), 0
	// The second response repeats the bytes of the first.
	for range 2 {
		for receivedBytes := 0; receivedBytes <= chunk.MaxSize; receivedBytes += 128 {
			f.clock.waitTime = time.Second
			f.observePartialBlock(s, receivedBytes)
			if f.clock.waitTime == 0 {
				restartCount++
			}
		}
	}
	if restartCount != 16 {
		t.Errorf("%d restarts of the timeout without a verified block, expected 16", restartCount)
	}
}
