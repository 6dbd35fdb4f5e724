package repair

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// rewriterTTL is how long a survey admits the damaged holders that it has found.
	rewriterTTL = time.Minute
	// Each of rewriterSurveyCount workers waits rewriterSurveyDelay after a survey, which bounds the
	// traffic that false requests can cause.
	rewriterSurveyCount, rewriterSurveyDelay = 4, 2 * time.Second
	maxPendingRewriterSurveys                = 64
)

// rewriterList has the holders that may read the withheld blocks of one chunk.
type rewriterList struct {
	holders    []identity.PublicKey
	surveyedAt time.Time
	isPending  bool
}

// AdmitsRewriter reports whether holder may read the withheld blocks of key, to rewrite its replica. If
// not, it schedules a survey of the chunk, which may admit the next request. It does not block.
func (s *Service) AdmitsRewriter(key chunk.Key, holder identity.PublicKey) bool {
	s.rewriterMutex.Lock()
	defer s.rewriterMutex.Unlock()
	list, _ := s.rewriters.Get(key)
	if time.Since(list.surveyedAt) < rewriterTTL && slices.Contains(list.holders, holder) {
		return true
	}
	if !list.isPending && hasReplica(s.Store, key) {
		select {
		case s.rewriterSurveys <- key:
			list.isPending = true
			s.rewriters.Add(key, list)
		default:
		}
	}
	return false
}

func (s *Service) runRewriterSurveys(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = rpc.Sleep(ctx, rewriterSurveyDelay) {
		select {
		case <-ctx.Done():
		case key := <-s.rewriterSurveys:
			holders := s.findRewriters(ctx, key)
			s.rewriterMutex.Lock()
			s.rewriters.Add(key, rewriterList{holders: holders, surveyedAt: time.Now()})
			s.rewriterMutex.Unlock()
		}
	}
}

// findRewriters returns the damaged holders of key. Any node can claim to be one, so it returns none
// unless the chunk is due for a repair, which would send its bytes to another node too.
func (s *Service) findRewriters(ctx context.Context, key chunk.Key) (holders []identity.PublicKey) {
	v, err := s.surveyor.surveyChunk(ctx, key, claimDepth)
	if err != nil {
		return nil
	}
	var states []HolderState
	for _, holder := range v.holders {
		tracked, state := s.assessor.findHolderState(provider.GetHolderTag(holder.contact.Key))
		switch {
		case holder.status == Damaged:
			holders = append(holders, holder.contact.Key)
		case holder.status == Verified || holder.status == Busy:
			states = append(states, HolderState{})
		case holder.status == Unreachable || tracked.State == placement.Verified && holder.contact.Via != nil:
			states = append(states, state) // A relayed denial may be the relay's own.
		}
	}
	if s.assessor.policy.CountMissing(placement.ReplicaCount, states) == 0 {
		return nil
	}
	return holders
}
