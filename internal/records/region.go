package records

import "github.com/lumen-archive/lumen/internal/keyspace"

// GetCompleteRegion returns the keys for which the table should have every record.
func (s *Service) GetCompleteRegion() keyspace.Set {
	if status := s.Table.GetStatus(); status.IsFull || status.Err != nil || s.isLeaving.Load() {
		return nil
	}
	return s.GetCopiedRegion().Subtract(s.getGapSpan())
}

// getGapSpan returns at most one range, which covers the gaps in the copied keys. Separate ranges would
// each end a page of a listing.
func (s *Service) getGapSpan() keyspace.Set {
	gaps := s.Table.GetGaps().Intersect(s.GetCopiedRegion())
	if len(gaps) == 0 {
		return nil
	}
	return keyspace.Set{{First: gaps[0].First, Last: gaps[len(gaps)-1].Last}}
}
