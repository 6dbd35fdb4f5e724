package files

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// chunkWalker visits each distinct chunk below a root once for each scope that has it, each manifest after its children.
type chunkWalker struct {
	resolver *Resolver
	// selected, if not zero, limits the walk to that entry of a tree and those below it.
	selected manifest.Position
	// visit receives the manifest whose parity lists cover the chunk.
	visit func(link manifest.Link, scope manifest.CID) error
	// onProtectedFile, if set, receives the size of each file of a tree that is a scope of its own, in
	// place of a visit of its chunks.
	onProtectedFile func(size int64)
	// lostManifests, if not nil, collects the errors of unavailable manifests, which count as having no children.
	lostManifests map[chunk.Key]error
	seen          map[extent]bool
}

func (w chunkWalker) walkRoot(ctx context.Context, root manifest.Link) error {
	w.seen = make(map[extent]bool)
	return w.walk(ctx, newScopedExtent(root, root.CID), 0)
}

func (w chunkWalker) walk(ctx context.Context, parent extent, depth int) error {
	if w.seen[parent] {
		return nil
	}
	w.seen[parent] = true
	if !parent.link.CID.IsManifest || w.lostManifests[parent.link.CID.Key] != nil {
		return w.visit(parent.link, parent.scope)
	}
	// A file's manifests can be nested below a directory's.
	if depth == 2*manifest.MaxDepth {
		return fmt.Errorf("%s: %w", parent.link.CID, errTooDeep)
	}
	loaded, err := w.resolver.load(ctx, parent.link, parent.scope)
	if isUnavailable(err) && w.lostManifests != nil {
		w.lostManifests[parent.link.CID.Key] = err
		return w.visit(parent.link, parent.scope)
	}
	if err != nil {
		return err
	}
	children := w.listChildren(loaded.manifest, parent.scope)
	nextLoad := 0
	for index, child := range children {
		for ; nextLoad < min(index+manifestLookahead, len(children)); nextLoad++ {
			if next := children[nextLoad]; next.link.CID.IsManifest && !w.seen[next] {
				w.resolver.startLoad(ctx, next.link, next.scope)
			}
		}
		if err := w.walk(ctx, child, depth+1); err != nil {
			return err
		}
	}
	return w.visit(parent.link, parent.scope)
}

func (w chunkWalker) listChildren(m *manifest.Manifest, scope manifest.CID) (children []extent) {
	for _, part := range m.Parts {
		children = append(children, newScopedExtent(part.Link, scope))
	}
	ownPage, firstChildPage := findPage(m.Pages, w.selected), findPage(m.Pages, manifest.Position{Directory: w.selected.Path()})
	for index, page := range m.Pages {
		if index == ownPage || index == firstChildPage || w.isSelected(page.First) {
			children = append(children, newScopedExtent(page.Link, scope))
		}
	}
	for _, entry := range m.Entries {
		switch content := entry.Content; {
		case content.Size == 0 || !w.isSelected(entry.Position):
		case !hasOwnScope(content):
			children = append(children, newScopedExtent(content.Link, scope))
		case w.onProtectedFile != nil:
			w.onProtectedFile(content.Size)
		default:
			children = append(children, newScopedExtent(content.Link, content.Link.CID))
		}
	}
	return slices.Compact(children)
}

func (w chunkWalker) isSelected(position manifest.Position) bool {
	return w.selected.Name == "" || strings.HasPrefix(position.Path()+"/", w.selected.Path()+"/")
}
