package files

import (
	"cmp"
	"context"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// WithOwnMemory returns a resolver of the same network, with a budget and a cache of its own.
func (r *Resolver) WithOwnMemory(limit int) *Resolver {
	return NewMemory(limit).NewResolver(r.fetcher, r.timeout)
}

// LeafVisitor receives the directory manifests of a tree.
type LeafVisitor struct {
	// IsKnown reports whether a leaf needs no fetch. Visit then gets no entries for it.
	IsKnown func(manifest.CID) bool
	// Visit ends the traversal with its error.
	Visit func(leaf manifest.CID, entries []manifest.Entry) error
}

// VisitLeaves visits the leaves of the tree that has directory, in order. It goes on after an unavailable page, and
// returns the error of the first such page at the end.
func (r *Resolver) VisitLeaves(ctx context.Context, directory Item, visitor LeafVisitor) error {
	root, err := r.load(ctx, directory.Root, directory.Root.CID)
	if err != nil {
		return err
	}
	if root.manifest.Type == manifest.TypeDirectory {
		return visitor.Visit(directory.Root.CID, root.manifest.Entries)
	}
	var unavailableErr error
	var visitIndex func(pages []manifest.Page, limit *manifest.Position, depth int) error
	visitIndex = func(pages []manifest.Page, limit *manifest.Position, depth int) error {
		if depth == manifest.MaxDepth {
			return ErrTooDeep
		}
		nextLoad := 0
		for index, page := range pages {
			for ; nextLoad < min(index+manifestLookahead, len(pages)); nextLoad++ {
				if link := pages[nextLoad].Link; !visitor.IsKnown(link.CID) {
					r.startLoad(ctx, link, directory.GetScope())
				}
			}
			childLimit := limit
			if index+1 < len(pages) {
				childLimit = &pages[index+1].First
			}
			child, err := &manifest.Manifest{Type: manifest.TypeDirectory}, error(nil)
			if !visitor.IsKnown(page.Link.CID) {
				child, err = r.loadPage(ctx, directory, page, childLimit)
			}
			switch {
			case IsUnavailable(err) && ctx.Err() == nil:
				unavailableErr = cmp.Or(unavailableErr, err)
				continue
			case err != nil:
			case child.Type == manifest.TypeDirectory:
				err = visitor.Visit(page.Link.CID, child.Entries)
			default:
				err = visitIndex(child.Pages, childLimit, depth+1)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	err = visitIndex(root.manifest.Pages, nil, 1)
	return cmp.Or(err, unavailableErr)
}
