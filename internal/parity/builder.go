package parity

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// Parity costs at most one byte in budgetDivisor of the content.
	budgetDivisor = 4
	// memberOverhead bounds what a member adds to the metadata and the lists, apart from its hashes.
	memberOverhead = 1 << 10
	// MinFileSize is a size from which a file can afford a parity chunk. In a tree, such a file has
	// groups and lists of its own, and smaller ones share the tree's.
	MinFileSize = budgetDivisor*chunk.MaxSize + 256<<10

	// minEncodingBudget covers a parity chunk of any size, whatever members join the group later.
	minEncodingBudget = chunk.MaxSize + MaxMemberCount*memberOverhead

	groupsPerPage = 64
	// maxSeenKeys bounds the set that keeps a repeated chunk from joining a second group.
	maxSeenKeys = 1 << 16
)

// MinParityCount is the number of parity chunks that every group has, if the budget allows.
const MinParityCount = 2

// maxMemberCounts has the size of the largest group for each number of parity chunks. The steps get
// shorter, because a file with full groups has several, and needs all of them.
var maxMemberCounts = [MaxParityCount + 1]int64{0, 0, 28, 40, 48, 54, MaxMemberCount}

// countParity returns the number of parity chunks for memberCount members, if the budget allows.
func countParity(memberCount int64) int64 {
	lastCount, _ := slices.BinarySearch(maxMemberCounts[:], memberCount%MaxMemberCount)
	return memberCount/MaxMemberCount*MaxParityCount + int64(lastCount)
}

// EstimateSize returns an upper bound on the bytes that parity adds to a file of size bytes.
func EstimateSize(size int64) int64 {
	chunkCount := size/chunk.MaxSize + 1
	overhead, budget := chunkCount*getMemberCost(chunk.MaxSize), size/budgetDivisor
	if size < MinFileSize {
		return budget
	}
	// From MinFileSize on, every parity chunk has the full size.
	return min(min(countParity(chunkCount), budget/chunk.MaxSize)*chunk.MaxSize+overhead, budget)
}

func getMemberCost(size int) int64 { return int64(chunk.GetHashesSize(size) + memberOverhead) }

// Builder computes the parity of the chunks below one manifest, in 52 MiB. The same chunks in the
// same order give the same parity, so a repeated upload adds nothing.
type Builder struct {
	// Authorize signs a chunk's key for the publisher.
	Authorize func(chunk.Key) identity.Authorization
	// Save receives each parity chunk, metadata chunk and page. It owns data.
	Save func(data []byte) error
	// OnGroup, if set, receives each group that Add, CloseGroup or Finish closes.
	OnGroup func(Group)
	// OnUnderprotected, if set, receives each chunk of Add that ends with fewer than MinParityCount parity chunks.
	OnUnderprotected func(member Ref, parityCount int)
	// Margin, if set, is that of a tree which the chunks extend. Every chunk then joins a group, whatever its size.
	Margin int

	list       List
	seen       map[chunk.Key]bool
	totalBytes int64
	budget     int64

	// The open group.
	members []Ref
	hashes  []byte
	sums    *encoder
	// deferred has the first chunks, until they are worth the memory of sums and the budget covers a
	// parity chunk of any size.
	deferred []deferredChunk
}

type deferredChunk struct {
	key  chunk.Key
	data []byte
	// isCopy means that the builder owns data.
	isCopy bool
}

// AddProtectedFile lets the groups use the budget that a file with parity of its own leaves over.
func (b *Builder) AddProtectedFile(size int64) {
	b.totalBytes += size
	b.budget += size/budgetDivisor - EstimateSize(size)
}

// AddRepeatedBytes counts content whose chunks are members already.
func (b *Builder) AddRepeatedBytes(size int64) {
	b.totalBytes += size
	b.budget += size / budgetDivisor
}

