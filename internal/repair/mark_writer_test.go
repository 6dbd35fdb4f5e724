package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestMarksBeyondTheLimitOfPendingWritesAreWrittenLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 2 * maxMarkWrites
		var writeCount atomic.Int64
		writer := newMarkWriter(func(context.Context, chunk.Key) error {
			time.Sleep(time.Millisecond)
			writeCount.Add(1)
			return nil
		})
		for index := range keyCount {
			writer.startWrite(t.Context(), chunk.Key{byte(index), byte(index >> 8)})
		}
		go writer.runRetries(t.Context())
		time.Sleep(2 * markRetryInterval)
		if actual := writeCount.Load(); actual != keyCount {
			t.Errorf("%d marks were written, expected %d", actual, keyCount)
		}
	})
}
