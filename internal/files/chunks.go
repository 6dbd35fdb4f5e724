package files

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ChunkWalker visits each distinct chunk below a root once for each scope that has it, each manifest after its children.
type ChunkWalker struct {
	Resolver *Resolver
	// selected, if not zero, limits the walk to that entry of a tree and those below it.
	Selected manifest.Position
	// Visit receives the manifest whose parity lists cover the chunk.
	Visit func(link manifest.Link, scope manifest.CID) error
	// OnProtectedFile, if set, receives the size of each file of a tree that is a scope of its own, in
	// place of a visit of its chunks.
	OnProtectedFile func(size int64)
	// LostManifests, if not nil, collects the errors of unavailable manifests, which count as having no children.
	LostManifests map[chunk.Key]error
	seen          map[Extent]bool
}

// WalkRoot visits root and the chunks below it.
func (w ChunkWalker) WalkRoot(ctx context.Context, root manifest.Link) error {
	w.seen = make(map[Extent]bool)
	return w.walk(ctx, NewScopedExtent(root, root.CID), 0)
}

func (w ChunkWalker) walk(ctx context.Context, parent Extent, depth int) error {
	if w.seen[parent] {
		return nil
	}
	w.seen[parent] = true
	if !parent.Link.CID.IsManifest || w.LostManifests[parent.Link.CID.Key] != nil {
		return w.Visit(parent.Link, parent.Scope)
	}
	// A file's manifests can be nested below a directory's.
	if depth == 2*manifest.MaxDepth {
		return fmt.Errorf("%s: %w", parent.Link.CID, ErrTooDeep)
	}
	loaded, err := w.Resolver.load(ctx, parent.Link, parent.Scope)
	if IsUnavailable(err) && w.LostManifests != nil {
		w.LostManifests[parent.Link.CID.Key] = err
		return w.Visit(parent.Link, parent.Scope)
	}
	if err != nil {
		return err
	}
	children := w.listChildren(loaded.manifest, parent.Scope)
	nextLoad := 0
	for index, child := range children {
		for ; nextLoad < min(index+manifestLookahead, len(children)); nextLoad++ {
			if next := children[nextLoad]; next.Link.CID.IsManifest && !w.seen[next] {
				w.Resolver.startLoad(ctx, next.Link, next.Scope)
			}
		}
		if err := w.walk(ctx, child, depth+1); err != nil {
			return err
		}
	}
	return w.Visit(parent.Link, parent.Scope)
}

func (w ChunkWalker) listChildren(m *manifest.Manifest, scope manifest.CID) (children []Extent) {
	for _, part := range m.Parts {
		children = append(children, NewScopedExtent(part.Link, scope))
	}
	ownPage, firstChildPage := findPage(m.Pages, w.Selected), findPage(m.Pages, manifest.Position{Directory: w.Selected.Path()})
	for index, page := range m.Pages {
		if index == ownPage || index == firstChildPage || w.isSelected(page.First) {
			children = append(children, NewScopedExtent(page.Link, scope))
		}
	}
	for _, entry := range m.Entries {
		switch content := entry.Content; {
		case content.Size == 0 || !w.isSelected(entry.Position):
		case !HasOwnScope(content):
			children = append(children, NewScopedExtent(content.Link, scope))
		case w.OnProtectedFile != nil:
			w.OnProtectedFile(content.Size)
		default:
			children = append(children, NewScopedExtent(content.Link, content.Link.CID))
		}
	}
	return slices.Compact(children)
}

func (w ChunkWalker) isSelected(position manifest.Position) bool {
	return w.Selected.Name == "" || strings.HasPrefix(position.Path()+"/", w.Selected.Path()+"/")
}

// VisitChunks fetches whole chunks of scope, and passes each, or its error, to visit in the order of links.
func (r *Resolver) VisitChunks(ctx context.Context, scope manifest.CID, links []manifest.Link, visit func(manifest.Link, []byte, error) error) error {
	const lookahead = 4
	var waits []func() ([]byte, error)
	streamID := GenerateStreamID()
	for index, link := range links {
		for len(waits) < min(index+lookahead, len(links)) {
			waits = append(waits, r.StartUncachedFetch(ctx, NewScopedExtent(links[len(waits)], scope), streamID))
		}
		data, err := waits[index]()
		waits[index] = nil
		if err := visit(link, data, err); err != nil {
			return err
		}
	}
	return nil
}