// Add appends a chunk to the open group, unless it is repeated. It does not keep data.
func (b *Builder) Add(key chunk.Key, data []byte) error {
	if b.seen[key] || len(data) == 0 {
		b.AddRepeatedBytes(int64(len(data)))
		return nil
	}
	if b.seen == nil || len(b.seen) == maxSeenKeys {
		b.seen = make(map[chunk.Key]bool)
	}
	b.seen[key] = true
	b.totalBytes += int64(len(data))
	b.budget += int64(len(data))/budgetDivisor - getMemberCost(len(data))
	if b.sums == nil && (len(b.deferred) < MaxParityCount-1 || b.budget < minEncodingBudget) {
		b.deferred = append(b.deferred, deferredChunk{key: key, data: copyChunk(data), isCopy: true})
	} else {
		b.deferred = append(b.deferred, deferredChunk{key: key, data: data})
		b.encodeDeferred(chunk.MaxSize)
	}
	if len(b.members)+len(b.deferred) < MaxMemberCount {
		return nil
	}
	// The chunks that follow can pay for those that this group cannot afford.
	postponed := slices.DeleteFunc(slices.Clone(b.deferred), b.isAffordable)
	if len(postponed) == MaxMemberCount {
		return b.CloseGroup()
	}
	b.deferred = slices.DeleteFunc(b.deferred, func(member deferredChunk) bool { return !b.isAffordable(member) })
	err := b.CloseGroup()
	b.deferred = postponed
	return err
}

func (b *Builder) isAffordable(member deferredChunk) bool {
	return b.Margin > 0 || int64(len(member.data)) <= b.budget
}

func (b *Builder) encodeDeferred(shardSize int) {
	if b.sums == nil {
		b.sums = newEncoder(shardSize)
	}
	for _, member := range b.deferred {
		_, hashes := chunk.HashBlocks(member.data)
		b.sums.addMember(member.data, member.isCopy)
		b.hashes = append(b.hashes, hashes...)
		b.members = append(b.members, Ref{Key: member.key, Size: len(member.data)})
	}
	b.deferred = nil
}

// encodeAffordable leaves out the deferred chunks that are larger than the budget, because no code can
// replace a chunk with fewer bytes than it has.
func (b *Builder) encodeAffordable() {
	for _, member := range b.deferred {
		if !b.isAffordable(member) {
			b.reportUnderprotected(0, Ref{Key: member.key, Size: len(member.data)})
		}
	}
	b.deferred = slices.DeleteFunc(b.deferred, func(member deferredChunk) bool { return !b.isAffordable(member) })
	shardSize := 0
	for _, member := range b.deferred {
		shardSize = max(shardSize, len(member.data))
	}
	b.encodeDeferred(shardSize)
}

func (b *Builder) reportUnderprotected(parityCount int, members ...Ref) {
	if b.OnUnderprotected == nil || parityCount >= MinParityCount {
		return
	}
	for _, member := range members {
		b.OnUnderprotected(member, parityCount)
	}
}

func (b *Builder) resetGroup() {
	b.members = nil
	b.hashes = nil
	b.sums = nil
	b.deferred = nil
}

// CloseGroup saves as many parity chunks of the open group as the budget allows.
func (b *Builder) CloseGroup() error {
	defer b.resetGroup()
	if b.totalBytes <= chunk.MaxSize && b.Margin == 0 {
		for _, member := range b.deferred {
			b.reportUnderprotected(0, Ref{Key: member.key, Size: len(member.data)})
		}
		return nil
	}
	b.encodeAffordable()
	shardSize := int64(max(Group{Members: b.members}.getShardSize(), 1))
	parityCount := min(countParity(int64(len(b.members))), max(b.budget, 0)/shardSize)
	if b.Margin > 0 && len(b.members) > 0 {
		parityCount = b.countUpdateParity(shardSize)
	}
	b.reportUnderprotected(int(parityCount), b.members...)
	if parityCount == 0 {
		return nil
	}
	b.budget -= parityCount * shardSize
	group, err := b.SaveGroup(int(parityCount))
	if err != nil {
		return err
	}
	if b.OnGroup != nil {
		b.OnGroup(group)
	}
	b.list.Groups = append(b.list.Groups, group)
	if len(b.list.Groups) < groupsPerPage {
		return nil
	}
	return b.savePage()
}

