package takedown

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"slices"
)

// getPrefix returns the first 8 bytes of h, which name a chunk in a lookup and add up to digests.
func (h Hash) getPrefix() uint64 { return binary.BigEndian.Uint64(h[:]) }

// indexEntry says that the statement with the given number names a chunk's range, a subject or a canceled ID.
type indexEntry struct {
	Range
	number uint32
}

// hashIndex is a multimap from Range.Chunk to entries. It takes about 30 bytes an entry, which is less than
// half of what a map of slices takes.
type hashIndex struct {
	// The seed keeps a moderator from putting different hashes into one bucket.
	seed    maphash.Seed
	buckets map[uint16][]indexEntry
}

func newHashIndex() hashIndex {
	return hashIndex{seed: maphash.MakeSeed(), buckets: make(map[uint16][]indexEntry)}
}

func (x hashIndex) getBucketNumber(prefix uint64) uint16 {
	return uint16(maphash.Comparable(x.seed, prefix))
}

func (x hashIndex) addEntry(entry indexEntry) {
	bucketNumber := x.getBucketNumber(entry.Chunk.getPrefix())
	bucket := x.buckets[bucketNumber]
	if len(bucket) == cap(bucket) { // append would double it.
		bucket = append(make([]indexEntry, 0, len(bucket)+len(bucket)/8+4), bucket...)
	}
	x.buckets[bucketNumber] = append(bucket, entry)
}

// findEntries yields the entries whose hash begins with prefix.
func (x hashIndex) findEntries(prefix uint64) iter.Seq[indexEntry] {
	return func(yield func(indexEntry) bool) {
		bucket := x.buckets[x.getBucketNumber(prefix)]
		for index := range bucket {
			if bucket[index].Chunk.getPrefix() == prefix && !yield(bucket[index]) {
				return
			}
		}
	}
}

// findNumbers returns the numbers of the statements that name hash.
func (x hashIndex) findNumbers(hash Hash) (numbers []uint32) {
	for entry := range x.findEntries(hash.getPrefix()) {
		if entry.Chunk == hash {
			numbers = append(numbers, entry.number)
		}
	}
	return numbers
}

func (x hashIndex) removeEntries(isRemoved func(number uint32) bool) {
	for bucketNumber, bucket := range x.buckets {
		x.buckets[bucketNumber] = slices.Clone(slices.DeleteFunc(bucket, func(entry indexEntry) bool { return isRemoved(entry.number) }))
	}
}

// idBucket has the statements whose IDs share their first maxDepth hexadecimal digits.
type idBucket struct {
	entries []idEntry
	digest  uint64
}

type idEntry struct {
	// tag is the last 4 bytes of the ID, so that a search reads no other statement's record.
	tag, number uint32
}

func (h Hash) getTag() uint32 { return binary.BigEndian.Uint32(h[12:]) }

func (h Hash) getIDBucketNumber() uint16 { return binary.BigEndian.Uint16(h[:]) >> (16 - 4*maxDepth) }
