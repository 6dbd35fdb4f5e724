package repair

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// withdrawalDelay lets one report cover the withdrawals of one audit, and the receipts that replace them.
	withdrawalDelay = 2 * time.Second
	// maxWithdrawnKeys bounds the reports that wait for that delay.
	maxWithdrawnKeys = 1024
)

// ReportWithdrawal says that the provider table has lost a holder of key. Unlike an absence, that is
// final, so the repair need not wait for a scan. It does not block.
func (s *Service) ReportWithdrawal(key chunk.Key) {
	select {
	case s.withdrawnKeys <- key:
	default: // The next scan finds the shortage.
	}
}

// runWithdrawalReports does the part of scanRecords that concerns the withdrawn keys.
func (s *Service) runWithdrawalReports(ctx context.Context) {
	for {
		keys := make(map[chunk.Key]bool)
		select {
		case <-ctx.Done():
			return
		case key := <-s.withdrawnKeys:
			keys[key] = true
		}
		if !s.Endpoint.Throttle.Wait(ctx, withdrawalDelay) {
			return
		}
		for range len(s.withdrawnKeys) {
			keys[<-s.withdrawnKeys] = true
		}
		self := s.Endpoint.Self.ID
		neighbors := s.Endpoint.Table.FindClosest(routing.Query{Target: self, Count: 4 * routing.NeighborhoodSize})
		var reports []report
		for key := range keys {
			if computeKeeperDelay(key, self, neighbors) > 0 {
				continue
			}
			if candidates, missingCount := s.assessRecordedHolders(key); missingCount > 0 && len(candidates) > 0 {
				reports = append(reports, newReport(key, candidates, missingCount, 0))
			}
		}
		slices.SortFunc(reports, compareUrgency)
		s.sendReports(ctx, reports)
	}
}

// assessRecordedHolders is assessHolders that presumes a holder to be present until its first probe.
func (s *Service) assessRecordedHolders(key chunk.Key) (candidates []wire.Contact, missingCount int) {
	var absences []time.Duration
	for _, signer := range s.Table.Find(key).Holders {
		holder, absence := s.presence.findHolder(provider.GetHolderTag(signer))
		if holder.State == placement.Unknown {
			holder.Contact, absence = newContact(signer), 0
			if known, isKnown := s.Endpoint.Table.Find(signer.ID()); isKnown {
				holder.Contact = known.Contact
			}
		}
		if holder.State != placement.Absent {
			candidates = append(candidates, holder.Contact)
		}
		absences = append(absences, absence)
	}
	return candidates, s.config.CountMissing(absences)
}
