package files

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestAdmissionCountsTransfersThatHaveNotBegunToWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := NewMemory(DefaultMemoryLimit)
		var requests sync.WaitGroup
		errs := make(chan error, 4*freeWaitCount)
		for range cap(errs) {
			requests.Go(func() {
				_, err := memory.waitForDownlink(t.Context(), NewWholeExtent(manifest.Link{Size: chunk.MaxSize}))
				if err != nil {
					errs <- err
				}
			})
		}
		requests.Wait()
		if admittedCount := cap(errs) - len(errs); admittedCount != freeWaitCount {
			t.Errorf("admitted %d transfers on an unmeasured downlink, expected %d", admittedCount, freeWaitCount)
		}
	})
}
