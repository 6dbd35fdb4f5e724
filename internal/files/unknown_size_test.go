package files_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestUnavailableRawChunksDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(filestest.Store)
		healthy, resolver := contenttest.PutBytes(t, store, []byte("a")).CID, files.NewMemory(files.MinMemoryLimit).NewResolver(store, 0)
		store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
			if request.Key != healthy.Key {
				request.OnMissing()
				<-ctx.Done()
			}
			return nil
		})
		for index := range byte(16) {
			go func() { _, _ = resolver.Stat(t.Context(), manifest.CID{Key: chunk.Key{index}}, "") }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		must(resolver.Stat(ctx, healthy, ""))
	})
}
