package repair

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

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
	return s.rewriters.admitsHolder(key, holder)
}

// rewriterAdmission remembers the damaged holders that surveys have found.
type rewriterAdmission struct {
	isStored      func(chunk.Key) bool
	findRewriters func(context.Context, chunk.Key) []identity.PublicKey
	surveys       chan chunk.Key

	mutex sync.Mutex // Makes each update of lists atomic.
	lists *lru.Cache[chunk.Key, rewriterList]
}

func newRewriterAdmission(isStored func(chunk.Key) bool, findRewriters func(context.Context, chunk.Key) []identity.PublicKey) *rewriterAdmission {
	a := &rewriterAdmission{isStored: isStored, findRewriters: findRewriters, surveys: make(chan chunk.Key, maxPendingRewriterSurveys)}
	a.lists, _ = lru.New[chunk.Key, rewriterList](maxDelayedChunks) // Only a size below 1 is an error.
	return a
}

func (a *rewriterAdmission) admitsHolder(key chunk.Key, holder identity.PublicKey) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	list, _ := a.lists.Get(key)
	if time.Since(list.surveyedAt) < rewriterTTL && slices.Contains(list.holders, holder) {
		return true
	}
	if !list.isPending && a.isStored(key) {
		select {
		case a.surveys <- key:
			list.isPending = true
			a.lists.Add(key, list)
		default:
		}
	}
	return false
}

func (a *rewriterAdmission) runSurveys(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = rpc.Sleep(ctx, rewriterSurveyDelay) {
		select {
		case <-ctx.Done():
		case key := <-a.surveys:
			holders := a.findRewriters(ctx, key)
			a.mutex.Lock()
			a.lists.Add(key, rewriterList{holders: holders, surveyedAt: time.Now()})
			a.mutex.Unlock()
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
