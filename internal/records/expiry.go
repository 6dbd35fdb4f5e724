package records

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// These are multiples of Config.AbsenceTimeout.
const (
	// departureFactor gives the absence after which a holder has departed, and the TTL of a withdrawal.
	departureFactor = 2
	// abandonmentFactor gives the absence after which a key without authorization loses even its last holders.
	abandonmentFactor = 20
	// absentTTLFactor gives the time for which an absent holder is remembered after the last sign of it.
	absentTTLFactor = 7
)

// maxExpiryInterval is shorter than most sessions of a home node.
const maxExpiryInterval = 10 * time.Minute

// absentHolder is a holder whose surplus receipts this node does not copy.
type absentHolder struct {
	expiresAt time.Time
	// isObserved means that this node has itself seen the absence. Only those holders are reported to
	// neighbors, so that a report cannot circulate for ever.
	isObserved bool
}

func (s *Service) isPresent(holder provider.HolderTag) bool {
	absence, isKnown := s.GetAbsence(holder)
	return isKnown && absence < s.AbsenceTimeout
}

func (s *Service) addAbsentHolder(holder provider.HolderTag, isObserved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Reports from neighbors leave room for this node's own observations.
	limit := wire.MaxAbsentHolders / 2
	if isObserved {
		limit = wire.MaxAbsentHolders - 1 // A drain adds the node itself.
	}
	known, isKnown := s.absent[holder]
	if (isKnown || len(s.absent) < limit) && (isObserved || !known.isObserved) {
		s.absent[holder] = absentHolder{expiresAt: time.Now().Add(absentTTLFactor * s.AbsenceTimeout), isObserved: isObserved}
	}
}

// listAbsentHolders returns the observed absent holders and, if includesReported is set, the others too.
func (s *Service) listAbsentHolders(includesReported bool) reconcile.AbsentSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	set, now := make(reconcile.AbsentSet), time.Now()
	for holder, state := range s.absent {
		if absence, isKnown := s.GetAbsence(holder); isKnown && absence == 0 || now.After(state.expiresAt) {
			delete(s.absent, holder)
		} else if state.isObserved || includesReported {
			set[holder] = true
		}
	}
	return set
}

// noteSurplusHolders presumes that an unknown holder is absent if a neighbor offers its receipt for a key
// that has enough present holders. A table that was offline for weeks offers many.
func (s *Service) noteSurplusHolders(offered provider.Group) {
	presentCount := 0
	for _, holder := range s.Table.Find(offered.Key).Holders {
		if s.isPresent(provider.GetHolderTag(holder)) {
			presentCount++
		}
	}
	if presentCount < placement.ReplicaCount {
		return
	}
	for _, holder := range offered.ListHolders() {
		if _, isKnown := s.GetAbsence(holder); !isKnown {
			s.addAbsentHolder(holder, false)
		}
	}
}

// runExpiry deletes the receipts of departed holders, and old withdrawals.
func (s *Service) runExpiry(ctx context.Context) {
	var withdrawalsDueAt time.Time
	for rpc.Sleep(ctx, s.addJitter(min(max(s.AbsenceTimeout/8, time.Second), maxExpiryInterval))) {
		err := s.dropDepartedHolders()
		// The age of a withdrawal is only on disk.
		if time.Now().After(withdrawalsDueAt) {
			withdrawalsDueAt = time.Now().Add(s.AbsenceTimeout / 4)
			err = errors.Join(err, s.expireWithdrawals())
		}
		if err != nil {
			s.Logger.Debug("cannot expire provider records", "error", err)
		}
	}
}

// holderState is a cached result of Config.GetAbsence.
type holderState struct {
	absence   time.Duration
	isPresent bool
}

// getDropAbsence returns the absence after which a key drops a holder's receipt. A key that may be a
// saved chunk keeps its last holders, since their receipts are the only sign that it exists.
func getDropAbsence(holderCount, presentCount int, isAuthorized bool, absenceTimeout time.Duration) time.Duration {
	switch {
	case presentCount >= placement.ReplicaCount || !isAuthorized && holderCount < placement.ReplicaCount:
		return departureFactor * absenceTimeout
	case !isAuthorized:
		return abandonmentFactor * absenceTimeout
	}
	return math.MaxInt64
}

func (s *Service) dropDepartedHolders() error {
	index, states := s.Table.GetIndex(), make(map[provider.HolderTag]holderState)
	for _, holder := range index.ListHolders() {
		tag := provider.GetHolderTag(holder)
		states[tag] = s.observeHolder(tag)
	}
	hasDeparted := func(holder provider.HolderTag) bool {
		return states[holder].absence >= departureFactor*s.AbsenceTimeout
	}
	var keys []chunk.Key
	dropAbsences := make(map[chunk.Key]time.Duration)
	scanErr := index.ScanHeldBy(keyspace.Set{keyspace.All}, hasDeparted, func(entry *provider.IndexEntry) bool {
		presentCount, longest := 0, time.Duration(0)
		for _, holder := range entry.Holders {
			if states[holder].isPresent {
				presentCount++
			}
			longest = max(longest, states[holder].absence)
		}
		if limit := getDropAbsence(len(entry.Holders), presentCount, s.Table.IsAuthorized(entry.Publisher), s.AbsenceTimeout); longest >= limit {
			keys = append(keys, entry.Key)
			dropAbsences[entry.Key] = limit
		}
		return true
	})
	return errors.Join(scanErr, s.Table.Remove(keys, func(record provider.Record) bool {
		return states[provider.GetHolderTag(record.Signer)].absence >= dropAbsences[record.Key]
	}))
}

func (s *Service) observeHolder(holder provider.HolderTag) holderState {
	absence, isKnown := s.GetAbsence(holder)
	if absence >= s.AbsenceTimeout {
		s.addAbsentHolder(holder, true)
	}
	return holderState{absence: absence, isPresent: isKnown && absence < s.AbsenceTimeout}
}

func (s *Service) expireWithdrawals() error {
	if s.Table.GetStatus().WithdrawalCount == 0 {
		return nil
	}
	var keys []chunk.Key
	scanErr := s.Table.Scan(keyspace.Set{keyspace.All}, func(entry *provider.IndexEntry) bool {
		if entry.WithdrawalCount > 0 {
			keys = append(keys, entry.Key)
		}
		return true
	})
	return errors.Join(scanErr, s.Table.ExpireWithdrawals(keys, departureFactor*s.AbsenceTimeout))
}
