package reconcile

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestConcurrentPullsVerifyEachRecordOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 300
		local := createReplica(t, 0, makeKey, 0, 0)
		local.caller = &delayedCaller{directCaller: directCaller{peer: createReplica(t, 0, makeKey, 0, keyCount)}}
		var pulls sync.WaitGroup
		for range 8 {
			pulls.Go(func() {
				if _, err := local.Pull(t.Context(), wire.Contact{}, everything); err != nil {
					t.Error(err)
				}
			})
		}
		pulls.Wait()
		if count := local.CountMerged(); count != keyCount {
			t.Errorf("%d records were verified and merged, expected %d", count, keyCount)
		}
	})
}

func TestRangeLockExcludesOnlyOverlappingSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ranges rangeLock
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, half := range keyspace.All.Split(2) {
			if _, err := ranges.lock(ctx, keyspace.Set{half}); err != nil {
				t.Errorf("lock of the disjoint range %x: %v", half, err)
			}
		}
		if _, err := ranges.lock(ctx, everything); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("lock of an overlapping range = %v, expected a timeout", err)
		}
	})
}
