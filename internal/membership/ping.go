package membership

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// pingStagger is how long a ping may stay unanswered before the next candidate is pinged too.
const pingStagger = 300 * time.Millisecond

func (s *Service) ping(ctx context.Context, target wire.Contact) (*wire.Pong, error) {
	pong, err := s.Endpoint.Ping(ctx, target)
	if err == nil {
		s.OnPong(ctx, target, pong)
	}
	return pong, err
}

type pingResult struct {
	target wire.Contact
	pong   *wire.Pong
}

func (s *Service) startPing(ctx context.Context, target wire.Contact, results chan<- pingResult) {
	s.workers.Go(func() {
		pong, _ := s.ping(ctx, target)
		results <- pingResult{target: target, pong: pong}
	})
}

// pingFirst returns the first candidate to answer, or a nil Pong. Pings that are still open run
// on, so that the table learns of silent nodes.
func (s *Service) pingFirst(ctx context.Context, candidates []wire.Contact) (wire.Contact, *wire.Pong) {
	results := make(chan pingResult, len(candidates))
	for pendingCount := 0; (pendingCount > 0 || len(candidates) > 0) && ctx.Err() == nil; {
		if len(candidates) > 0 {
			s.startPing(ctx, candidates[0], results)
			candidates, pendingCount = candidates[1:], pendingCount+1
		}
		select {
		case result := <-results:
			if pendingCount--; result.pong != nil {
				return result.target, result.pong
			}
		case <-time.After(pingStagger):
		}
	}
	return wire.Contact{}, nil
}

// pingAll pings targets at once, and returns how many answer within a few round trips.
func (s *Service) pingAll(ctx context.Context, targets []wire.Contact) (answerCount int) {
	results, timeout := make(chan pingResult, len(targets)), time.After(4*pingStagger)
	for _, target := range targets {
		s.startPing(ctx, target, results)
	}
	for range targets {
		select {
		case result := <-results:
			if result.pong != nil {
				answerCount++
			}
		case <-timeout:
			return answerCount
		}
	}
	return answerCount
}
