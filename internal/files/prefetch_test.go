//go:build unix

package files_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestPrefetchEndsAfterItsTraversal(t *testing.T) {
	store := new(filestest.Store)
	cid := contenttest.PutTree(t, store, filestest.MakeWideTree(100, 50_000).Create(t))
	synctest.Test(t, func(t *testing.T) {
		resolver := files.NewResolver(store, 0)
		store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
			if request.Stream == resolver.GetPrefetchStreamID() {
				select {
				case <-ctx.Done():
				case <-t.Context().Done():
				}
			}
			return nil
		})
		readCount := 0
		for item, err := range resolver.Walk(t.Context(), must(resolver.Stat(t.Context(), cid, ""))) {
			if !must(item, err).IsDirectory() && readCount < files.MinRunLength {
				must(io.Copy(io.Discard, must(resolver.Open(t.Context(), item))))
				readCount++
			}
		}
		time.Sleep(6 * time.Second)
		files.RequireNothingReserved(t, resolver.GetMemory())
	})
}
