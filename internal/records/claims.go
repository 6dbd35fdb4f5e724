package records

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// maxUnconfirmedZones bounds the lookups that false claims can add to an audit.
const maxUnconfirmedZones = 8

// ReportStaleReceipts is ReportRemoved for a peer's unproved claim that this node has had chunks whose keys
// have the given positions. It is how a node with an emptied or old disk finds its receipts of distant keys.
func (s *Service) ReportStaleReceipts(positions ...uint64) {
	var region keyspace.Set
	for _, position := range slices.Sorted(slices.Values(positions)) {
		if !region.Contains(position) {
			region = region.Append(keyspace.NewPrefix(position, suspectPrefixBits))
		}
	}
	s.addClaimed(region)
}

func (s *Service) addClaimed(region keyspace.Set) {
	if len(region) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claimed = s.claimed.Union(region)
	rpc.Signal(s.claimDue)
}

func (s *Service) takeClaimed() keyspace.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	claimed := s.claimed
	s.claimed = nil
	return claimed
}

// auditClaims withdraws the stale receipts among the claimed keys, one random zone after another. It leaves
// the rest to the next audit once maxUnconfirmedZones have had none.
func (s *Service) auditClaims(ctx context.Context, level effort) error {
	remaining := s.takeClaimed()
	if len(remaining) == 0 {
		return nil
	}
	defer func() { s.addClaimed(remaining) }()
	if err := errors.Join(s.Store.Err(), ctx.Err()); err != nil {
		return err
	}
	meter, random := &trafficMeter{endpoint: s.Endpoint}, s.forkRandom()
	defer s.logTask("claims", meter, time.Now(), s.Table.CountRecords())
	for unconfirmedCount := 0; len(remaining) > 0 && unconfirmedCount < maxUnconfirmedZones; {
		source := s.newStoreSource(remaining)
		p := &publication{source: source, meter: meter, effort: level, destinations: make(map[identity.NodeID]*destination)}
		s.prepareAudit(p)
		zone, err := p.publishAround(ctx, remaining[random.IntN(len(remaining))].GetFirstKey(), remaining)
		if err := errors.Join(err, s.checkAudit(p), ctx.Err()); err != nil {
			return err
		}
		remaining = remaining.Subtract(zone)
		if len(source.listCorrections(withdrawn)) == 0 {
			unconfirmedCount++
		}
	}
	return nil
}
