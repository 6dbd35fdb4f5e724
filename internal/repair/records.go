package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxListedRecords bounds the memory of one difference. Honest owners list under a thousand
// receipts, plus withdrawals.
const maxListedRecords = 1 << 16

var errOwnerFull = errors.New("the owner's provider table is full")

// recordSigner signs this node's records for one audit.
//
// Invariant: a withdrawal of epoch e is signed only if the chunk is absent after the store has
// moved past e. A receipt for a later copy of the chunk therefore has a higher epoch.
type recordSigner struct {
	self  *rpc.Self
	store *store.Store

	mu sync.Mutex
	// passedEpoch is shared by the audit's withdrawals, so that all owners get the same ones.
	passedEpoch uint64
}

// passEpoch returns an epoch, at least the given one, that the store has moved past.
func (r *recordSigner) passEpoch(epoch uint64) (uint64, error) {
	r.mu.Lock()
	passedEpoch := r.passedEpoch
	r.mu.Unlock()
	if passedEpoch >= epoch {
		return passedEpoch, nil
	}
	current, err := r.store.AdvanceEpoch(epoch + 1)
	if err != nil {
		return 0, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.passedEpoch < epoch {
		r.passedEpoch = current - 1
	}
	return r.passedEpoch, nil
}

// signReceipt returns false if the chunk is absent or is being handed off.
func (r *recordSigner) signReceipt(key chunk.Key) (provider.Record, bool) {
	epoch := r.store.Epoch()
	size, isStored := r.store.GetSize(key)
	if !isStored || r.store.IsRetired(key) {
		return provider.Record{}, false
	}
	return provider.Record{Receipt: r.self.KeyPair.SignReceipt(r.self.Network, key, uint32(size), epoch, identity.Nonce{})}, true
}

// correct returns the record that has to replace listed, which an owner has of this node.
func (r *recordSigner) correct(listed provider.Record) (correction provider.Record, isNeeded bool, err error) {
	_, isStored := r.store.GetSize(listed.Key)
	if isStored != listed.IsWithdrawal {
		return provider.Record{}, false, nil
	}
	if listed.Signer != r.self.KeyPair.Public() || listed.Verify(r.self.Network) != nil {
		return provider.Record{}, false, fmt.Errorf("the owner listed a forged record of %s", listed.Key)
	}
	epoch, err := r.passEpoch(listed.Epoch)
	if err != nil {
		return provider.Record{}, false, err
	}
	if listed.IsWithdrawal {
		correction, isNeeded = r.signReceipt(listed.Key)
		return correction, isNeeded, nil
	}
	if _, isStored = r.store.GetSize(listed.Key); isStored {
		return provider.Record{}, false, nil
	}
	return provider.NewWithdrawalRecord(r.self.KeyPair.SignWithdrawal(r.self.Network, listed.Key, epoch)), true, nil
}

// updateRecords gives owner the receipts that it lacks in region, and withdraws those of chunks
// that are gone.
func (s *Service) updateRecords(ctx context.Context, owner wire.Contact, region keyspace.Set, signer *recordSigner) error {
	var pending []provider.Record
	flush := func(minCount int) error {
		if len(pending) < minCount {
			return nil
		}
		refused, err := reconcile.Push(ctx, s.Endpoint, owner, pending)
		if s.mergeOwnRecords(pending); err == nil && len(refused) == len(pending) {
			err = errOwnerFull
		}
		pending = pending[:0]
		return err
	}
	add := func(record provider.Record, isNeeded bool) error {
		if isNeeded {
			pending = append(pending, record)
		}
		return flush(reconcile.MaxPushRecords)
	}

	comparison := &reconcile.Comparison{Caller: s.Endpoint, Peer: owner, Local: s.scanStore, Holder: new(s.Endpoint.Self.KeyPair.Public())}
	comparison.OnDifference = func(ranges keyspace.Set) error {
		listed := make(map[chunk.Key]bool)
		err := comparison.List(ctx, ranges, false, func(groups []provider.Group) error {
			for _, group := range groups {
				correction, isNeeded, err := signer.correct(group.Records[0])
				if listed[group.Key] = true; err == nil && len(listed) > maxListedRecords {
					err = fmt.Errorf("the owner listed more than %d records for one difference", maxListedRecords)
				}
				if err = errors.Join(err, add(correction, isNeeded)); err != nil {
					return err
				}
			}
			return nil
		})
		for key := range s.iterateKeys(ranges) {
			if err != nil {
				break
			}
			if !listed[key] {
				err = add(s.getReceipt(key, signer))
			}
		}
		return err
	}
	if err := comparison.Run(ctx, region); err != nil {
		return err
	}
	return flush(1)
}

// getReceipt prefers the receipt in this node's own table, which the other owners have too. A new
// one would supersede theirs, and be sent in every comparison until all of them had it.
func (s *Service) getReceipt(key chunk.Key, signer *recordSigner) (provider.Record, bool) {
	group, _ := s.Table.GetGroup(key) // Without it, a new receipt is signed.
	for _, record := range group.Records {
		if record.Signer == s.Endpoint.Self.KeyPair.Public() && !record.IsWithdrawal && !s.Store.IsRetired(key) {
			return record, true
		}
	}
	return signer.signReceipt(key)
}

// mergeOwnRecords applies records to this node's own table, which lookups never return.
func (s *Service) mergeOwnRecords(records []provider.Record) {
	var groups []provider.Group
	for _, record := range records {
		if s.Catchup.IsOwner(record.Key) {
			groups = append(groups, provider.Group{Key: record.Key, Records: []provider.Record{record}})
		}
	}
	_, _ = s.Table.Merge(groups) // On failure, anti-entropy follows.
}
