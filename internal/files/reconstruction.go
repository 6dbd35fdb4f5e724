package files

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// A reconstruction decodes at most one passDivisor-th of the memory limit at a time. It holds about
// ten times that: the sums, the result, and concurrentPasses times the range of other members.
const passDivisor, concurrentPasses = 48, 4

var (
	errMissing     = errors.New("no holder answers")
	errFalseParity = errors.New("the reconstructed bytes do not match the chunk's key")
)

// reconstruction computes ranges of one shard of a group from the others.
type reconstruction struct {
	resolver *Resolver
	scope    manifest.CID
	group    parity.Group
	index    int
	streamID uint64
	// output, if not nil, has members that need no fetch. With isLocalOnly, the others count as
	// erased, except for manifests.
	output      *outputIndex
	isLocalOnly bool

	mutex sync.Mutex // Guards isUnavailable and the decoder of a pass.
	// isUnavailable saves later passes the wait for a shard.
	isUnavailable [parity.MaxMemberCount + parity.MaxParityCount]bool
}

func (r *Resolver) newReconstruction(scope manifest.CID, group parity.Group, index int) *reconstruction {
	c := &reconstruction{resolver: r, scope: scope, group: group, index: index, streamID: generateStreamID()}
	c.isUnavailable[index] = true
	return c
}

func newRefExtent(ref parity.Ref, offset, length int) extent {
	link := manifest.Link{CID: manifest.CID{Key: ref.Key}, Size: ref.Size}
	return extent{link: link, offset: offset, length: max(min(length, ref.Size-offset), 0)}
}

// fillVerified reconstructs the part required of data, which holds the blocks e, and verifies all of it.
func (c *reconstruction) fillVerified(ctx context.Context, e, required extent, data []byte) error {
	var hashes []byte
	if !e.isWhole() {
		hashes = c.readHashes(ctx)
		if hashes == nil {
			return c.fillFromWholeChunk(ctx, e, data)
		}
	}
	if err := c.fill(ctx, required.offset, data[required.offset-e.offset:][:required.length]); err != nil {
		return err
	}
	if !verifyExtent(e, hashes, data) {
		return errFalseParity
	}
	return nil
}

// fillFromWholeChunk needs no block hashes, because the key verifies a whole chunk.
func (c *reconstruction) fillFromWholeChunk(ctx context.Context, e extent, data []byte) error {
	whole, buffer := newWholeExtent(e.link), make([]byte, e.link.Size)
	err := c.fillVerified(ctx, whole, whole, buffer)
	copy(data, buffer[e.offset:])
	return err
}

// readHashes returns the verified block hashes of the member, or nil.
func (c *reconstruction) readHashes(ctx context.Context) []byte {
	member := c.group.Members[c.index]
	e := newRefExtent(c.group.Metadata, c.group.GetHashesOffset(c.index), chunk.GetHashesSize(member.Size))
	hashes, err := c.resolver.readUnlessMissing(ctx, e)
	if err != nil || !chunk.VerifyHashes(member.Key, hashes) {
		return nil
	}
	return hashes
}

func verifyExtent(e extent, hashes, data []byte) bool {
	if e.isWhole() {
		return chunk.Sum(data) == e.link.CID.Key
	}
	index := e.offset / chunk.BlockSize
	for block := range slices.Chunk(data, chunk.BlockSize) {
		if !chunk.VerifyBlock(e.link.CID.Key, hashes, index, block) {
			return false
		}
		index++
	}
	return true
}

// fill reconstructs the shard's bytes at offset, without verifying them.
func (c *reconstruction) fill(ctx context.Context, offset int, data []byte) error {
	memory := c.resolver.memory
	if err := memory.reconstructionSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer memory.reconstructionSlots.Release(1)
	passSize := min(memory.limit/passDivisor/chunk.BlockSize*chunk.BlockSize, chunk.MaxSize)
	for part := range slices.Chunk(data, passSize) {
		decoder := parity.NewDecoder(c.group, len(part))
		pass := extent{offset: offset, length: len(part)}
		if err := c.addMembers(ctx, decoder, pass, concurrentPasses*passSize/len(part)); err != nil {
			return err
		}
		c.addParity(ctx, decoder, pass)
		decoded, err := decoder.Decode(c.index)
		if err != nil {
			return err
		}
		offset += copy(part, decoded)
	}
	return nil
}

