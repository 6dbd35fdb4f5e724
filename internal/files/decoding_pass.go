package files

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/parity"
)

var errMissing = errors.New("no holder answers")

// decodingPass reads one range of a group's shards into a decoder.
type decodingPass struct {
	*reconstruction
	offset, length int

	decoderMutex sync.Mutex
	decoder      *parity.Decoder
}

type shardState int

const (
	shardOnTime shardState = iota
	shardLate
	shardAdded
	shardFailed
	shardStateCount
)

// shardTransition is a change of the state of one shard's read.
type shardTransition struct {
	index    int
	from, to shardState
}

// addShards returns once the decoder has as many shards as the group has members, or cannot get them.
// Any shards will do, so a read that is late goes on, and starts that of another shard.
func (p *decodingPass) addShards(ctx context.Context, concurrency int) {
	queue, requiredCount, spareCount := slices.Clone(p.order), len(p.group.Members), len(p.group.Parity)-1
	if p.countUnwrittenShards() > spareCount { // The pass is certain to fail, so any fetch would be wasted.
		return
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transitions := make(chan shardTransition, 2*len(queue))
	var counts [shardStateCount]int
	for counts[shardAdded] < requiredCount && counts[shardFailed] <= spareCount {
		hasCapacity := counts[shardOnTime]+max(counts[shardLate]-spareCount, 0) < concurrency
		if len(queue) > 0 && hasCapacity && counts[shardAdded]+counts[shardOnTime] < requiredCount {
			index := queue[0]
			queue = queue[1:]
			counts[shardOnTime]++
			reads.Go(func() { p.runRead(ctx, index, transitions) })
			continue
		}
		transition := <-transitions
		counts[transition.from]--
		counts[transition.to]++
		if transition.to != shardAdded {
			p.demoteShard(transition.index)
		}
	}
}

// countUnwrittenShards returns how many of the other shards are erasures because the download has not written them.
func (p *decodingPass) countUnwrittenShards() (count int) {
	shards := p.group.ListShards()
	for _, index := range p.order {
		e := NewRefExtent(shards[index], p.offset, p.length)
		if local := p.output.Find(e.Link); e.Length > 0 && local != nil && !local.isWritten.Load() {
			count++
		}
	}
	return count
}

// runRead sends at most two transitions.
func (p *decodingPass) runRead(ctx context.Context, index int, transitions chan<- shardTransition) {
	state := shardOnTime
	setState := func(next shardState) {
		if next != state {
			transitions <- shardTransition{index: index, from: state, to: next}
		}
		state = next
	}
	if err := p.addShard(ctx, index, func() { setState(shardLate) }); err != nil {
		setState(shardFailed)
		return
	}
	setState(shardAdded)
}

// addShard adds all of the shard's range to the decoder, or none of it.
func (p *decodingPass) addShard(ctx context.Context, index int, onLate func()) error {
	e := NewRefExtent(p.group.ListShards()[index], p.offset, p.length)
	if e.Length == 0 {
		p.addBytes(index, p.offset, nil)
		return nil
	}
	if index == 0 && IsZeroed(p.group, e) {
		return p.addPartialMember(ctx, e)
	}
	if local := p.output.Find(e.Link); local != nil {
		if !local.isWritten.Load() {
			return errMissing
		}
		buffer := chunkbuffer.Allocate(e.Length)
		defer chunkbuffer.Release(buffer)
		if local.read(buffer, e.Offset) {
			p.addBytes(index, e.Offset, buffer)
			return nil
		}
	}
	e.Scope = p.scope // A reader may come to share the segment.
	return p.resolver.visitUnlessMissing(ctx, e, p.streamID, onLate, func(pinned pinnedRange) {
		p.addBytes(index, pinned.Offset, pinned.getData())
	})
}

// addPartialMember adds the range e of a group's only member as its parity has it.
func (p *decodingPass) addPartialMember(ctx context.Context, e Extent) error {
	data := make([]byte, e.Length)
	for _, part := range ListOtherExtents(p.group.Members[0], p.group.ZeroedRanges) {
		start, end := max(part.Offset, e.Offset), min(part.Offset+part.Length, e.Offset+e.Length)
		if start >= end {
			continue
		}
		served, err := p.resolver.ReadUnlessMissing(ctx, Extent{Link: e.Link, Offset: start, Length: end - start, Scope: p.scope})
		if err != nil {
			return err
		}
		copy(data[start-e.Offset:], served)
	}
	p.addBytes(0, e.Offset, data)
	return nil
}

func (p *decodingPass) addBytes(index, offset int, data []byte) {
	p.decoderMutex.Lock()
	defer p.decoderMutex.Unlock()
	p.decoder.Add(index, offset-p.offset, data)
}

// visitUnlessMissing reads e through the cache, and passes all of it to visit, or none. It never waits
// for a recovery, so no two recoveries wait for each other. onLate can be called repeatedly.
func (r *Resolver) visitUnlessMissing(ctx context.Context, e Extent, streamID uint64, onLate func(), visit func(pinnedRange)) error {
	var ranges []pinnedRange
	for e.Length > 0 && ctx.Err() == nil {
		pinned := r.pinRange(ctx, e, streamID)
		defer r.memory.unpin(pinned.segment)
		ranges = append(ranges, pinned)
		e.Offset += pinned.Length
		e.Length -= pinned.Length
	}
	for _, pinned := range ranges {
		s := pinned.segment
		if !s.waitUnless(ctx, s.supply.late) {
			onLate()
		}
		if !s.waitUnless(ctx, s.supply.missing) {
			return errMissing
		}
		if s.err != nil {
			return s.err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, pinned := range ranges {
		visit(pinned)
	}
	return nil
}

// ReadUnlessMissing reads e without parity, and fails once its holders report it missing.
func (r *Resolver) ReadUnlessMissing(ctx context.Context, e Extent) (data []byte, err error) {
	err = r.visitUnlessMissing(ctx, e, GenerateStreamID(), func() {}, func(pinned pinnedRange) { data = append(data, pinned.getData()...) })
	return data, err
}

// waitUnless waits until the segment is done, condition is set or ctx ends.
func (s *segment) waitUnless(ctx context.Context, condition *latch) (isDone bool) {
	select {
	case <-s.finished.done:
	case <-condition.done:
	case <-ctx.Done():
	}
	return s.finished.isSet()
}
