package manifest

import (
	"slices"
	"sort"
	"strings"
)

// maxEditedPageWeight is the weight from which a changed page is split. Each parity chunk of an edit has the size
// of its largest page. The root has no such parity, and is split later, because that costs readers a round trip.
const maxEditedPageWeight = 96 << 10

// NewPosition returns the position of a clean, relative path.
func NewPosition(path string) Position {
	index := strings.LastIndexByte(path, '/')
	return Position{Directory: path[:max(index, 0)], Name: path[index+1:]}
}

// positionRange is half-open.
type positionRange struct{ start, end Position }

// Removals is a set of entries, each with everything below it.
type Removals struct{ ranges []positionRange } // Ascending and disjoint.

// NewRemovals takes clean, relative paths.
func NewRemovals(paths []string) (removals Removals) {
	var ranges []positionRange
	for _, path := range paths { // No name has a NUL, so appending one gives the next position.
		ranges = append(ranges,
			positionRange{start: NewPosition(path), end: NewPosition(path + "\x00")},
			positionRange{start: Position{Directory: path}, end: Position{Directory: path + "\x00"}})
	}
	slices.SortFunc(ranges, func(a, b positionRange) int { return a.start.Compare(b.start) })
	for _, next := range ranges {
		// Ranges that overlap are nested.
		if count := len(removals.ranges); count == 0 || removals.ranges[count-1].end.Compare(next.start) <= 0 {
			removals.ranges = append(removals.ranges, next)
		}
	}
	return removals
}

// findRange returns the first range that ends after position.
func (r Removals) findRange(position Position) (_ positionRange, isFound bool) {
	index := sort.Search(len(r.ranges), func(index int) bool { return r.ranges[index].end.Compare(position) > 0 })
	if index == len(r.ranges) {
		return positionRange{}, false
	}
	return r.ranges[index], true
}

// Contains reports whether the entry at position is removed.
func (r Removals) Contains(position Position) bool {
	next, isFound := r.findRange(position)
	return isFound && next.start.Compare(position) <= 0
}

// compareWithPage reports whether any and whether all positions from first up to limit, which may be nil, are removed.
func (r Removals) compareWithPage(first Position, limit *Position) (hasAny, hasAll bool) {
	next, isFound := r.findRange(first)
	if !isFound || limit == nil {
		return isFound, false
	}
	return next.start.Compare(*limit) < 0, next.start.Compare(first) <= 0 && next.end.Compare(*limit) >= 0
}

// Changes counts entries, directories included.
type Changes struct {
	AddedCount    int64 `json:"added_count"`
	ReplacedCount int64 `json:"replaced_count"`
	RemovedCount  int64 `json:"removed_count"`
}

// Edit returns the root of a tree without removals, and with entries, which are ascending and replace those at their
// positions. The caller ensures that every parent is a directory. Edit loads and saves only the pages that change,
// and passes the root to save last, unless that is unchanged.
func (t Tree) Edit(removals Removals, entries []Entry, save SaveFunc) (root Page, _ Changes, err error) {
	e := &treeEditor{Tree: t, removals: removals, save: save}
	first, _ := t.Root.GetPositionRange()
	pages, err := e.editManifest(t.Root, Page{First: first, Link: t.RootLink, Totals: t.Root.Totals}, entries, nil, 1)
	for err == nil && len(pages) > 1 {
		pages, err = e.saveIndexes(pages, pageSplitter.maxWeight)
	}
	rootManifest := &Manifest{Type: TypeDirectory}
	if err == nil && len(pages) == 1 {
		root = pages[0]
		if e.hasSavedPage || root.Link == t.RootLink {
			return root, e.changes, nil
		}
		rootManifest, err = t.LoadPage(root, nil) // One old page is all that remains.
	}
	if err == nil {
		root.Link, err = save.saveManifest(new(*rootManifest)) // Encode sets fields.
	}
	return root, e.changes, err
}

type treeEditor struct {
	Tree
	removals     Removals
	save         SaveFunc
	changes      Changes
	hasSavedPage bool
}

