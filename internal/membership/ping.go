package membership

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// minHedgeDelay is how long a ping may stay unanswered before further candidates are pinged too.
const minHedgeDelay = 300 * time.Millisecond

func (s *Service) ping(ctx context.Context, target wire.Contact) (*wire.Pong, error) {
	pong, err := s.Endpoint.Ping(ctx, target)
	if err == nil {
		s.OnPong(ctx, target, pong)
	}
	return pong, err
}

// pingFirst returns the first candidate to answer, or a nil Pong.
func (s *Service) pingFirst(ctx context.Context, candidates []wire.Contact) (wire.Contact, *wire.Pong) {
	type answer struct {
		sender wire.Contact
		pong   *wire.Pong
	}
	options := rpc.HedgeOptions{Count: 1, Delay: s.Endpoint.GetHedgeDelay(candidates, minHedgeDelay), Workers: &s.workers}
	answers := rpc.Hedge(ctx, candidates, options, func(target wire.Contact) (answer, error) {
		pong, err := s.ping(ctx, target)
		return answer{target, pong}, err
	})
	if len(answers) == 0 {
		return wire.Contact{}, nil
	}
	return answers[0].sender, answers[0].pong
}

// pingAll pings targets at once, and returns how many answer within a few round trips.
func (s *Service) pingAll(ctx context.Context, targets []wire.Contact) (answerCount int) {
	timeout := 4 * s.Endpoint.GetHedgeDelay(targets, minHedgeDelay)
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options := rpc.HedgeOptions{Count: len(targets), Delay: timeout, Workers: &s.workers}
	return len(rpc.Hedge(waitCtx, targets, options, func(target wire.Contact) (*wire.Pong, error) { return s.ping(ctx, target) }))
}
