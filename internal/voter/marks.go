package voter

import (
	"encoding/binary"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	bucketCount = 256
	// maxSavedMarkCount bounds the marks that uploaders add to a bucket, which allows a network
	// 268 million keys. Full voters can have different marks, so copies have a higher bound.
	maxSavedMarkCount  = 1 << 16
	maxCopiedMarkCount = 2 * maxSavedMarkCount
	// pageMarkCount is the number of marks after which a message takes no further bucket.
	pageMarkCount = 1 << 14
)

// position is the first 8 bytes of a key. Its first 44 bits are the key's mark: 4 select the shard,
// 8 the bucket, and 32 are stored. An absent key that has the mark of a saved one times out.
type position uint64

func getPosition(key chunk.Key) position { return position(binary.BigEndian.Uint64(key[:])) }

func (p position) getShardIndex() uint8 { return uint8(p >> 60) }

func (p position) getMark() wire.MarkBucket {
	return wire.MarkBucket{Index: uint8(p >> 52), Suffixes: wire.MarkSuffixes{uint32(p >> 20)}}
}

// groupMarks returns the marks of positions, by shard.
func groupMarks(positions []position) (byShard [ShardCount][]wire.MarkBucket) {
	for _, p := range slices.Sorted(slices.Values(positions)) {
		buckets, mark := byShard[p.getShardIndex()], p.getMark()
		if len(buckets) == 0 || buckets[len(buckets)-1].Index != mark.Index {
			byShard[p.getShardIndex()] = append(buckets, mark)
		} else if last := &buckets[len(buckets)-1]; last.Suffixes[len(last.Suffixes)-1] != mark.Suffixes[0] {
			last.Suffixes = append(last.Suffixes, mark.Suffixes[0])
		}
	}
	return byShard
}

// markSet has the marks of one shard. The zero value is empty.
type markSet struct {
	buckets map[uint8]bucket
	digest  uint64
	count   int
}

type bucket struct {
	suffixes packedSuffixes
	// digest is the sum of the hashes of the marks.
	digest uint64
}

// hashMark is the output function of SplitMix64.
func hashMark(index uint8, suffix uint32) uint64 {
	hash := (uint64(index)<<32 | uint64(suffix)) + 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// subtractSuffixes returns a new slice of the suffixes that are not in excluded.
func subtractSuffixes(suffixes, excluded wire.MarkSuffixes) (difference wire.MarkSuffixes) {
	for _, suffix := range suffixes {
		if _, isExcluded := slices.BinarySearch(excluded, suffix); !isExcluded {
			difference = append(difference, suffix)
		}
	}
	return difference
}

func (m *markSet) contains(p position) bool {
	mark := p.getMark()
	return m.buckets[mark.Index].suffixes.contains(mark.Suffixes[0])
}

// add returns the marks that were new. It adds none if their bucket would exceed maxCount.
// Its cost is that of the whole bucket.
func (m *markSet) add(marks wire.MarkBucket, maxCount int) (added wire.MarkBucket, ok bool) {
	b := m.buckets[marks.Index]
	suffixes := b.suffixes.unpack()
	added = wire.MarkBucket{Index: marks.Index, Suffixes: subtractSuffixes(marks.Suffixes, suffixes)}
	if len(added.Suffixes) == 0 {
		return added, true
	}
	if len(suffixes)+len(added.Suffixes) > maxCount {
		return wire.MarkBucket{}, false
	}
	// Merge in place, from the end. The suffixes before unmovedCount have their old indexes.
	unmovedCount := len(suffixes)
	suffixes = append(suffixes, added.Suffixes...)
	for smallerCount, suffix := range slices.Backward(added.Suffixes) {
		index, _ := slices.BinarySearch(suffixes[:unmovedCount], suffix)
		copy(suffixes[index+smallerCount+1:], suffixes[index:unmovedCount])
		suffixes[index+smallerCount] = suffix
		unmovedCount = index
		hash := hashMark(marks.Index, suffix)
		b.digest += hash
		m.digest += hash
	}
	b.suffixes = packSuffixes(suffixes)
	m.count += len(added.Suffixes)
	if m.buckets == nil {
		m.buckets = make(map[uint8]bucket)
	}
	m.buckets[marks.Index] = b
	return added, true
}

// listDigests returns the digests of count buckets from firstIndex on, modulo bucketCount.
func (m *markSet) listDigests(firstIndex uint8, count int) []uint64 {
	digests := make([]uint64, count)
	for offset := range digests {
		digests[offset] = m.buckets[firstIndex+uint8(offset)].digest
	}
	return digests
}

// compareDigests returns one page of the buckets that differ from the result of another set's
// listDigests, and the number of digests that the page covers.
func (m *markSet) compareDigests(firstIndex uint8, digests []uint64) (page []wire.MarkBucket, comparedCount uint16) {
	for markCount := 0; int(comparedCount) < min(len(digests), bucketCount) && markCount < pageMarkCount; comparedCount++ {
		index := firstIndex + uint8(comparedCount)
		if b := m.buckets[index]; b.digest != digests[comparedCount] {
			page = append(page, wire.MarkBucket{Index: index, Suffixes: b.suffixes.unpack()})
			markCount += b.suffixes.count
		}
	}
	return page, comparedCount
}
