package server

import (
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
		actual := admitRead(test.position, test.uplinkBacklog, test.size, test.canRedirect)
		if actual.blockCount != test.expectedBlockCount || (actual.blockCount == 0) != (actual.retryAfter > 0) {
			t.Errorf("%s: admitRead = %+v, expected %d blocks", name, actual, test.expectedBlockCount)
		}
	}
}

func TestCallerWithNothingQueuedIsAdmittedAtAnyPriority(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		backlog := time.Duration(rapid.Int64Range(0, int64(maxUplinkBacklog)).Draw(t, "backlog"))
		position := transport.ReadPosition{Rate: rapid.Float64Range(1, 1e10).Draw(t, "rate"), Delay: backlog}
		if actual := admitRead(position, backlog, chunk.MaxSize, false); actual.blockCount < 1 || actual.blockCount > wire.MaxRangeBlocks {
			t.Fatalf("admitRead = %+v", actual)
		}
	})
}
