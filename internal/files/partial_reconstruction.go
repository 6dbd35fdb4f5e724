package files

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
)

// IsZeroed reports whether the parity of group omits any byte in the range of e.
func IsZeroed(group parity.Group, e Extent) bool {
	return slices.ContainsFunc(group.ZeroedRanges, func(zeroed parity.Range) bool { return zeroed.Start < e.Offset+e.Length && e.Offset < zeroed.End })
}

// partialReconstruction decodes each block of a chunk by itself, after a reconstruction, to which a shard that
// lacks one block is an erasure throughout, has failed. It recovers exactly the blocks to which
// auditor.computeMargin gives a margin of 0 or more.
type partialReconstruction struct {
	resolver *Resolver
	// groups have the chunk as a shard.
	groups []parity.Group
	// output, if not nil, has members that need no fetch.
	output  *OutputIndex
	blocked Blocklist
	// hashes are the chunk's verified block hashes, or nil.
	hashes []byte
}

func (r *Resolver) newPartialReconstruction(ctx context.Context, target Extent, groups []parity.Group, output *OutputIndex) *partialReconstruction {
	blocked, _ := r.GetBlocked(ctx) // Without it, a fetch that includes a withheld block fails.
	p := &partialReconstruction{resolver: r, groups: groups, output: output, blocked: blocked}
	for _, group := range groups {
		if index := slices.Index(group.Members, NewRef(target.Link)); index >= 0 && p.hashes == nil {
			p.hashes = r.newReconstruction(target.Scope, group, index).readHashes(ctx)
		}
	}
	return p
}

// fillBlocks adds verified blocks to target. hasServedBlocks means that target has those that its holders serve.
func (p *partialReconstruction) fillBlocks(ctx context.Context, target sparseExtent, hasServedBlocks bool) {
	decoded := target
	if p.hashes == nil { // Only the key can verify the blocks, and that takes all of them.
		decoded = newSparseExtent(NewScopedExtent(target.Link, target.Scope))
		decoded.copyFrom(target)
	}
	if missing := decoded.findMissingRange(decoded.Extent); missing.Length > 0 && (!hasServedBlocks || decoded.Length > target.Length) {
		served, _ := p.resolver.FetchServedBlocks(ctx, missing, p.blocked, false)
		decoded.copyFrom(served)
	}
	passSize, end := p.resolver.memory.getPassSize(), decoded.Offset+decoded.Length
	for _, group := range p.groups {
		for offset := decoded.Offset; offset < end; offset += passSize {
			if missing := decoded.findMissingRange(Extent{Link: target.Link, Offset: offset, Length: min(passSize, end-offset)}); missing.Length > 0 {
				p.decodeRange(ctx, group, decoded, missing)
			}
		}
	}
	if p.hashes == nil && decoded.isComplete() && chunk.Sum(decoded.data) == target.Link.CID.Key {
		target.copyFrom(decoded)
	}
}

// stripe is the block at one offset of every shard of a group. Its extent is the block to decode.
type stripe struct {
	Extent
	decoder *parity.Decoder
	// The decoder needs requiredCount more shards, and tolerates spareCount more erasures.
	requiredCount, spareCount int
}

func (s *stripe) isPending() bool { return s.requiredCount > 0 && s.spareCount >= 0 }

func (s *stripe) addShard(group parity.Group, index int, shard sparseExtent) {
	switch block := NewRefExtent(NewRef(shard.Link), s.Offset, s.Length); {
	case block.Length == 0 || IsZeroed(group, block):
		s.decoder.Add(index, 0, nil)
	case shard.hasRange(block):
		s.decoder.Add(index, 0, shard.getRange(block))
	default:
		s.spareCount--
		return
	}
	s.requiredCount--
}

// decodeRange adds the blocks of e that group can supply to target. They are unverified if p.hashes is nil.
func (p *partialReconstruction) decodeRange(ctx context.Context, group parity.Group, target sparseExtent, e Extent) {
	slots := p.resolver.memory.reconstructionSlots
	if slots.Acquire(ctx, 1) != nil {
		return
	}
	defer slots.Release(1)
	index := slices.Index(group.ListShards(), NewRef(e.Link))
	var stripes []*stripe
	for block := range e.SplitBlocks() {
		if !target.hasRange(block) && (index >= len(group.Members) || !IsZeroed(group, block)) {
			stripes = append(stripes, &stripe{Extent: block, decoder: parity.NewDecoder(group, block.Length), requiredCount: len(group.Members), spareCount: len(group.Parity) - 1})
		}
	}
	if len(stripes) > 0 {
		p.addShards(ctx, p.resolver.newReconstruction(target.Scope, group, index), e, stripes)
	}
	for _, s := range stripes {
		if s.requiredCount > 0 {
			continue
		}
		data, err := s.decoder.Decode(index)
		if err == nil && (p.hashes == nil || verifyExtent(s.Extent, p.hashes, data)) {
			target.setBlock(s.Extent, data)
		}
	}
}

// addShards reads the range e of the shards in c.order, until none of stripes is pending.
func (p *partialReconstruction) addShards(ctx context.Context, c *reconstruction, e Extent, stripes []*stripe) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stripesMutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(concurrentPasses * p.resolver.memory.getPassSize() / max(e.Length, chunk.BlockSize))
	shards := c.group.ListShards()
	for _, index := range c.order {
		reads.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			shard := p.readShard(ctx, NewRefExtent(shards[index], e.Offset, e.Length))
			stripesMutex.Lock()
			defer stripesMutex.Unlock()
			for _, s := range stripes {
				if s.isPending() {
					s.addShard(c.group, index, shard)
				}
			}
			if !slices.ContainsFunc(stripes, (*stripe).isPending) {
				cancel()
			}
			return nil
		})
	}
	_ = reads.Wait() // The stripes have the outcome.
}

// readShard returns the blocks of e that the output, the cache or the holders have.
func (p *partialReconstruction) readShard(ctx context.Context, e Extent) sparseExtent {
	if e.Length == 0 {
		return newSparseExtent(e)
	}
	shard, local := newSparseExtent(e.alignToBlocks()), p.output.Find(e.Link)
	isInOutput := local != nil && local.isWritten.Load() && local.read(shard.data, shard.Offset)
	if isInOutput || p.resolver.memory.copyIfLoaded(shard.Extent, shard.data) {
		shard.Blocks.MarkRangeVerified(e.Offset, e.Offset+e.Length)
		return shard
	}
	shard, _ = p.resolver.FetchServedBlocks(ctx, e, p.blocked, false) // A block that has not arrived is an erasure.
	return shard
}
