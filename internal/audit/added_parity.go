package audit

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// addParity reads the chunks of scope that are not withheld, and saves their parity. It returns the bytes that it saved.
func addParity(ctx context.Context, r *files.Resolver, scope manifest.Link, blocked files.Blocklist, saver ingest.Saver, options ingest.PutOptions) (int64, error) {
	u := ingest.NewParityUpload(ctx, saver, options)
	return u.Finish(encodeScope(r, u, scope, blocked))
}

func encodeScope(r *files.Resolver, u ingest.ParityUpload, scope manifest.Link, blocked files.Blocklist) error {
	builder := u.NewBuilder()
	links, err := listScopeChunks(u.Context(), r, scope, blocked, builder)
	if err != nil {
		return err
	}
	return r.VisitChunks(u.Context(), scope.CID, links, func(link manifest.Link, data []byte, err error) error {
		if err != nil {
			return err
		}
		if link != scope {
			return builder.Add(link.CID.Key, data)
		}
		lists, err := builder.Finish(data)
		if err != nil {
			return err
		}
		return u.StartListSaves(lists)
	})
}

// listAffordableMembers returns the members of the groups that addParity would save. Those depend only on
// the sizes of the chunks, so it encodes zeros, and fetches only manifests.
func listAffordableMembers(ctx context.Context, r *files.Resolver, scope manifest.Link, blocked files.Blocklist) (members []parity.Ref, _ error) {
	builder := &parity.Builder{
		Authorize: func(chunk.Key) identity.Authorization { return nil },
		Save:      func([]byte) error { return context.Cause(ctx) },
		OnGroup:   func(group parity.Group) { members = append(members, group.Members...) },
	}
	links, err := listScopeChunks(ctx, r, scope, blocked, builder)
	zeros := make([]byte, chunk.MaxSize)
	for index := 0; index < len(links) && err == nil; index++ {
		if link := links[index]; link != scope {
			err = builder.Add(link.CID.Key, zeros[:link.Size])
		}
	}
	if err == nil {
		err = builder.CloseGroup()
	}
	return members, err
}

// listScopeChunks returns the chunks of scope that are not withheld, and adds the budget of its other content to builder.
func listScopeChunks(ctx context.Context, r *files.Resolver, scope manifest.Link, blocked files.Blocklist, builder *parity.Builder) ([]manifest.Link, error) {
	root, err := r.LoadManifest(ctx, scope, scope.CID)
	if err != nil {
		return nil, err
	}
	var links []manifest.Link
	repeatedBytes := root.Totals.Size
	walker := files.ChunkWalker{Resolver: r, Visit: func(link manifest.Link, _ manifest.CID) error {
		if !link.CID.IsManifest {
			repeatedBytes -= int64(link.Size)
		}
		if !blocked.WithholdsChunk(files.NewRef(link)) {
			links = append(links, link)
		}
		return nil
	}}
	walker.OnProtectedFile = func(size int64) {
		repeatedBytes -= size
		builder.AddProtectedFile(size)
	}
	if err := walker.WalkRoot(ctx, scope); err != nil {
		return nil, err
	}
	builder.AddRepeatedBytes(max(repeatedBytes, 0))
	return links, nil
}
