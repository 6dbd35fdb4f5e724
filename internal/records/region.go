package records

import "github.com/lumen-archive/lumen/internal/keyspace"

// GetCompleteRegion returns the keys for which the table should have every record.
func (s *Service) GetCompleteRegion() keyspace.Set {
	if status := s.Table.GetStatus(); status.IsFull || status.Err != nil || s.isLeaving.Load() {
		return nil
	}
	return s.getCopied()
}
