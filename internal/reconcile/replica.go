package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Replica is the local provider table as a party to reconciliation. It is safe for concurrent use.
type Replica struct {
	caller       Caller
	table        *provider.Table
	network      identity.NetworkID
	mergedCount  atomic.Int64
	listingSlots chan struct{}
	// merging keeps concurrent pulls from verifying the same records, which is most of their cost.
	merging rangeLock
	// diskFullAt is when a merge last found the disk full.
	diskFullAt atomic.Pointer[time.Time]
}

// NewReplica returns the replica of table. Register makes it answer peers.
func NewReplica(caller Caller, table *provider.Table, network identity.NetworkID) *Replica {
	return &Replica{caller: caller, table: table, network: network, listingSlots: make(chan struct{}, listingSlotCount)}
}

func (r *Replica) isFull() bool {
	const diskFullLifetime = time.Minute
	fullAt := r.diskFullAt.Load()
	return r.table.IsFull() || fullAt != nil && time.Since(*fullAt) < diskFullLifetime
}

// CountMerged returns how many records Pull has merged.
func (r *Replica) CountMerged() int64 { return r.mergedCount.Load() }

// IsMerging reports whether a Pull is verifying or storing records that it has received.
func (r *Replica) IsMerging() bool { return r.merging.isHeld() }

// Pull merges the peer's records in region, and returns the peer's spill flags there. For records
// that do not fit, it stores a spill flag that leads to the peer. No peer can make it
// remove another holder's receipt.
func (r *Replica) Pull(ctx context.Context, peer wire.Contact, region keyspace.Set) (provider.SpillFlags, error) {
	var peerFlags provider.SpillFlags
	refusedCount := 0
	comparison := &Comparison{
		Caller: r.caller, Peer: peer, Local: newTableScanner(r.table, nil), isFull: r.isFull, listingSlots: r.listingSlots,
		OnFlags: func(flags provider.SpillFlags) { peerFlags = append(peerFlags, flags...) },
	}
	comparison.OnDifference = func(ranges keyspace.Set) error {
		if refusedCount >= provider.MaxSpillFlags {
			return errTooManyKeys
		}
		return comparison.List(ctx, ranges, true, func(groups []provider.Group) error {
			refused, err := r.mergeListed(ctx, ranges, groups)
			refusedCount += len(refused)
			return errors.Join(err, r.flagRanges(refused, peer.ID))
		})
	}
	for ranges := range slices.Chunk(region, wire.MaxSummaryParts) {
		err := comparison.Run(ctx, ranges)
		if errors.Is(err, errTooManyKeys) {
			// Flags this numerous get joined anyway, so the keys are not worth finding.
			err = r.flagRanges(ranges, peer.ID)
		}
		if err != nil {
			return peerFlags, err
		}
	}
	return peerFlags, nil
}

func (r *Replica) flagRanges(ranges []keyspace.Range, peer identity.NodeID) error {
	flags := make([]provider.SpillFlag, len(ranges))
	for index, flagged := range ranges {
		flags[index] = provider.SpillFlag{Range: flagged, Bits: uint8(flagged.CountCommonBits(keyspace.GetPosition(peer)))}
	}
	return r.table.AddSpillFlags(flags)
}

// mergeListed verifies and stores the records that are new, and returns the positions of the keys
// that did not fit. groups lie in ranges.
func (r *Replica) mergeListed(ctx context.Context, ranges keyspace.Set, groups []provider.Group) (refused []keyspace.Range, err error) {
	unlock, err := r.merging.lock(ctx, ranges)
	if err != nil {
		return nil, err
	}
	defer unlock()
	var additions []provider.Group
	recordCount := 0
	for _, group := range groups {
		local, err := r.table.GetGroup(group.Key)
		if err != nil {
			return nil, err
		}
		group.Records = slices.DeleteFunc(group.Records, func(record provider.Record) bool { return !local.IsChangedBy(record) })
		if len(group.Records) > 0 {
			additions, recordCount = append(additions, group), recordCount+len(group.Records)
		}
	}
	indexes, err := r.merge(additions)
	for _, index := range indexes {
		refused = append(refused, keyspace.NewPrefix(keyspace.GetPosition(additions[index].Key), 64))
		recordCount -= len(additions[index].Records)
	}
	if err == nil {
		r.mergedCount.Add(int64(recordCount))
	}
	return refused, err
}

var errInvalidRecord = errors.New("invalid provider record")

// merge verifies and stores groups, and returns the indexes of those that did not fit.
func (r *Replica) merge(groups []provider.Group) (refused []uint16, err error) {
	for _, group := range groups {
		for _, record := range group.Records {
			if err := record.Verify(r.network); err != nil {
				return nil, fmt.Errorf("%w: %w", errInvalidRecord, err)
			}
		}
	}
	refusedKeys, err := r.table.Merge(groups)
	isDiskFull := errors.Is(err, provider.ErrFull)
	if isDiskFull {
		r.diskFullAt.Store(new(time.Now()))
	} else if err != nil {
		return nil, err
	}
	for index, group := range groups {
		if isDiskFull || slices.Contains(refusedKeys, group.Key) {
			refused = append(refused, uint16(index))
		}
	}
	return refused, nil
}

// MaxPushRecords bounds the records of one Push.
const MaxPushRecords = 512

// Push gives peer this node's own records, and returns those that did not fit.
func Push(ctx context.Context, caller Caller, peer wire.Contact, records []provider.Record) (refused []provider.Record, err error) {
	var body []byte
	for index, record := range records {
		body = provider.AppendGroup(body, provider.Group{Key: record.Key, Records: records[index : index+1]})
	}
	var reply wire.Records
	if _, err := call(ctx, caller, peer, wire.EncodeWithBody(&wire.PushRecords{}, body, transport.ClassRepair), &reply, 0); err != nil {
		return nil, err
	}
	for index, record := range records {
		if slices.Contains(reply.Refused, uint16(index)) {
			refused = append(refused, record)
		}
	}
	return refused, nil
}