// addMembers stops as soon as more members are erased than the group has parity.
func (c *reconstruction) addMembers(ctx context.Context, decoder *parity.Decoder, pass extent, concurrency int) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	for index, member := range c.group.Members {
		e := newRefExtent(member, pass.offset, pass.length)
		e.scope = c.scope // A reader may come to share the segment.
		reads.Go(func() error {
			if e.length == 0 || ctx.Err() != nil {
				return context.Cause(ctx)
			}
			err := c.visitMember(ctx, index, e, func(offset int, data []byte) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				decoder.AddMember(index, offset-pass.offset, data)
			})
			if err != nil {
				return c.erase(decoder, index)
			}
			return nil
		})
	}
	return reads.Wait()
}

func (c *reconstruction) erase(decoder *parity.Decoder, index int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isUnavailable[index] = true
	decoder.Erase(index)
	if decoder.CountRequiredRows() > len(c.group.Parity) {
		return parity.ErrTooManyErasures
	}
	return nil
}

// visitMember passes all of e to visit, or none of it.
func (c *reconstruction) visitMember(ctx context.Context, index int, e extent, visit func(offset int, data []byte)) error {
	if c.isUnavailable[index] {
		return errMissing
	}
	if local := c.output.find(e.link); local != nil {
		if !local.isWritten.Load() {
			return errMissing
		}
		buffer := chunkbuffer.Allocate(e.length)
		defer chunkbuffer.Release(buffer)
		if c.output.readSpans(local.spans, buffer, e.offset) {
			visit(e.offset, buffer)
			return nil
		}
	}
	if c.isLocalOnly && e.link.Size > manifest.MaxSize {
		return errMissing
	}
	return c.resolver.visitUnlessMissing(ctx, e, c.streamID, visit)
}

func (c *reconstruction) addParity(ctx context.Context, decoder *parity.Decoder, pass extent) {
	for row, ref := range c.group.Parity {
		index := len(c.group.Members) + row
		if decoder.CountRequiredRows() == 0 || c.isUnavailable[index] {
			continue
		}
		data, err := c.resolver.readUnlessMissing(ctx, newRefExtent(ref, pass.offset, pass.length))
		c.isUnavailable[index] = err != nil
		if err == nil {
			decoder.AddParity(row, data)
		}
	}
}

// visitUnlessMissing reads e through the cache. It never waits for a recovery, so no two recoveries
// wait for each other.
func (r *Resolver) visitUnlessMissing(ctx context.Context, e extent, streamID uint64, visit func(offset int, data []byte)) error {
	var ranges []pinnedRange
	for e.length > 0 && ctx.Err() == nil {
		pinned := r.pinRange(ctx, e, streamID)
		defer r.memory.unpin(pinned.segment)
		ranges = append(ranges, pinned)
		e.offset += pinned.length
		e.length -= pinned.length
	}
	for _, pinned := range ranges {
		if err := pinned.segment.waitUnlessMissing(ctx); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, pinned := range ranges {
		visit(pinned.offset, pinned.getData())
	}
	return nil
}

func (r *Resolver) readUnlessMissing(ctx context.Context, e extent) (data []byte, err error) {
	err = r.visitUnlessMissing(ctx, e, generateStreamID(), func(_ int, part []byte) { data = append(data, part...) })
	return data, err
}

func (s *segment) waitUnlessMissing(ctx context.Context) error {
	select {
	case <-s.done:
	case <-s.supply.missing.done:
	case <-ctx.Done():
	}
	select {
	case <-s.done:
		return s.err
	default:
		return errMissing
	}
}
