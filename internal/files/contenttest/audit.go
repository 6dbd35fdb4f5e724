package contenttest

import (
	"context"
	"testing"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// AuditPath returns the health of each file, and stores every lost chunk again if restores is set.
func AuditPath(t *testing.T, store *filestest.Store, cid manifest.CID, path string, restores bool) map[string]audit.FileHealth {
	return must(RunAudit(t, files.NewResolver(store, 0), store, cid, path, restores))
}

func RunAudit(t *testing.T, resolver *files.Resolver, store *filestest.Store, cid manifest.CID, path string, restores bool) (map[string]audit.FileHealth, error) {
	item, err := resolver.Stat(t.Context(), cid, path)
	if err != nil {
		return nil, err
	}
	files := make(map[string]audit.FileHealth)
	options := audit.Options{Concurrency: 4, CheckChunk: NewChunkCheck(store, restores, func(audit.AuditedChunk) {}), OnFile: func(health audit.FileHealth) { files[health.Path] = health }}
	if restores {
		options.Saver = store
		options.OnParityAdded = func(_ int64, err error) { must(0, err) }
	}
	return files, audit.Run(t.Context(), resolver, item, options)
}

func NewChunkCheck(store *filestest.Store, restores bool, onCheck func(audit.AuditedChunk)) func(context.Context, audit.AuditedChunk) (audit.ChunkState, error) {
	return func(ctx context.Context, audited audit.AuditedChunk) (audit.ChunkState, error) {
		onCheck(audited)
		if data, isStored := store.Get(audited.Key); isStored || !restores {
			return audit.ChunkState{IsAvailable: isStored, Size: len(data)}, nil
		}
		data, _, err := audited.Rebuild(ctx)
		return audit.ChunkState{IsAvailable: err == nil && store.Add(data) == audited.Key}, nil
	}
}
