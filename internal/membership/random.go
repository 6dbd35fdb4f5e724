package membership

import (
	"math/rand/v2"
	"sync"
	"time"
)

// lockedSource makes a rand.Rand safe for concurrent use.
type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

// addJitter returns 0.5 to 1.5 times interval.
func (s *Service) addJitter(interval time.Duration) time.Duration {
	return interval/2 + time.Duration(s.Random.Int64N(int64(interval)))
}
