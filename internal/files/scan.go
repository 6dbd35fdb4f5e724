package files

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// manifestLookahead is the number of manifests that a traversal loads ahead of their use.
const manifestLookahead = 16

// errScanEnd ends a scan early. It never reaches a caller.
var errScanEnd = errors.New("end of scan")

// ScanOptions configures [Resolver.WalkWithOptions].
type ScanOptions struct {
	LoadsFileManifests bool
	// OnLostPage, if set, receives each unavailable page. The scan goes on without it if the result is nil.
	OnLostPage func(page LostPage) error
}

// LostPage is a page whose entries, which are before limit unless that is nil, are unknown because of err.
type LostPage struct {
	manifest.Page
	limit *manifest.Position
	Err   error
}

func (p LostPage) contains(position manifest.Position) bool {
	return p.First.Compare(position) <= 0 && (p.limit == nil || position.Compare(*p.limit) < 0)
}

// List yields the entries of directory in order of name. An error is the last element.
func (r *Resolver) List(ctx context.Context, directory Item) iter.Seq2[Item, error] {
	root := directory.Path()
	isChild := func(position manifest.Position) bool { return position.Directory == root }
	return r.scan(ctx, directory, manifest.Position{Directory: root}, isChild, ScanOptions{})
}

// Walk yields everything below directory, each directory's entries together and after the
// directory itself. It follows no links. An error is the last element.
func (r *Resolver) Walk(ctx context.Context, directory Item) iter.Seq2[Item, error] {
	return r.WalkWithOptions(ctx, directory, ScanOptions{})
}

// WalkWithOptions also yields those directories of lost pages that have entries in other pages.
func (r *Resolver) WalkWithOptions(ctx context.Context, directory Item, options ScanOptions) iter.Seq2[Item, error] {
	root := directory.Path()
	prefix := root + "/"
	isBelow := func(position manifest.Position) bool {
		return root == "" || position.Directory == root || strings.HasPrefix(position.Directory, prefix)
	}
	return func(yield func(Item, error) bool) {
		parents, ownOptions := parentStack{directories: []parentDirectory{{path: root}}}, options
		if options.OnLostPage != nil {
			ownOptions.OnLostPage = func(page LostPage) error {
				parents.lostPages = append(parents.lostPages, page)
				return options.OnLostPage(page)
			}
		}
		for item, err := range r.scan(ctx, directory, manifest.Position{Directory: root}, isBelow, ownOptions) {
			var implied []manifest.Entry
			if err == nil {
				implied, err = parents.add(item.Entry)
			}
			for _, entry := range implied {
				if !yield(Item{Entry: entry, Root: item.Root, Totals: item.Totals}, nil) {
					return
				}
			}
			if !yield(item, err) || err != nil {
				return
			}
		}
	}
}

// parentStack holds the directories on the path to the latest entry of a walk. It proves that each
// entry's parent is a directory entry, and never a link or a file.
type parentStack struct {
	directories []parentDirectory
	lostPages   []LostPage
}

type parentDirectory struct {
	path           string
	subdirectories []string // Sorted names.
}

func (s *parentStack) getTop() *parentDirectory { return &s.directories[len(s.directories)-1] }

// add returns the ancestors of entry that lost pages list. No other entry can have their positions.
func (s *parentStack) add(entry manifest.Entry) (implied []manifest.Entry, err error) {
	for top := s.getTop(); top.path != entry.Directory; top = s.getTop() {
		relativePath, isBelow := strings.CutPrefix(entry.Directory, top.path+"/")
		if !isBelow && len(s.directories) > 1 {
			s.directories = s.directories[:len(s.directories)-1]
			continue
		}
		name, _, _ := strings.Cut(relativePath, "/")
		ancestor := manifest.Position{Directory: top.path, Name: name}
		if _, isListed := slices.BinarySearch(top.subdirectories, name); !isListed {
			if !slices.ContainsFunc(s.lostPages, func(page LostPage) bool { return page.contains(ancestor) }) {
				return nil, fmt.Errorf("%w: the parent of %q is not a directory", manifest.ErrInvalid, entry.Path())
			}
			implied = append(implied, manifest.Entry{Position: ancestor, Type: manifest.EntryDirectory})
		}
		s.directories = append(s.directories, parentDirectory{path: ancestor.Path()})
	}
	if top := s.getTop(); entry.Type == manifest.EntryDirectory {
		top.subdirectories = append(top.subdirectories, entry.Name)
	}
	return implied, nil
}

