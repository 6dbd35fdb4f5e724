package server

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestAdmitRead(t *testing.T) {
	const rate, size = 40 * chunk.BlockSize, 64 * chunk.BlockSize
	type position = transport.ReadPosition
	for name, test := range map[string]struct {
		position           position
		uplinkBacklog      time.Duration
		size               int
		canRedirect        bool
		expectedBlockCount int
	}{
		"fast idle uplink":           {position{Rate: 1e9}, 0, size, true, wire.MaxRangeBlocks},
		"slower uplink":              {position{Rate: rate}, 0, size, false, 10},
		"long queue of its own":      {position{Rate: rate, OwnBytes: 2 * rate}, 0, size, false, 0},
		"tiny body":                  {position{Rate: rate, OwnBytes: 2 * rate, Delay: time.Minute}, time.Minute, 1000, true, 10},
		"copies elsewhere":           {position{Rate: rate, Delay: time.Second}, time.Second, size, true, 0},
		"full uplink":                {position{Rate: rate, Delay: time.Minute}, time.Minute, size, false, 0},
		"full uplink, highest order": {position{Rate: rate}, time.Minute, size, false, 10},
	} {
		actual := new(waitList).admitRead(time.Now(), readRequest{size: test.size, maxDelay: math.MaxInt64, canRedirect: test.canRedirect}, test.position, test.uplinkBacklog)
		if actual.blockCount != test.expectedBlockCount || (actual.blockCount == 0) != (actual.retryAfter > 0) {
			t.Errorf("%s: admitRead = %+v, expected %d blocks", name, actual, test.expectedBlockCount)
		}
	}
}

func TestCallerWithNothingQueuedIsAdmittedAtAnyPriority(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		backlog := time.Duration(rapid.Int64Range(0, int64(maxUplinkBacklog)).Draw(t, "backlog"))
		position := transport.ReadPosition{Rate: rapid.Float64Range(1, 1e10).Draw(t, "rate"), Delay: backlog}
		request := readRequest{size: chunk.MaxSize, maxDelay: math.MaxInt64}
		if actual := new(waitList).admitRead(time.Now(), request, position, backlog); actual.blockCount < 1 || actual.blockCount > wire.MaxRangeBlocks {
			t.Fatalf("admitRead = %+v", actual)
		}
	})
}

func TestMaxDelayCountsOnlyOtherReaders(t *testing.T) {
	request := readRequest{size: chunk.BlockSize, maxDelay: 30 * time.Millisecond}
	for delayByOthers, isAdmitted := range map[time.Duration]bool{20 * time.Millisecond: true, 40 * time.Millisecond: false} {
		position := transport.ReadPosition{Rate: 1e7, OwnBytes: 2e6, DelayByOthers: delayByOthers, Delay: delayByOthers + 200*time.Millisecond}
		if actual := new(waitList).admitRead(time.Now(), request, position, position.Delay); (actual.blockCount > 0) != isAdmitted {
			t.Errorf("behind %v of other readers: admitRead = %+v, expected admission: %v", delayByOthers, actual, isAdmitted)
		}
	}
}

func TestBufferLimitsCoverTheBandwidthDelayProduct(t *testing.T) {
	const sendRate, roundTrip = 10e9 / 8, 100 * time.Millisecond
	product := int(sendRate * roundTrip.Seconds())
	if limit, callerLimit := getBufferLimits(sendRate, roundTrip); callerLimit < 3*product || limit <= callerLimit {
		t.Errorf("the limits are %d and %d bytes, expected three times %d for one caller, and room for others", limit, callerLimit, product)
	}
	if limit, callerLimit := getBufferLimits(0, time.Hour); limit != baseBufferLimit || callerLimit != baseCallerBufferLimit {
		t.Errorf("a caller's RTT has raised an idle node's limits to %d and %d bytes", limit, callerLimit)
	}
}
