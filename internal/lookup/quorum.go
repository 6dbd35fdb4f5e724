package lookup

import "time"

// HasReadQuorum is the former name of IsComplete.
func (s *Search) HasReadQuorum(now time.Time) bool { return s.IsComplete(now) }
