package provider

import (
	"slices"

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

// FindHolders returns the nodes that have a receipt of key and have not withdrawn it.
func (x *Index) FindHolders(key chunk.Key) []identity.PublicKey {
	s := x.findShard(key)
	index, isFound := searchEntries(s.entries, key)
	if !isFound {
		return nil
	}
	holders := make([]identity.PublicKey, 0, s.entries[index].holderCount)
	for _, keyIndex := range s.listHolderIndexes(&s.entries[index]) {
		holders = append(holders, s.publicKeys[keyIndex])
	}
	return holders
}

// Scan visits the keys in region, in ascending order, until visit returns false. An error means that
// a file of the table is unreadable, so keys may have been left out.
func (x *Index) Scan(region keyspace.Set, visit func(*IndexEntry) bool) error {
	var summary IndexEntry
	for _, r := range region {
		first := chunk.Key(r.GetFirstKey())
		for _, s := range x.shards[x.searchShards(first):] {
			if keyspace.GetPosition(s.first) > r.Last {
				break
			}
			index, _ := searchEntries(s.entries, first)
			for ; index < len(s.entries) && keyspace.GetPosition(s.entries[index].key) <= r.Last; index++ {
				s.describeEntry(&s.entries[index], &summary)
				if !visit(&summary) {
					return x.err
				}
			}
		}
	}
	return x.err
}
