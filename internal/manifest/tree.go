package manifest

import (
	"fmt"
	"sort"
)

// Tree is a stored directory tree, whose pages are loaded on demand.
type Tree struct {
	Root     *Manifest
	RootLink Link
	// LoadPage fails unless the manifest agrees with page, and its positions are less than limit, which may be nil.
	LoadPage func(page Page, limit *Position) (*Manifest, error)
}

var errTreeTooDeep = fmt.Errorf("%w: more than %d nested manifests", ErrInvalid, MaxDepth)

// getLimit returns the position before which the page of m at index ends. limit is that of m.
func (m *Manifest) getLimit(index int, limit *Position) *Position {
	if index+1 < len(m.Pages) {
		return &m.Pages[index+1].First
	}
	return limit
}

// findLeaf returns the entries of the directory manifest that can have position, from there on, and that manifest's limit.
func (t Tree) findLeaf(position Position) (entries []Entry, limit *Position, err error) {
	m := t.Root
	for depth := 1; m.Type == TypeIndex; depth++ {
		if depth == MaxDepth {
			return nil, nil, errTreeTooDeep
		}
		index := sort.Search(len(m.Pages), func(index int) bool { return m.Pages[index].First.Compare(position) > 0 }) - 1
		if index < 0 {
			return nil, &m.Pages[0].First, nil
		}
		limit = m.getLimit(index, limit)
		if m, err = t.LoadPage(m.Pages[index], limit); err != nil {
			return nil, nil, err
		}
	}
	return m.Entries[countEntriesBefore(m.Entries, position):], limit, nil
}

func countEntriesBefore(entries []Entry, position Position) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Compare(position) >= 0 })
}

// FindEntry returns the entry at position. It follows no symbolic link.
func (t Tree) FindEntry(position Position) (entry Entry, isFound bool, err error) {
	entries, _, err := t.findLeaf(position)
	if err != nil || len(entries) == 0 || entries[0].Position != position {
		return Entry{}, false, err
	}
	return entries[0], true, nil
}

// FindNextPosition returns the first position of an entry that is not before start, or the zero value.
func (t Tree) FindNextPosition(start Position) (Position, error) {
	switch entries, limit, err := t.findLeaf(start); {
	case len(entries) > 0:
		return entries[0].Position, nil
	case limit != nil:
		return *limit, nil
	default:
		return Position{}, err
	}
}

// GetEntry returns the entry with the given index, which is less than the tree's entry count.
func (t Tree) GetEntry(entryIndex int64) (_ Entry, err error) {
	m := t.Root
	var limit *Position
	for depth := 1; m.Type == TypeIndex; depth++ {
		if depth == MaxDepth {
			return Entry{}, errTreeTooDeep
		}
		index := 0
		for ; entryIndex >= m.Pages[index].Totals.EntryCount; index++ {
			entryIndex -= m.Pages[index].Totals.EntryCount
		}
		limit = m.getLimit(index, limit)
		if m, err = t.LoadPage(m.Pages[index], limit); err != nil {
			return Entry{}, err
		}
	}
	return m.Entries[entryIndex], nil
}
