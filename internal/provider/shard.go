package provider

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// maxFileSize keeps the number of records in a file, and so every index within a shard, below 2^16.
const maxFileSize = 6 << 20

// entry is the 48 bytes that the table keeps in memory for a key, besides 2 for each holder.
type entry struct {
	key       chunk.Key
	offset    uint32
	size      uint32
	frameSize uint16
	// publisher indexes shard.publicKeys, and firstHolder shard.holders.
	publisher, firstHolder       uint16
	holderCount, withdrawalCount uint8
}

// shard is the index of one file, which has the keys from first up to the next shard's first.
// It is immutable once published; a successor may append to the arrays of holders and publicKeys.
type shard struct {
	first   chunk.Key
	entries []entry // In ascending order of key.
	// holders has indexes of publicKeys.
	holders    []uint16
	publicKeys []identity.PublicKey
	// isHolder says, for each of publicKeys, whether an entry has its receipt.
	isHolder []bool
	// fileSize is where the next frame goes. liveSize is the size of the frames of entries.
	fileSize, liveSize int
	// isSynced means that the file ends at fileSize, and that it and its name are durable.
	isSynced bool
	// failedAt is when the file became unreadable, or zero. entries may then be incomplete.
	failedAt time.Time
}

func compareKeys(a, b chunk.Key) int { return bytes.Compare(a[:], b[:]) }

func searchEntries(entries []entry, key chunk.Key) (index int, isFound bool) {
	return slices.BinarySearchFunc(entries, key, func(e entry, key chunk.Key) int { return compareKeys(e.key, key) })
}

func (s *shard) listHolderIndexes(e *entry) []uint16 {
	return s.holders[e.firstHolder:][:e.holderCount]
}

// describeEntry fills in summary, and reuses its Holders.
func (s *shard) describeEntry(e *entry, summary *IndexEntry) {
	*summary = IndexEntry{
		Key: e.key, Holders: summary.Holders[:0], WithdrawalCount: int(e.withdrawalCount), Size: int(e.size),
		Publisher: s.publicKeys[e.publisher], frameSize: int(e.frameSize),
	}
	for _, index := range s.listHolderIndexes(e) {
		summary.Holders = append(summary.Holders, GetHolderTag(s.publicKeys[index]))
	}
}

// shardBuilder indexes frames that follow the end of a shard's file.
type shardBuilder struct {
	shard
	added      []entry
	keyIndexes map[identity.PublicKey]uint16
}

func newShardBuilder(base shard) *shardBuilder {
	b := &shardBuilder{shard: base, keyIndexes: make(map[identity.PublicKey]uint16, len(base.publicKeys))}
	for index, key := range base.publicKeys {
		b.keyIndexes[key] = uint16(index)
	}
	return b
}

func (b *shardBuilder) internKey(key identity.PublicKey) uint16 {
	index, isKnown := b.keyIndexes[key]
	if !isKnown {
		index = uint16(len(b.publicKeys))
		b.keyIndexes[key] = index
		b.publicKeys = append(b.publicKeys, key)
	}
	return index
}

func (b *shardBuilder) addFrame(group storedGroup) {
	e := entry{
		key: group.Key, offset: uint32(b.fileSize), size: group.getMedianSize(), frameSize: uint16(group.getFrameSize()),
		publisher: b.internKey(group.Authorization.GetPublisher()), firstHolder: uint16(len(b.holders)),
	}
	for _, record := range group.Records {
		if record.IsWithdrawal {
			e.withdrawalCount++
		} else {
			e.holderCount++
			b.holders = append(b.holders, b.internKey(record.Signer))
		}
	}
	b.added = append(b.added, e)
	b.fileSize += int(e.frameSize)
}

func (b *shardBuilder) buildShard() *shard {
	// Compacting keeps the first entry of a key, which this order makes the latest.
	slices.SortFunc(b.added, func(x, y entry) int { return cmp.Or(compareKeys(x.key, y.key), cmp.Compare(y.offset, x.offset)) })
	added := slices.CompactFunc(b.added, func(x, y entry) bool { return x.key == y.key })
	remaining := b.entries
	merged := make([]entry, 0, len(remaining)+len(added))
	for _, e := range added {
		index, isReplaced := searchEntries(remaining, e.key)
		merged = append(merged, remaining[:index]...)
		if isReplaced {
			index++
		}
		remaining = remaining[index:]
		if e.holderCount+e.withdrawalCount > 0 {
			merged = append(merged, e)
		}
	}
	return b.replaceEntries(append(merged, remaining...))
}

// replaceEntries returns a copy of s that has the given entries.
func (s *shard) replaceEntries(entries []entry) *shard {
	result := *s
	result.entries = entries
	result.liveSize = 0
	result.isHolder = make([]bool, len(s.publicKeys))
	for index := range entries {
		result.liveSize += int(entries[index].frameSize)
		for _, keyIndex := range s.listHolderIndexes(&entries[index]) {
			result.isHolder[keyIndex] = true
		}
	}
	return &result
}

// parseShard indexes the content of a file. It skips damaged bytes, and the frames of keys for which
// isInRange is false, which an interrupted split leaves behind.
func parseShard(first chunk.Key, data []byte, isInRange func(chunk.Key) bool) (_ *shard, damagedBytes int) {
	b := newShardBuilder(shard{first: first})
	for b.fileSize < len(data) {
		group, isValid := decodeFrame(data[b.fileSize:])
		switch {
		case !isValid:
			b.fileSize++
			damagedBytes++
		case isInRange(group.Key):
			b.addFrame(group)
		default:
			b.fileSize += group.getFrameSize()
		}
	}
	b.holders = slices.Clone(b.holders) // Drops the spare capacity.
	return b.buildShard(), damagedBytes
}
