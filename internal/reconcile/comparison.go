package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	fanOut = 16
	// maxLeafKeys is where naming the known keys, at 8 bytes each, is as cheap as another level.
	maxLeafKeys = 40
	// A listing of at least minSlotSurplus new keys takes one of listingSlotCount slots. It gives the
	// slot up after slotTimeout, so that a slow peer cannot hold up the others.
	minSlotSurplus, listingSlotCount = 16, 4
	slotTimeout                      = 3 * time.Second
)

// Caller is the part of rpc.Endpoint that this package uses.
type Caller interface {
	CallWithBody(ctx context.Context, target wire.Contact, message transport.Message, reply wire.Message, maxResponseBody int) (transport.Response, error)
}

// call retries while the peer is busy, and returns the response's body.
func call(ctx context.Context, caller Caller, peer wire.Contact, request transport.Message, reply wire.Message, maxBody int) ([]byte, error) {
	for {
		response, err := caller.CallWithBody(ctx, peer, request, reply, maxBody)
		if delay, isBusy := rpc.GetRetryAfter(err); !isBusy || !rpc.Sleep(ctx, delay) {
			return response.Body, err
		}
	}
}

// Comparison compares local keys with the records of one peer. A dishonest peer can prolong it
// until ctx ends, but cannot make it use more memory.
type Comparison struct {
	Caller Caller
	Peer   wire.Contact
	Local  Scanner
	// Holder, if set, compares only which keys have a receipt of that node, in both directions.
	// Otherwise only ranges in which the peer has records are reported.
	Holder *identity.PublicKey
	// OnFlags, if set, receives the peer's spill flags.
	OnFlags func(provider.SpillFlags)
	// OnDifference receives ranges that differ, a few at a time.
	OnDifference func(keyspace.Set) error
	// isFull, if set and true, ends Run with errTooManyKeys where the peer has a surplus of more than
	// provider.MaxSpillFlags keys.
	isFull func() bool
	// listingSlots, if set, is a semaphore for large listings that concurrent comparisons share.
	listingSlots chan struct{}
}

var errTooManyKeys = errors.New("the peer has more keys than are worth listing")

// Run compares region, in random order, so that concurrent comparisons seldom fetch the same records.
func (c *Comparison) Run(ctx context.Context, region keyspace.Set) error {
	for ranges := range slices.Chunk(region, wire.MaxSummaryParts) {
		if err := c.compare(ctx, ranges, 1); err != nil {
			return err
		}
	}
	return nil
}

func (c *Comparison) compare(ctx context.Context, ranges keyspace.Set, partCount int) error {
	remote, err := c.fetchSummary(ctx, ranges, partCount)
	if err != nil {
		return err
	}
	local, err := summarize(c.Local, splitRanges(ranges, partCount))
	if err != nil {
		return err
	}
	if c.isFull != nil && c.isFull() && countSurplus(remote, local) > provider.MaxSpillFlags {
		return errTooManyKeys
	}
	var leaves, branches []part
	for _, index := range rand.Perm(len(remote)) {
		switch current := remote[index]; {
		case current == local[index] || (current.keyCount == 0 && c.Holder == nil):
		case current.keyCount <= maxLeafKeys || current.First == current.Last:
			leaves = append(leaves, current)
		default:
			branches = append(branches, current)
		}
	}
	for len(leaves) > 0 {
		count, keyCount := 1, leaves[0].keyCount
		for ; count < min(len(leaves), wire.MaxListRanges) && keyCount+maxLeafKeys <= wire.MaxKnownDigests*3/4; count++ {
			keyCount += leaves[count].keyCount
		}
		if err := c.reportLeaves(ctx, leaves[:count]); err != nil {
			return err
		}
		leaves = leaves[count:]
	}
	for batch := range slices.Chunk(branches, wire.MaxSummaryParts/fanOut) {
		if err := c.compare(ctx, collectRanges(batch), fanOut); err != nil {
			return err
		}
	}
	return nil
}

