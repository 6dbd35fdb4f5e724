package records

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// duplicateDetectionTime is how long two processes with one identity take to notice each other.
const duplicateDetectionTime = 25 * time.Second

var errSuspectedDuplicate = errors.New("another process may have this node's identity, and the chunks that this one lacks")

// storeSource is the recordSource of this node's own chunks. It signs the records of one audit.
//
// Invariant: a withdrawal of epoch e is signed only if the chunk is absent after the store has
// moved past e. A receipt for a later copy of the chunk therefore has a higher epoch.
type storeSource struct {
	service *Service
	// suspect has the keys to compare even if the store has no chunk among them.
	suspect keyspace.Set
	nonce   identity.Nonce

	mu sync.Mutex // Guards the fields below.
	// passedEpoch is shared by the audit's withdrawals, so that all tables get the same ones.
	passedEpoch uint64
	// corrections has the kind of each key's new record, and those keys that the store cannot attest.
	corrections map[chunk.Key]correction
}

type correction uint8

const (
	// published is a receipt that a table lacked, and reinstated one that replaces a withdrawal.
	published correction = iota + 1
	reinstated
	withdrawn
	unattested
)

func (s *Service) newStoreSource(suspect keyspace.Set) *storeSource {
	source := &storeSource{service: s, suspect: suspect, corrections: make(map[chunk.Key]correction)}
	binary.BigEndian.PutUint64(source.nonce[:auditNonceSize], s.forkRandom().Uint64())
	return source
}

func (s *storeSource) setCorrection(key chunk.Key, kind correction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corrections[key] = max(s.corrections[key], kind)
}

func (s *storeSource) isUnattested(key chunk.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.corrections[key] == unattested
}

