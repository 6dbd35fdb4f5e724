package files

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// A reconstruction decodes at most one passDivisor-th of the memory limit at a time. It holds up to 17
// times that: the sums, the result, concurrentPasses shards that are on time, and those that are late.
const passDivisor, concurrentPasses = 48, 4

func (m *Memory) getPassSize() int {
	return min(m.limit/passDivisor/chunk.BlockSize*chunk.BlockSize, chunk.MaxSize)
}

var errFalseParity = errors.New("the reconstructed bytes do not match the chunk's key")

// reconstruction computes ranges of one shard of a group from the others.
type reconstruction struct {
	resolver *Resolver
	scope    manifest.CID
	group    parity.Group
	index    int
	streamID uint64
	// output, if not nil, has members that need no fetch.
	output *OutputIndex
	// order has the indexes of the other shards, in the order in which a pass reads them.
	order []int
}

func (r *Resolver) newReconstruction(scope manifest.CID, group parity.Group, index int) *reconstruction {
	// A stream's cache has the members just before index, and the stream needs those after it next. So
	// the former are read first, before they are evicted, and the latter last, so that they stay.
	memberCount := len(group.Members)
	order := []int{memberCount}
	for distance := range memberCount {
		order = append(order, (index+memberCount-distance)%memberCount)
	}
	for row := 1; row < len(group.Parity); row++ {
		order = append(order, memberCount+row)
	}
	return &reconstruction{resolver: r, scope: scope, group: group, index: index, streamID: GenerateStreamID(), order: removeIndex(order, index)}
}

func removeIndex(indexes []int, index int) []int {
	return slices.DeleteFunc(indexes, func(other int) bool { return other == index })
}

// demoteShard saves later passes the wait for a shard that was late or missing.
func (c *reconstruction) demoteShard(index int) { c.order = append(removeIndex(c.order, index), index) }

// countRemoteBytes returns how much of the other members a reconstruction of required would fetch.
func (c *reconstruction) countRemoteBytes(required Extent) (total int) {
	for index, member := range c.group.Members {
		if e := NewRefExtent(member, required.Offset, required.Length); index != c.index && c.output.Find(e.Link) == nil {
			total += e.Length - c.resolver.memory.countSuppliedBytes(e)
		}
	}
	return total
}

// measureParityFetch loads the range required of a parity chunk into the cache, and returns the
// seconds per byte that this took. That is infinite if every parity chunk is late or missing.
func (c *reconstruction) measureParityFetch(ctx context.Context, required Extent) (secondsPerByte float64) {
	for row, ref := range c.group.Parity {
		var fetchTime time.Duration
		fetchedBytes := 0
		rowCtx, cancel := context.WithCancel(ctx)
		err := c.resolver.visitUnlessMissing(rowCtx, NewRefExtent(ref, required.Offset, required.Length), c.streamID, cancel, func(pinned pinnedRange) {
			fetchTime = max(fetchTime, pinned.segment.fetchTime)
			fetchedBytes += pinned.segment.Length
		})
		cancel()
		if err == nil {
			return fetchTime.Seconds() / float64(fetchedBytes)
		}
		c.demoteShard(len(c.group.Members) + row)
	}
	return math.Inf(1)
}

// NewRefExtent returns a range of a parity group's shard, without a scope.
func NewRefExtent(ref parity.Ref, offset, length int) Extent {
	link := manifest.Link{CID: manifest.CID{Key: ref.Key}, Size: ref.Size}
	return Extent{Link: link, Offset: offset, Length: max(min(length, ref.Size-offset), 0)}
}

// fillVerified reconstructs the part required of data, which holds the blocks e, and verifies all of it.
func (c *reconstruction) fillVerified(ctx context.Context, e, required Extent, data []byte) error {
	var hashes []byte
	if !e.IsWhole() {
		hashes = c.readHashes(ctx)
		if hashes == nil {
			return c.fillFromWholeChunk(ctx, e, data)
		}
	}
	if err := c.fill(ctx, required.Offset, data[required.Offset-e.Offset:][:required.Length]); err != nil {
		return err
	}
	if !verifyExtent(e, hashes, data) {
		return errFalseParity
	}
	return nil
}

// fillFromWholeChunk needs no block hashes, because the key verifies a whole chunk.
func (c *reconstruction) fillFromWholeChunk(ctx context.Context, e Extent, data []byte) error {
	whole, buffer := NewWholeExtent(e.Link), make([]byte, e.Link.Size)
	err := c.fillVerified(ctx, whole, whole, buffer)
	copy(data, buffer[e.Offset:])
	return err
}

// readHashes returns the verified block hashes of the member, or nil.
func (c *reconstruction) readHashes(ctx context.Context) []byte {
	member := c.group.Members[c.index]
	e := NewRefExtent(c.group.Metadata, c.group.GetHashesOffset(c.index), chunk.GetHashesSize(member.Size))
	hashes, err := c.resolver.ReadUnlessMissing(ctx, e)
	if err != nil || !chunk.VerifyHashes(member.Key, hashes) {
		return nil
	}
	return hashes
}

func verifyExtent(e Extent, hashes, data []byte) bool {
	if e.IsWhole() {
		return chunk.Sum(data) == e.Link.CID.Key
	}
	index := e.Offset / chunk.BlockSize
	for block := range slices.Chunk(data, chunk.BlockSize) {
		if !chunk.VerifyBlock(e.Link.CID.Key, hashes, index, block) {
			return false
		}
		index++
	}
	return true
}

// fill reconstructs the shard's bytes at offset, without verifying them.
func (c *reconstruction) fill(ctx context.Context, offset int, data []byte) error {
	if c.group.IsZero() {
		clear(data)
		return nil
	}
	memory := c.resolver.memory
	if err := memory.reconstructionSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer memory.reconstructionSlots.Release(1)
	passSize := memory.getPassSize()
	for part := range slices.Chunk(data, passSize) {
		p := &decodingPass{reconstruction: c, offset: offset, length: len(part), decoder: parity.NewDecoder(c.group, len(part))}
		p.addShards(ctx, concurrentPasses*passSize/len(part))
		decoded, err := p.decoder.Decode(c.index)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		offset += copy(part, decoded)
	}
	return nil
}