// AddMember is Add for a caller that forms the groups itself, whatever their cost.
func (b *Builder) AddMember(key chunk.Key, data []byte) {
	b.deferred = append(b.deferred, deferredChunk{key: key, data: data})
	b.encodeDeferred(chunk.MaxSize)
}

// SavePartialGroup saves a group with one parity chunk for member alone. data has zeros in zeroedRanges, and
// hashes are the block hashes of the true chunk. No group may be open.
func (b *Builder) SavePartialGroup(member Ref, data, hashes []byte, zeroedRanges []Range) (Group, error) {
	b.AddMember(member.Key, data)
	b.hashes = slices.Clone(hashes)
	group, err := b.SaveGroup(1)
	group.ZeroedRanges = zeroedRanges
	return group, err
}

// SaveGroup closes the open group, and saves its metadata and parityCount parity chunks.
func (b *Builder) SaveGroup(parityCount int) (group Group, err error) {
	defer b.resetGroup()
	group.Members = b.members
	sums := b.sums.finishRows()
	for _, row := range sums[parityCount:] {
		chunkbuffer.Release(row)
	}
	for _, row := range sums[:parityCount] {
		ref, err := b.saveChunk(row[:group.getShardSize()])
		if err != nil {
			return Group{}, err
		}
		group.Parity = append(group.Parity, ref)
	}
	group.Metadata, err = b.saveMetadata(group)
	return group, err
}

// EncodeLists is Finish for the results of SaveGroup. Readers meet groups in the given order.
func (b *Builder) EncodeLists(manifest []byte, groups []Group) ([][]byte, error) {
	inlineCount := len(groups) % groupsPerPage
	if err := b.savePages(groups[inlineCount:]); err != nil {
		return nil, err
	}
	b.list.Groups = groups[:inlineCount]
	return b.encodeCopies(manifest)
}

func (b *Builder) savePages(groups []Group) error {
	for b.list.Groups = range slices.Chunk(groups, groupsPerPage) {
		if err := b.savePage(); err != nil {
			return err
		}
	}
	return nil
}

func (b *Builder) saveChunk(data []byte) (Ref, error) {
	ref := Ref{Key: chunk.Sum(data), Size: len(data)}
	return ref, b.Save(data)
}

func (b *Builder) saveMetadata(group Group) (Ref, error) {
	var authorizations []identity.Authorization
	for _, shard := range group.ListShards() {
		authorizations = append(authorizations, b.Authorize(shard.Key))
	}
	encoded, err := EncodeMetadata(b.hashes, authorizations)
	if err != nil {
		return Ref{}, err
	}
	return b.saveChunk(encoded)
}

func (b *Builder) savePage() error {
	var copies [CopyCount]Ref
	for index := range copies {
		data, err := List{Groups: b.list.Groups}.encodeCopy(index)
		if err == nil {
			copies[index], err = b.saveChunk(data)
		}
		if err != nil {
			return err
		}
	}
	b.list.Pages = append(b.list.Pages, copies)
	b.list.Groups = nil
	return nil
}

// Finish saves the last group, and returns the copies of the list for the caller to save. It returns
// none for content that would fit in one chunk.
func (b *Builder) Finish(manifest []byte) ([][]byte, error) {
	if err := b.CloseGroup(); err != nil {
		return nil, err
	}
	if b.totalBytes <= chunk.MaxSize {
		return nil, nil
	}
	return b.encodeCopies(manifest)
}

func (b *Builder) encodeCopies(manifest []byte) ([][]byte, error) {
	b.list.Manifest = manifest
	b.list.Authorization = b.Authorize(chunk.Sum(manifest))
	return b.list.Encode()
}
