package takedown

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A lookup asks lookupPeerCount peers, and takes the union of their signed statements. It ends once lookupQuorum of them
	// have sent all that they have, so one peer can neither hide a statement nor delay the reader.
	lookupPeerCount = 3
	lookupQuorum    = 2
	// firstPageSize keeps each of those peers from sending a large statement.
	firstPageSize = 8 << 10
	// maxLookupSize bounds the statements that name the chunks of one batch.
	maxLookupSize = 8 * MaxWholeSize
)

// lookupAnswer is the last page that a peer has sent.
type lookupAnswer struct {
	bundle
	exchange *exchange
}

// runLookup finishes b.
func (s *Service) runLookup(ctx context.Context, b *batch) {
	var selected selector
	for _, hash := range b.chunks {
		selected.Chunks = append(selected.Chunks, hash.getPrefix())
	}
	local := &storage{set: newSet(maxLookupSize, s.Authorizer.GetRevocationSet())}
	answers := s.collectFirstPages(ctx, local, selected)
	var digests []uint64
	for _, answer := range answers {
		if !answer.HasMore {
			digests = append(digests, answer.Digest)
		}
	}
	for index, answer := range answers {
		if answer.HasMore && len(digests) < lookupQuorum {
			answer.exchange.deadline = time.Now().Add(exchangeTimeout)
			if last, err := answer.exchange.pullPages(ctx, bundle{Selector: selected, Known: local.set.listIDs(selector{})}); err == nil {
				digests = append(digests, last.Digest)
				answers[index].bundle = last
			}
		}
	}
	// A statement may be that of a revoked moderator, which a client has no other reason to learn.
	for _, answer := range answers {
		if local.set.getSummary().size > 0 && !answer.HasMore && answer.RevocationDigest != s.Authorizer.GetRevocationSet().Digest() {
			s.MergeRevocations(ctx, answer.exchange.peer)
			local.set.applyRevocations(s.Authorizer.GetRevocationSet)
		}
	}
	s.lookups.finishBatch(b, local.set.findBlocked(b.chunks...), digests)
}

// collectFirstPages adds the statements of the answers to local.
func (s *Service) collectFirstPages(ctx context.Context, local *storage, selected selector) (answers []lookupAnswer) {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	candidates, startTime := s.samplePollCandidates(), time.Now()
	slices.SortStableFunc(candidates, func(a, b wire.Contact) int { return s.countHandshakes(a) - s.countHandshakes(b) })
	var mutex sync.Mutex
	var calls sync.WaitGroup
	completeCount := 0
	options := rpc.HedgeOptions{Count: lookupPeerCount, Delay: s.Endpoint.GetHedgeDelay(candidates, pollHedgeDelay), Workers: &calls}
	rpc.Hedge(ctx, candidates, options, func(peer wire.Contact) (struct{}, error) {
		x := s.newExchange(peer, local, func(received []Signed) error { return local.set.merge(received, s.certificates) })
		answer, err := x.call(ctx, bundle{Selector: selected, PageSize: firstPageSize})
		if err != nil {
			return struct{}{}, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		answers = append(answers, lookupAnswer{answer, x})
		if !answer.HasMore {
			completeCount++
		}
		if completeCount == lookupQuorum {
			cancel()
		} else {
			time.AfterFunc(getStragglerTimeout(startTime)+majorityTimeout, cancel)
		}
		return struct{}{}, nil
	})
	cancel()
	calls.Wait()
	return answers
}
