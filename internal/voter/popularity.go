package voter

import (
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A name is popular from its popularQueryCount-th query in one popularityWindow to the end of the next.
	popularQueryCount = 32
	popularityWindow  = time.Second
	// maxCountedNameCount bounds the names of one window.
	maxCountedNameCount = 4096
	// maxPopularAnswerCount bounds the answers for popular names that wait for the uplink or for an acknowledgment.
	maxPopularAnswerCount = 4096
)

// popularity finds the names whose answers have to yield the uplink to those of other names, and to chunks.
// It is safe for concurrent use.
type popularity struct {
	mu                sync.Mutex
	windowStart       time.Time
	current, previous map[chunk.Key]int
}

// recordQueries reports whether all requests ask for popular names.
func (p *popularity) recordQueries(now time.Time, requests []wire.ShardRequest) (arePopular bool) {
	arePopular = len(requests) > 0
	for _, request := range requests {
		// A reservation is no read: the publisher of a popular name must not wait behind its readers.
		isPopular := request.Name != nil && request.Name.Claim == nil && p.recordQuery(now, request.Name.Subject)
		arePopular = arePopular && isPopular
	}
	return arePopular
}

func (p *popularity) recordQuery(now time.Time, subject chunk.Key) (isPopular bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if age := now.Sub(p.windowStart); age >= popularityWindow {
		p.previous, p.current, p.windowStart = p.current, make(map[chunk.Key]int), now
		if age >= 2*popularityWindow {
			p.previous = nil
		}
	}
	if p.current[subject] > 0 || len(p.current) < maxCountedNameCount {
		p.current[subject]++
	}
	return max(p.current[subject], p.previous[subject]) >= popularQueryCount
}
