package manifest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// pageStore keeps manifests in memory, and checks them as readers do.
type pageStore struct {
	t         *testing.T
	manifests map[CID]*Manifest
	lastSaved CID
}

func (s *pageStore) save(cid CID, data []byte, _ []Link) (err error) {
	s.lastSaved = cid
	s.manifests[cid], err = Decode(data)
	return err
}

func (s *pageStore) loadPage(page Page, limit *Position) (*Manifest, error) {
	m := s.manifests[page.Link.CID]
	if first, last := m.GetPositionRange(); first != page.First || m.Totals != page.Totals || limit != nil && last.Compare(*limit) >= 0 {
		s.t.Fatalf("page %s contradicts its index", page.Link.CID)
	}
	return m, nil
}

func (s *pageStore) listEntries(m *Manifest, limit *Position) []Entry {
	entries := slices.Clone(m.Entries)
	for index, page := range m.Pages {
		child, _ := s.loadPage(page, m.getLimit(index, limit))
		entries = append(entries, s.listEntries(child, m.getLimit(index, limit))...)
	}
	return entries
}

func sortEntries(byPath map[string]Entry) []Entry {
	return slices.SortedFunc(maps.Values(byPath), func(a, b Entry) int { return a.Compare(b.Position) })
}

// Long paths give three levels with few entries.
func TestEditMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	createPath := func(depth int) (path string) {
		for range depth {
			path += fmt.Sprintf("/%d%s", random.IntN(12), strings.Repeat([]string{"-", "x"}[random.IntN(2)], 1000))
		}
		return path[1:]
	}
	store := &pageStore{t: t, manifests: make(map[CID]*Manifest)}
	tree, model := Tree{Root: &Manifest{Type: TypeDirectory}, LoadPage: store.loadPage}, make(map[string]Entry)
	maxDepth := 0
	for step := range 40 {
		addedCount, removedCount := random.IntN(20), random.IntN(4)
		switch {
		case step == 1:
			addedCount = 2500
		case step >= 30:
			addedCount, removedCount = 0, 20
		}
		var removedPaths []string
		for range removedCount {
			removedPaths = append(removedPaths, createPath(1+random.IntN(1+max(30-step, 0)%3)))
		}
		added, expected := make(map[string]Entry), Changes{}
		for range addedCount {
			path := createPath(1 + min(random.IntN(9), 2))
			added[path] = Entry{Position: NewPosition(path), Type: EntrySymlink, Target: fmt.Sprint(random.IntN(2), strings.Repeat("t", 4000))}
		}
		for path := range model {
			isRemoved := slices.ContainsFunc(removedPaths, func(removed string) bool {
				return path == removed || strings.HasPrefix(path, removed) && path[len(removed)] == '/'
			})
			if _, isAdded := added[path]; isRemoved && !isAdded {
				delete(model, path)
				expected.RemovedCount++
			}
		}
		for path, entry := range added {
			if stored, isStored := model[path]; !isStored {
				expected.AddedCount++
			} else if stored != entry {
				expected.ReplacedCount++
			}
			model[path] = entry
		}
		root, changes, err := tree.Edit(NewRemovals(removedPaths), sortEntries(added), store.save)
		if err != nil || changes != expected || root.Link != tree.RootLink && root.Link.CID != store.lastSaved {
			t.Fatalf("step %d: %+v, %v; expected %+v, and the root to be saved last", step, changes, err, expected)
		}
		if root.Link != tree.RootLink {
			tree.Root, tree.RootLink = store.manifests[root.Link.CID], root.Link
		}
		entries := sortEntries(model)
		if !slices.Equal(store.listEntries(tree.Root, nil), entries) {
			t.Fatalf("step %d: the tree differs from the %d expected entries", step, len(entries))
		}
		if repeated, _, err := tree.Edit(NewRemovals(removedPaths), sortEntries(added), store.save); err != nil || repeated.Link != root.Link {
			t.Fatalf("step %d: a repetition changes the root, or fails with %v", step, err)
		}
		for index := 0; index < len(entries); index += 97 {
			byIndex, _ := tree.GetEntry(int64(index))
			if byPosition, _, _ := tree.FindEntry(entries[index].Position); byIndex != entries[index] || byPosition != byIndex {
				t.Fatalf("step %d: entry %d is not found", step, index)
			}
		}
		depth := 1
		for m := tree.Root; m.Type == TypeIndex; m = store.manifests[m.Pages[0].Link.CID] {
			depth++
		}
		maxDepth = max(maxDepth, depth)
	}
	if maxDepth < 3 || len(model) > 0 {
		t.Fatalf("the tree has reached depth %d and ends with %d entries; expected 3 and 0", maxDepth, len(model))
	}
}
