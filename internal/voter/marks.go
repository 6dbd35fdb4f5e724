package voter

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	bucketCount = 256
	// A bucket with more than maxUnsplitMarkCount marks is stored, and compared, as partCount parts.
	// That keeps insertions and messages as small at a billion keys as at 60 million.
	maxUnsplitMarkCount = 1 << 14
	partCount           = 16
	partShift           = 28
	// maxSavedMarkCount bounds the marks that uploaders add to a part, which allows a network
	// 2 billion keys. Full voters can have different marks, so copies have a higher bound.
	maxSavedMarkCount  = 1 << 15
	maxCopiedMarkCount = 1 << 17
	// pageMarkCount is the number of marks after which a message takes no further bucket or part.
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
	// isSplit means that some bucket is.
	isSplit bool
}

// bucket has no part while it is empty, then one, and after its split partCount.
type bucket []part

type part struct {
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

func sumHashes(index uint8, suffixes wire.MarkSuffixes) (digest uint64) {
	for _, suffix := range suffixes {
		digest += hashMark(index, suffix)
	}
	return digest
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

// mergeSuffixes reuses suffixes, which has none of added.
func mergeSuffixes(suffixes, added wire.MarkSuffixes) wire.MarkSuffixes {
	// Merge in place, from the end. The suffixes before unmovedCount have their old indexes.
	unmovedCount := len(suffixes)
	suffixes = append(suffixes, added...)
	for smallerCount, suffix := range slices.Backward(added) {
		index, _ := slices.BinarySearch(suffixes[:unmovedCount], suffix)
		copy(suffixes[index+smallerCount+1:], suffixes[index:unmovedCount])
		suffixes[index+smallerCount] = suffix
		unmovedCount = index
	}
	return suffixes
}

// selectPart returns the subslice of suffixes that belongs to a part of a split bucket.
func selectPart(suffixes wire.MarkSuffixes, partIndex int) wire.MarkSuffixes {
	findStart := func(partIndex int) int {
		return sort.Search(len(suffixes), func(index int) bool { return int(suffixes[index]>>partShift) >= partIndex })
	}
	return suffixes[findStart(partIndex):findStart(partIndex+1)]
}

// split returns an unsplit bucket as partCount parts.
func (b bucket) split(index uint8) bucket {
	suffixes, parts := b[0].suffixes.unpack(), make(bucket, partCount)
	for partIndex := range parts {
		selected := selectPart(suffixes, partIndex)
		parts[partIndex] = part{suffixes: packSuffixes(selected), digest: sumHashes(index, selected)}
	}
	return parts
}

func (m *markSet) contains(p position) bool {
	mark := p.getMark()
	b := m.buckets[mark.Index]
	return len(b) > 0 && b[int(mark.Suffixes[0]>>partShift)%len(b)].suffixes.contains(mark.Suffixes[0])
}

// add returns the marks that were new. It adds none if a part would exceed maxCount.
// Its cost is that of the whole parts.
func (m *markSet) add(marks wire.MarkBucket, maxCount int) (added wire.MarkBucket, ok bool) {
	b := slices.Clone(m.buckets[marks.Index])
	if len(b) == 0 {
		b = bucket{{}}
	}
	if len(b) == 1 && max(b[0].suffixes.count, len(marks.Suffixes)) > maxUnsplitMarkCount {
		b = b.split(marks.Index)
	}
	added.Index = marks.Index
	var addedDigest uint64
	for partIndex := range b {
		offered, changed := marks.Suffixes, &b[partIndex]
		if len(b) > 1 {
			offered = selectPart(offered, partIndex)
		}
		if len(offered) == 0 {
			continue
		}
		suffixes := changed.suffixes.unpack()
		if offered = subtractSuffixes(offered, suffixes); len(offered) == 0 {
			continue
		}
		if len(suffixes)+len(offered) > maxCount {
			return wire.MarkBucket{}, false
		}
		digest := sumHashes(marks.Index, offered)
		*changed = part{suffixes: packSuffixes(mergeSuffixes(suffixes, offered)), digest: changed.digest + digest}
		addedDigest += digest
		added.Suffixes = append(added.Suffixes, offered...)
	}
	if len(added.Suffixes) == 0 {
		return added, true
	}
	if m.buckets == nil {
		m.buckets = make(map[uint8]bucket)
	}
	m.buckets[marks.Index] = b
	m.count += len(added.Suffixes)
	m.digest += addedDigest
	m.isSplit = m.isSplit || len(b) > 1
	return added, true
}

// markRanges is a division of a markSet, in which two sets are compared: into buckets, or into parts.
type markRanges struct {
	set     *markSet
	byParts bool
	// splitParts is the bucket at splitIndex, which is not stored as parts.
	splitParts bucket
	splitIndex uint8
}

func (r *markRanges) getCount() int {
	if r.byParts {
		return bucketCount * partCount
	}
	return bucketCount
}

// getRange returns the parts of the range at index, modulo getCount, and an empty wire.MarkBucket that identifies it.
func (r *markRanges) getRange(index int) (id wire.MarkBucket, parts bucket) {
	if !r.byParts {
		return wire.MarkBucket{Index: uint8(index)}, r.set.buckets[uint8(index)]
	}
	id = wire.MarkBucket{Index: uint8(index / partCount), Part: uint8(index % partCount)}
	parts = r.set.buckets[id.Index]
	if len(parts) == 0 {
		return id, nil
	}
	if len(parts) == 1 {
		if r.splitParts == nil || r.splitIndex != id.Index {
			r.splitParts, r.splitIndex = parts.split(id.Index), id.Index
		}
		parts = r.splitParts
	}
	return id, parts[id.Part:][:1]
}

func (b bucket) summarize() (digest uint64, count int) {
	for _, p := range b {
		digest += p.digest
		count += p.suffixes.count
	}
	return digest, count
}

func (b bucket) unpack() (suffixes wire.MarkSuffixes) {
	for _, p := range b {
		suffixes = slices.AppendSeq(slices.Grow(suffixes, p.suffixes.count), p.suffixes.visitAll)
	}
	return suffixes
}

// listDigests returns the digests of count ranges from firstIndex on.
func (r *markRanges) listDigests(firstIndex, count int) []uint64 {
	digests := make([]uint64, count)
	for offset := range digests {
		_, parts := r.getRange(firstIndex + offset)
		digests[offset], _ = parts.summarize()
	}
	return digests
}

// compareDigests returns one page of the ranges that differ from the result of another set's listDigests,
// and the number of digests that the page covers. It returns false if a bucket is too large for a message.
func (r *markRanges) compareDigests(firstIndex int, digests []uint64) (page []wire.MarkBucket, comparedCount uint16, ok bool) {
	for markCount := 0; int(comparedCount) < min(len(digests), bucketCount) && markCount < pageMarkCount; comparedCount++ {
		marks, parts := r.getRange(firstIndex + int(comparedCount))
		if digest, count := parts.summarize(); digest != digests[comparedCount] {
			if count > maxCopiedMarkCount {
				return nil, 0, false
			}
			marks.Suffixes = parts.unpack()
			page = append(page, marks)
			markCount += count
		}
	}
	return page, comparedCount, true
}

// subtractRange returns the marks that remote, an element of another set's page, lacks.
func (r *markRanges) subtractRange(remote wire.MarkBucket) wire.MarkSuffixes {
	index := int(remote.Index)
	if r.byParts {
		index = index*partCount + int(remote.Part%partCount)
	}
	_, parts := r.getRange(index)
	return subtractSuffixes(parts.unpack(), remote.Suffixes)
}

// answerComparison sets the fields of answer that describe the marks, or returns false.
func (m *markSet) answerComparison(request wire.ShardRequest, answer *wire.ShardAnswer) (ok bool) {
	answer.MarkDigest, answer.HasSplitBuckets = m.digest, m.isSplit
	ranges, firstIndex, digests := markRanges{set: m}, int(request.FirstBucket), request.BucketDigests
	if len(request.PartDigests) > 0 {
		ranges.byParts, firstIndex, digests = true, int(request.FirstPart), request.PartDigests
	}
	answer.Buckets, answer.ComparedCount, ok = ranges.compareDigests(firstIndex, digests)
	return ok
}
