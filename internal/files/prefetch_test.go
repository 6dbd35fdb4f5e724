//go:build unix

package files

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestPrefetchEndsAfterItsTraversal(t *testing.T) {
	store := new(filestest.Store)
	cid := putTree(t, store, makeWideTree(100, 50_000).create(t))
	synctest.Test(t, func(t *testing.T) {
		resolver := NewResolver(store, 0)
		store.BeforeFetch = func(ctx context.Context, request download.Request) error {
			if request.Stream == resolver.prefetchStreamID {
				receive(ctx, t.Context().Done())
			}
			return nil
		}
		readCount := 0
		for item, err := range resolver.Walk(t.Context(), must(resolver.Stat(t.Context(), cid, ""))) {
			if !must(item, err).IsDirectory() && readCount < minRunLength {
				must(io.Copy(io.Discard, must(resolver.Open(t.Context(), item))))
				readCount++
			}
		}
		time.Sleep(6 * time.Second)
		requireNothingReserved(t, resolver.memory)
	})
}