// editManifest returns the pages that replace page, whose manifest is m.
func (e *treeEditor) editManifest(m *Manifest, page Page, entries []Entry, limit *Position, depth int) ([]Page, error) {
	maxWeight := maxEditedPageWeight
	if depth == 1 {
		maxWeight = pageSplitter.maxWeight
	}
	if m.Type == TypeDirectory {
		merged := e.mergeEntries(m.Entries, entries)
		if slices.Equal(merged, m.Entries) {
			return []Page{page}, nil
		}
		return e.saveLeaves(merged, maxWeight)
	}
	if depth == MaxDepth {
		return nil, errTreeTooDeep
	}
	var children []Page
	for index, child := range m.Pages {
		childLimit, count := m.getLimit(index, limit), len(entries)
		if childLimit != nil {
			count = countEntriesBefore(entries, *childLimit)
		}
		edited, err := e.editPage(child, entries[:count], childLimit, depth+1)
		if err != nil {
			return nil, err
		}
		children = append(children, edited...)
		entries = entries[count:]
	}
	if slices.Equal(children, m.Pages) {
		return []Page{page}, nil
	}
	return e.saveIndexes(children, maxWeight)
}

func (e *treeEditor) editPage(page Page, entries []Entry, limit *Position, depth int) ([]Page, error) {
	switch hasAnyRemoved, hasAllRemoved := e.removals.compareWithPage(page.First, limit); {
	case len(entries) > 0:
	case !hasAnyRemoved:
		return []Page{page}, nil
	case hasAllRemoved:
		e.changes.RemovedCount += page.Totals.EntryCount
		return nil, nil
	}
	m, err := e.LoadPage(page, limit)
	if err != nil {
		return nil, err
	}
	return e.editManifest(m, page, entries, limit, depth)
}

func (e *treeEditor) mergeEntries(stored, added []Entry) []Entry {
	merged := make([]Entry, 0, len(stored)+len(added))
	e.changes.AddedCount += int64(len(added))
	for _, entry := range stored {
		for len(added) > 0 && added[0].Compare(entry.Position) < 0 {
			merged = append(merged, added[0])
			added = added[1:]
		}
		switch {
		case len(added) > 0 && added[0].Position == entry.Position:
			e.changes.AddedCount--
			if added[0] != entry {
				e.changes.ReplacedCount++
			}
		case e.removals.Contains(entry.Position):
			e.changes.RemovedCount++
		default:
			merged = append(merged, entry)
		}
	}
	return append(merged, added...)
}

func (e *treeEditor) saveLeaves(entries []Entry, maxWeight int) ([]Page, error) {
	weights := make([]int, len(entries))
	var lastLink Link
	for index, entry := range entries {
		weights[index] = weighEntry(entry, entries[:index], &lastLink)
	}
	return e.savePages(weights, maxWeight, func(start, end int) *Manifest { return &Manifest{Type: TypeDirectory, Entries: entries[start:end]} })
}

// saveIndexes returns a single page as it is.
func (e *treeEditor) saveIndexes(pages []Page, maxWeight int) ([]Page, error) {
	if len(pages) == 1 {
		return pages, nil
	}
	weights := make([]int, len(pages))
	for index, page := range pages {
		weights[index] = weighPage(page.First)
	}
	return e.savePages(weights, maxWeight, func(start, end int) *Manifest { return &Manifest{Type: TypeIndex, Pages: pages[start:end]} })
}

// savePages saves elements with the given weights as one manifest if they fit in maxWeight, and otherwise as
// manifests of equal weight. One of those exceeds maxEditedPageWeight by at most an element.
func (e *treeEditor) savePages(weights []int, maxWeight int, createManifest func(start, end int) *Manifest) (pages []Page, _ error) {
	pageWeight := 0
	for _, weight := range weights {
		pageWeight += weight
	}
	if pageWeight > maxWeight {
		pageWeight = pageWeight/(pageWeight/maxEditedPageWeight+1) + 1
	}
	start, pendingWeight := 0, 0
	for index, weight := range weights {
		pendingWeight += weight
		if pendingWeight < pageWeight && index+1 < len(weights) {
			continue
		}
		m := createManifest(start, index+1)
		link, err := e.save.saveManifest(m)
		if err != nil {
			return nil, err
		}
		first, _ := m.GetPositionRange()
		pages = append(pages, Page{First: first, Link: link, Totals: m.Totals})
		e.hasSavedPage = true
		start = index + 1
		pendingWeight -= pageWeight
	}
	return pages, nil
}
