package provider

import (
	"iter"
	"slices"
	"sort"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// Index is an immutable snapshot of the keys of a table and their holders. It does no I/O.
type Index struct {
	// shards are in ascending order, and the first one starts at the zero key.
	shards []*shard
	// err is the reason why a file could not be read.
	err error
}

// IndexEntry is the summary of one key's records.
type IndexEntry struct {
	Key chunk.Key
	// Holders have a receipt that they have not withdrawn. The slice is reused for the next entry.
	Holders         []HolderTag
	WithdrawalCount int
	// Size is what most holders have signed for.
	Size int
	// Publisher is the zero key if the table has no authorization of Key.
	Publisher identity.PublicKey
	frameSize int
}

func (x *Index) searchShards(key chunk.Key) int {
	index, isFound := slices.BinarySearchFunc(x.shards, key, func(s *shard, key chunk.Key) int { return compareKeys(s.first, key) })
	if isFound {
		return index
	}
	return index - 1
}

func (x *Index) findShard(key chunk.Key) *shard { return x.shards[x.searchShards(key)] }

// findHolderIndexes returns indexes into the publicKeys of s.
func (x *Index) findHolderIndexes(key chunk.Key) (s *shard, indexes []uint16) {
	s = x.findShard(key)
	if index, isFound := searchEntries(s.entries, key); isFound {
		return s, s.listHolderIndexes(&s.entries[index])
	}
	return s, nil
}

// FindHolders returns the nodes that have a receipt of key and have not withdrawn it.
func (x *Index) FindHolders(key chunk.Key) []identity.PublicKey {
	s, indexes := x.findHolderIndexes(key)
	holders := slices.Grow([]identity.PublicKey(nil), len(indexes))
	for _, index := range indexes {
		holders = append(holders, s.publicKeys[index])
	}
	return holders
}

// AppendHolderTags appends the tags of FindHolders(key) to tags.
func (x *Index) AppendHolderTags(tags []HolderTag, key chunk.Key) []HolderTag {
	s, indexes := x.findHolderIndexes(key)
	for _, index := range indexes {
		tags = append(tags, GetHolderTag(s.publicKeys[index]))
	}
	return tags
}

// ListHolders returns every node that has a receipt of some key. It looks at no key.
func (x *Index) ListHolders() (holders []identity.PublicKey) {
	isListed := make(map[identity.PublicKey]bool)
	for _, s := range x.shards {
		for index, isHolder := range s.isHolder {
			if holder := s.publicKeys[index]; isHolder && !isListed[holder] {
				isListed[holder] = true
				holders = append(holders, holder)
			}
		}
	}
	return holders
}

// Scan visits the keys in region, in ascending order, until visit returns false. An error means that
// a file of the table is unreadable, so keys may have been left out.
func (x *Index) Scan(region keyspace.Set, visit func(*IndexEntry) bool) error {
	var summary IndexEntry
	for s, entries := range x.iterateShards(region) {
		for index := range entries {
			s.describeEntry(&entries[index], &summary)
			if !visit(&summary) {
				return x.err
			}
		}
	}
	return x.err
}

// ScanHeldBy is Scan for the keys that have a receipt of a holder for which isSelected is true. It skips the others
// at a tenth of the cost, and whole files that have none.
func (x *Index) ScanHeldBy(region keyspace.Set, isSelected func(HolderTag) bool, visit func(*IndexEntry) bool) error {
	var summary IndexEntry
	var selection []bool
	for s, entries := range x.iterateShards(region) {
		selection = selection[:0]
		for index, isHolder := range s.isHolder {
			selection = append(selection, isHolder && isSelected(GetHolderTag(s.publicKeys[index])))
		}
		if !slices.Contains(selection, true) {
			continue
		}
		for index := range entries {
			if !slices.ContainsFunc(s.listHolderIndexes(&entries[index]), func(keyIndex uint16) bool { return selection[keyIndex] }) {
				continue
			}
			s.describeEntry(&entries[index], &summary)
			if !visit(&summary) {
				return x.err
			}
		}
	}
	return x.err
}

// iterateShards yields, for each range of region, the shards that have entries in it, with those entries.
func (x *Index) iterateShards(region keyspace.Set) iter.Seq2[*shard, []entry] {
	return func(yield func(*shard, []entry) bool) {
		for _, r := range region {
			first := chunk.Key(r.GetFirstKey())
			for _, s := range x.shards[x.searchShards(first):] {
				if keyspace.GetPosition(s.first) > r.Last {
					break
				}
				start, _ := searchEntries(s.entries, first)
				entries := s.entries[start:]
				count := sort.Search(len(entries), func(index int) bool { return keyspace.GetPosition(entries[index].key) > r.Last })
				if count > 0 && !yield(s, entries[:count]) {
					return
				}
			}
		}
	}
}

// DrawWindow returns region if that has at most keyCount keys, and otherwise a random part of it with about that many.
// Every position of region is in some window. drawIndex returns a random number below its argument.
func (x *Index) DrawWindow(region keyspace.Set, keyCount int, drawIndex func(int) int) keyspace.Set {
	var firsts []uint64 // Of pieces of region that have at most one shard's keys.
	totalCount := 0
	for _, entries := range x.iterateShards(region) {
		firsts = append(firsts, keyspace.GetPosition(entries[0].key))
		totalCount += len(entries)
	}
	if totalCount <= keyCount || len(firsts) < 2 {
		return region
	}
	pieceCount := max(int(int64(len(firsts))*int64(keyCount)/int64(totalCount)), 1)
	start := drawIndex(len(firsts))
	first, end := firsts[start], firsts[(start+pieceCount)%len(firsts)]
	if first < end {
		return region.Intersect(keyspace.Set{{First: first, Last: end}})
	}
	return region.Subtract(keyspace.Set{{First: end, Last: first}}).Union(keyspace.Set{{First: first, Last: first}})
}
