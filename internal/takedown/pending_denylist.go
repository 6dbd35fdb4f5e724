package takedown

import "time"

// denylistSetupTime is how long after its start a node may still get a denylist, whose lookups need a running node.
const denylistSetupTime = 2 * time.Second

// SetDenylistPending makes IsDenylistPending include the result of isPending, which must not block.
func (s *Service) SetDenylistPending(isPending func() bool) { s.isDenylistPending.Store(&isPending) }

// IsDenylistPending reports whether GetDenylistedBlocks may lack blocks that the operator has denied. s may be nil.
func (s *Service) IsDenylistPending() bool {
	if s == nil {
		return false
	}
	isPending := s.isDenylistPending.Load()
	return isPending != nil && (*isPending)() || time.Since(s.startTime) < denylistSetupTime
}
