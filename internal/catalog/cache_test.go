package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestQueryIgnoresDenialThatBeganBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := identity.CreateNetwork(true)
		var isSaved atomic.Bool
		s := NewService(Config{Network: network, StartFetch: func(context.Context, download.Request) <-chan download.Result {
			results, result := make(chan download.Result, 1), download.Result{Err: download.ErrNotFound}
			if isSaved.Load() {
				result.Err = nil
			}
			time.AfterFunc(100*time.Millisecond, func() { results <- result })
			return results
		}})
		go s.loadCandidates(t.Context(), []candidate{{}}, loadTimeout)
		synctest.Wait()
		isSaved.Store(true)
		if _, undelivered := s.loadCandidates(t.Context(), []candidate{{}}, loadTimeout); len(undelivered) > 0 {
			t.Error("a chunk that was saved before the query is undelivered")
		}
	})
}
