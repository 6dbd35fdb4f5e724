package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// RangeLister finds the bytes of the files at or below an item. Unlike Resolver.WalkRanges, it lets no
// unavailable manifest hide or delay what the others describe.
type RangeLister struct {
	resolver *Resolver
	top      Item

	mutex sync.Mutex
	seen  map[manifest.Link]bool
	// pending has the manifests that the next call of ListRemaining loads.
	pending []Extent
}

// NewRangeLister returns a lister for top.
func (r *Resolver) NewRangeLister(top Item) *RangeLister {
	l := &RangeLister{resolver: r, top: top, seen: make(map[manifest.Link]bool)}
	if top.IsDirectory() {
		l.pending = []Extent{NewScopedExtent(top.Root, top.Root.CID)}
	} else if top.Content.Link.CID.IsManifest {
		l.pending = []Extent{NewScopedExtent(top.Content.Link, top.GetScope())}
	}
	return l
}

// ListRemaining passes the ranges of each manifest to onRanges, concurrently. After an error, another call
// continues with the manifests that failed. It skips invalid manifests, whose files nobody can read.
func (l *RangeLister) ListRemaining(ctx context.Context, onRanges func([]takedown.Range)) (firstErr error) {
	if content := l.top.Content; content.Size > 0 && !content.Link.CID.IsManifest {
		onRanges([]takedown.Range{newContentRange(content)})
	}
	var loads errgroup.Group
	loads.SetLimit(manifestLookahead)
	var visitAll func([]Extent)
	visit := func(parent Extent) error {
		loaded, err := l.resolver.load(ctx, parent.Link, parent.Scope)
		if err == nil {
			ranges, children := l.listContents(loaded.manifest, parent.Scope)
			onRanges(ranges)
			visitAll(children)
		} else if !errors.Is(err, manifest.ErrInvalid) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.pending = append(l.pending, parent)
			firstErr = cmp.Or(firstErr, err)
		}
		return nil
	}
	visitAll = func(manifests []Extent) {
		for _, next := range manifests {
			if !loads.TryGo(func() error { return visit(next) }) {
				_ = visit(next)
			}
		}
	}
	pending := l.pending
	l.pending = nil
	visitAll(pending)
	_ = loads.Wait() // visit reports through firstErr.
	return firstErr
}

// listContents returns the ranges that m has below the top, and the manifests that have not been seen yet.
func (l *RangeLister) listContents(m *manifest.Manifest, scope manifest.CID) (ranges []takedown.Range, children []Extent) {
	addContent := func(content manifest.Content, scope manifest.CID) {
		if content.Link.CID.IsManifest {
			children = append(children, NewScopedExtent(content.Link, scope))
		} else if content.Size > 0 {
			ranges = append(ranges, newContentRange(content))
		}
	}
	for _, part := range m.Parts {
		addContent(part, scope)
	}
	topPath, item := l.top.Path(), l.top.GetRootDirectory()
	isBelow := func(position manifest.Position) bool {
		return topPath == "" || strings.HasPrefix(position.Directory+"/", topPath+"/")
	}
	firstPage := findPage(m.Pages, manifest.Position{Directory: topPath})
	for index, page := range m.Pages {
		if index == firstPage || isBelow(page.First) {
			children = append(children, NewScopedExtent(page.Link, item.GetScope()))
		}
	}
	for _, entry := range m.Entries {
		if item.Entry = entry; isBelow(entry.Position) {
			addContent(entry.Content, item.GetScope())
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return ranges, slices.DeleteFunc(children, func(child Extent) bool {
		isSeen := l.seen[child.Link]
		l.seen[child.Link] = true
		return isSeen
	})
}

func newContentRange(content manifest.Content) takedown.Range {
	return takedown.NewRange(content.Link.CID.Key, content.Offset, content.Offset+int(content.Size))
}