// countSurplus returns a lower bound of the number of keys that only remote has.
func countSurplus(remote, local []part) (surplus int) {
	for index := range remote {
		surplus += max(remote[index].keyCount-local[index].keyCount, 0)
	}
	return surplus
}

// reportLeaves passes on those of the peer's leaves that still differ. A round compares with 20 to 40
// peers at once. Without the slots and the second look, each of them would send all missing records.
func (c *Comparison) reportLeaves(ctx context.Context, leaves []part) error {
	slices.SortFunc(leaves, func(a, b part) int { return cmp.Compare(a.First, b.First) })
	ranges := collectRanges(leaves)
	local, err := summarize(c.Local, ranges)
	if err == nil && c.listingSlots != nil && countSurplus(leaves, local) >= minSlotSurplus {
		select {
		case c.listingSlots <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		release := sync.OnceFunc(func() { <-c.listingSlots })
		defer release()
		defer time.AfterFunc(slotTimeout, release).Stop()
		local, err = summarize(c.Local, ranges)
	}
	if err != nil {
		return err
	}
	var differing keyspace.Set
	for index, leaf := range leaves {
		if leaf != local[index] {
			differing = append(differing, leaf.Range)
		}
	}
	if len(differing) == 0 {
		return nil
	}
	return c.OnDifference(differing)
}

func collectRanges(parts []part) keyspace.Set {
	ranges := make(keyspace.Set, len(parts))
	for index, current := range parts {
		ranges[index] = current.Range
	}
	slices.SortFunc(ranges, func(a, b keyspace.Range) int { return cmp.Compare(a.First, b.First) })
	return ranges
}

func (c *Comparison) fetchSummary(ctx context.Context, ranges keyspace.Set, partCount int) ([]part, error) {
	// Clipping can split a flag at the bounds of every range.
	const maxFlagsSize = (provider.MaxSpillFlags + wire.MaxSummaryParts) * provider.SpillFlagSize
	request := &wire.Summarize{Ranges: ranges, PartCount: uint8(partCount), Holder: c.Holder, Flags: c.OnFlags != nil && partCount == 1}
	var summary wire.Summary
	body, err := call(ctx, c.Caller, c.Peer, wire.Encode(request), &summary, maxFlagsSize)
	if err != nil {
		return nil, err
	}
	if request.Flags {
		var flags provider.SpillFlags
		if err := flags.UnmarshalBinary(body); err != nil {
			return nil, err
		}
		c.OnFlags(flags.Clip(ranges))
	}
	return decodeSummary(summary, splitRanges(ranges, partCount))
}

// List passes the peer's records in ranges to visit, a page at a time and unverified. If omitKnown
// is set, the peer leaves out keys whose digest is the local one.
func (c *Comparison) List(ctx context.Context, ranges keyspace.Set, omitKnown bool, visit func([]provider.Group) error) error {
	request := &wire.ListRecords{Ranges: ranges, Holder: c.Holder}
	if omitKnown {
		if err := c.Local(ranges, func(_ chunk.Key, digest provider.Digest) bool {
			request.Known = append(request.Known, digest[:knownSize]...)
			return len(request.Known) < wire.MaxKnownDigests*knownSize
		}); err != nil {
			return err
		}
	}
	for {
		var reply wire.Records
		body, err := call(ctx, c.Caller, c.Peer, wire.Encode(request), &reply, wire.MaxRecordsBody)
		if err != nil {
			return err
		}
		groups, err := provider.DecodeGroups(body)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(groups, func(group provider.Group) bool { return !ranges.Contains(keyspace.GetPosition(group.Key)) }) {
			return errors.New("the listing has a key outside the requested ranges")
		}
		if err := visit(groups); err != nil || reply.Next == nil {
			return err
		}
		if request.After != nil && bytes.Compare(reply.Next[:], request.After[:]) <= 0 {
			return errors.New("the listing's cursor does not advance")
		}
		request.After = reply.Next
	}
}