// scan yields the entries from position start on, for as long as isInRange holds.
func (r *Resolver) scan(ctx context.Context, directory Item, start manifest.Position, isInRange func(manifest.Position) bool, options ScanOptions) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		if !directory.IsDirectory() {
			yield(Item{}, fmt.Errorf("%s: %w", path.Join(directory.Root.CID.String(), directory.Path()), ErrNotDirectory))
			return
		}
		s := scanner{resolver: r, root: directory.GetRootDirectory(), start: start, isInRange: isInRange, ScanOptions: options}
		s.visit = func(entry manifest.Entry, treeOffset int64) bool {
			return yield(Item{Entry: entry, Root: directory.Root, Totals: directory.Totals, treeOffset: treeOffset}, nil)
		}
		root, err := r.load(ctx, directory.Root, directory.Root.CID)
		if err == nil {
			err = s.scanManifest(ctx, root.manifest, 0, nil, 1)
		}
		if err != nil && !errors.Is(err, errScanEnd) {
			yield(Item{}, err)
		}
	}
}

// scanner traverses a range of a directory's B-tree. It checks every page against its parent, so
// positions strictly increase: no page can appear twice, and a small tree cannot expand.
type scanner struct {
	resolver  *Resolver
	root      Item
	start     manifest.Position
	isInRange func(manifest.Position) bool
	visit     func(entry manifest.Entry, treeOffset int64) bool
	ScanOptions
}

// scanManifest scans m, whose positions are less than limit unless that is nil.
func (s *scanner) scanManifest(ctx context.Context, m *manifest.Manifest, treeOffset int64, limit *manifest.Position, depth int) error {
	if m.Type == manifest.TypeDirectory {
		return s.scanEntries(ctx, m, treeOffset)
	}
	if depth == manifest.MaxDepth {
		return ErrTooDeep
	}
	first := findPage(m.Pages, s.start)
	isNeeded := func(index int) bool {
		return index < len(m.Pages) && (m.Pages[index].First.Compare(s.start) <= 0 || s.isInRange(m.Pages[index].First))
	}
	nextLoad := first
	for index := first; index < len(m.Pages); index++ {
		if !isNeeded(index) {
			return errScanEnd
		}
		for ; nextLoad <= index+manifestLookahead && isNeeded(nextLoad); nextLoad++ {
			s.resolver.startLoad(ctx, m.Pages[nextLoad].Link, s.root.GetScope())
		}
		childLimit := limit
		if index+1 < len(m.Pages) {
			childLimit = &m.Pages[index+1].First
		}
		child, err := s.resolver.loadPage(ctx, s.root, m.Pages[index], childLimit)
		if err == nil {
			err = s.scanManifest(ctx, child, treeOffset+m.Offsets[index], childLimit, depth+1)
		} else if IsUnavailable(err) && s.OnLostPage != nil {
			err = s.OnLostPage(LostPage{Page: m.Pages[index], limit: childLimit, Err: err})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findPage returns the index of the page that would have position.
func findPage(pages []manifest.Page, position manifest.Position) int {
	return max(sort.Search(len(pages), func(index int) bool { return pages[index].First.Compare(position) > 0 })-1, 0)
}

// findEntry returns the index of the first entry that is not before position.
func findEntry(entries []manifest.Entry, position manifest.Position) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Compare(position) >= 0 })
}

// findChild descends to the one page that can have the entry. directory must be a directory.
func (r *Resolver) findChild(ctx context.Context, directory Item, name string) (child Item, isFound bool, err error) {
	return r.FindPosition(ctx, directory, manifest.Position{Directory: directory.Path(), Name: name}, func(manifest.Link) error { return nil })
}