// listCorrections returns the keys that have one of kinds, in no particular order.
func (s *storeSource) listCorrections(kinds ...correction) (keys []chunk.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, kind := range s.corrections {
		if slices.Contains(kinds, kind) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (s *storeSource) findAnyKey(region keyspace.Set) (chunk.Key, bool) {
	if suspect := region.Intersect(s.suspect); len(suspect) > 0 {
		return suspect[0].GetFirstKey(), true
	}
	return s.service.findFirstStoredKey(region)
}

func (s *storeSource) updateTable(x *exchange, share, needed keyspace.Set) (lacking []chunk.Key, err error) {
	comparison := reconcile.Comparison{
		Peer: x.Peer, Local: s.service.scanStore, Holder: new(s.service.Endpoint.Self.KeyPair.Public()),
		OnDifference: func(ranges keyspace.Set) error {
			missing, err := s.correctListed(x, ranges)
			if err != nil {
				return err
			}
			offered, skipped := partitionKeys(missing, needed)
			refused, err := x.offerKeys(offered, s.signReceipts)
			lacking = append(append(lacking, skipped...), refused...)
			return err
		},
	}
	err = comparison.Run(x.ctx, share)
	return lacking, err
}

// correctListed withdraws the neighbor's receipts of chunks in ranges that are gone, and supplies missing
// authorizations. It returns the stored keys of which the neighbor has no receipt.
func (s *storeSource) correctListed(x *exchange, ranges keyspace.Set) (missing []chunk.Key, err error) {
	listed, err := x.listDifference(ranges, new(s.service.Endpoint.Self.KeyPair.Public()))
	if err != nil {
		return nil, err
	}
	hasReceipt := make(map[chunk.Key]bool)
	for batch := range slices.Chunk(listed, 2*pushBatchSize) {
		var corrections []provider.Group
		for _, group := range batch {
			hasReceipt[group.Key] = !group.Records[0].IsWithdrawal
			corrected, err := s.correctGroup(x, group)
			if err != nil {
				return nil, err
			}
			if len(corrected.Records) > 0 {
				corrections = append(corrections, corrected)
			}
		}
		if _, err := x.pushGroups(corrections); err != nil {
			return nil, err
		}
	}
	for key := range s.service.iterateKeys(ranges) {
		if !hasReceipt[key] {
			missing = append(missing, key)
		}
	}
	return missing, nil
}

// correctGroup returns the group to send in answer to listed, or one with no records.
func (s *storeSource) correctGroup(x *exchange, listed provider.Group) (provider.Group, error) {
	self, record := s.service.Endpoint.Self, listed.Records[0]
	_, isStored := s.service.Store.GetSize(record.Key)
	switch {
	case isStored && !record.IsWithdrawal:
		return s.addAuthorization(listed), nil
	case isStored != record.IsWithdrawal:
		return provider.Group{}, nil
	case record.Signer != self.KeyPair.Public() || record.Verify(self.Network) != nil:
		return provider.Group{}, fmt.Errorf("the table listed a forged record of %s", record.Key)
	case isStored:
		// A higher epoch keeps that withdrawal from applying to the new receipt.
		s.setCorrection(record.Key, reinstated)
		_, err := s.passEpoch(record.Epoch)
		return provider.Group{}, err
	}
	return s.signWithdrawal(x.ctx, record)
}

func (s *storeSource) addAuthorization(listed provider.Group) provider.Group {
	if len(listed.Authorization) > 0 || s.service.Table.IsAuthorized(identity.PublicKey{}) {
		return provider.Group{}
	}
	authorization, _ := s.service.Store.ReadAuthorization(listed.Key) // A damaged trailer has none.
	if len(authorization) == 0 {
		return provider.Group{}
	}
	return provider.Group{Key: listed.Key, Records: listed.Records[:1], Authorization: authorization}
}

func (s *storeSource) signWithdrawal(ctx context.Context, receipt provider.Record) (provider.Group, error) {
	self := s.service.Endpoint.Self
	// A node that finds chunks missing at its start may run on an old copy of a live node's directory.
	if !s.service.hasRemovedChunks.Load() && !rpc.Sleep(ctx, duplicateDetectionTime-time.Since(s.service.startTime)) {
		return provider.Group{}, context.Cause(ctx)
	}
	if _, isSuspected := self.GetDuplicate(time.Now()); isSuspected {
		return provider.Group{}, errSuspectedDuplicate
	}
	epoch, err := s.passEpoch(receipt.Epoch)
	if _, isStored := s.service.Store.GetSize(receipt.Key); err != nil || isStored {
		return provider.Group{}, err
	}
	s.setCorrection(receipt.Key, withdrawn)
	withdrawal := provider.NewWithdrawalRecord(self.KeyPair.SignWithdrawal(self.Network, receipt.Key, epoch))
	return provider.Group{Key: receipt.Key, Records: []provider.Record{withdrawal}}, nil
}

// passEpoch returns an epoch, at least the given one, that the store has moved past.
func (s *storeSource) passEpoch(epoch uint64) (uint64, error) {
	s.mu.Lock()
	passedEpoch := s.passedEpoch
	s.mu.Unlock()
	if passedEpoch >= max(epoch, 1) {
		return passedEpoch, nil
	}
	current, err := s.service.Store.AdvanceEpoch(epoch + 1)
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passedEpoch < max(epoch, 1) {
		s.passedEpoch = current - 1
	}
	return s.passedEpoch, nil
}

// signReceipts leaves out the chunks that are damaged, gone or being handed off. It never fails.
func (s *storeSource) signReceipts(keys []chunk.Key) (groups []provider.Group, _ error) {
	self, chunks := s.service.Endpoint.Self, s.service.Store
	for _, key := range keys {
		if s.isUnattested(key) {
			continue
		}
		size, epoch, err := chunks.Attest(key)
		if err != nil {
			s.setCorrection(key, unattested)
			continue
		}
		s.setCorrection(key, published)
		authorization, _ := chunks.ReadAuthorization(key) // A damaged trailer has none.
		groups = append(groups, provider.NewGroup(key, authorization, self.KeyPair.SignReceipt(self.Network, key, uint32(size), epoch, s.nonce)))
	}
	return groups, nil
}