// FindPosition searches the tree that has directory. It calls beforeLoad for each page on the way, and stops at its error.
func (r *Resolver) FindPosition(ctx context.Context, directory Item, position manifest.Position, beforeLoad func(page manifest.Link) error) (item Item, isFound bool, err error) {
	root, err := r.load(ctx, directory.Root, directory.Root.CID)
	if err != nil {
		return Item{}, false, err
	}
	m := root.manifest
	var limit *manifest.Position
	var treeOffset int64
	for depth := 1; m.Type != manifest.TypeDirectory; depth++ {
		if depth == manifest.MaxDepth {
			return Item{}, false, ErrTooDeep
		}
		index := findPage(m.Pages, position)
		treeOffset += m.Offsets[index]
		if index+1 < len(m.Pages) {
			limit = &m.Pages[index+1].First
		}
		if err := beforeLoad(m.Pages[index].Link); err != nil {
			return Item{}, false, err
		}
		if m, err = r.loadPage(ctx, directory, m.Pages[index], limit); err != nil {
			return Item{}, false, err
		}
	}
	index := findEntry(m.Entries, position)
	if index == len(m.Entries) || m.Entries[index].Position != position {
		return Item{}, false, nil
	}
	return Item{Entry: m.Entries[index], Root: directory.Root, Totals: directory.Totals, treeOffset: treeOffset + m.Offsets[index]}, true, nil
}

// LostPageSet keeps repeated searches from waiting for the same unavailable page. It is safe for concurrent use.
type LostPageSet struct{ errorsByLink sync.Map }

// FindPosition is Resolver.FindPosition, but fails at once for a page that has been unavailable.
func (s *LostPageSet) FindPosition(ctx context.Context, r *Resolver, directory Item, position manifest.Position) (item Item, isFound bool, err error) {
	var lastPage manifest.Link
	item, isFound, err = r.FindPosition(ctx, directory, position, func(page manifest.Link) error {
		lastPage = page
		stored, _ := s.errorsByLink.Load(page)
		err, _ := stored.(error)
		return err
	})
	if IsUnavailable(err) {
		s.errorsByLink.Store(lastPage, err)
	}
	return item, isFound, err
}

func (r *Resolver) loadPage(ctx context.Context, directory Item, page manifest.Page, limit *manifest.Position) (*manifest.Manifest, error) {
	loaded, err := r.load(ctx, page.Link, directory.GetScope())
	if err != nil {
		return nil, err
	}
	first, last := loaded.manifest.GetPositionRange()
	if first != page.First || loaded.manifest.Totals != page.Totals || (limit != nil && last.Compare(*limit) >= 0) {
		return nil, fmt.Errorf("%w: page %s contradicts its index", manifest.ErrInvalid, page.Link.CID)
	}
	return loaded.manifest, nil
}

func (s *scanner) scanEntries(ctx context.Context, m *manifest.Manifest, treeOffset int64) error {
	first := findEntry(m.Entries, s.start)
	entries := m.Entries[first:]
	var upcomingFiles []manifest.Entry
	if s.LoadsFileManifests {
		for _, entry := range entries {
			if entry.Content.Link.CID.IsManifest && s.isInRange(entry.Position) {
				upcomingFiles = append(upcomingFiles, entry)
			}
		}
	}
	loadNext := func() {
		if len(upcomingFiles) > 0 {
			file := s.root
			file.Entry = upcomingFiles[0]
			s.resolver.startLoad(ctx, file.Content.Link, file.GetScope())
			upcomingFiles = upcomingFiles[1:]
		}
	}
	for range manifestLookahead {
		loadNext()
	}
	for index, entry := range entries {
		if !s.isInRange(entry.Position) || !s.visit(entry, treeOffset+m.Offsets[first+index]) {
			return errScanEnd
		}
		if entry.Content.Link.CID.IsManifest {
			loadNext()
		}
	}
	return nil
}
