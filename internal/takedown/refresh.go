package takedown

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// majorityTimeout is how long Refresh waits for a majority after the first pong, beyond the straggler timeout.
	majorityTimeout = 2 * time.Second
	// refreshPullTimeout bounds the transfer of statements in Refresh.
	refreshPullTimeout = 10 * time.Second
	refreshHedgeDelay  = 3 * time.Second
)

// Refresh pulls the statements that peers have at the time of the call. Unlike Publish, it needs no quorum:
// it returns ErrOutdated only if no peer answers, or if most digests are of statements that do not arrive.
func (s *Service) Refresh(ctx context.Context) error {
	peersByDigest, digestCount, err := s.collectDigests(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, refreshPullTimeout)
	defer cancel()
	for {
		unmergedCount := s.pullDigests(ctx, peersByDigest)
		if 2*unmergedCount <= digestCount {
			return nil
		}
		if !rpc.Sleep(ctx, claimPollInterval) {
			return fmt.Errorf("%w: %d of %d peers have other statements", ErrOutdated, unmergedCount, digestCount)
		}
	}
}

// collectDigests pings live peers and the bootstrap peers, to which Publish sends every statement directly.
// digestCount is the number of peers in peersByDigest. Peers of the first release have no digest.
func (s *Service) collectDigests(ctx context.Context) (peersByDigest map[uint64][]wire.Contact, digestCount int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, startTime := s.samplePollCandidates(), time.Now()
	peersByDigest = make(map[uint64][]wire.Contact)
	legacyCount := 0
	var mutex sync.Mutex
	var pings sync.WaitGroup
	for _, peer := range peers {
		pings.Go(func() {
			pong, err := s.Endpoint.Ping(ctx, peer)
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if digest := pong.TakedownDigest; digest != nil {
				peersByDigest[*digest] = append(peersByDigest[*digest], peer)
				digestCount++
			} else {
				legacyCount++
			}
			timeout := getStragglerTimeout(startTime)
			if 2*digestCount <= len(peers)-legacyCount {
				timeout += majorityTimeout
			}
			time.AfterFunc(timeout, cancel)
		})
	}
	pings.Wait()
	if digestCount+legacyCount == 0 {
		return nil, 0, fmt.Errorf("%w: none of %d peers answered", ErrOutdated, len(peers))
	}
	return peersByDigest, digestCount, nil
}

// pullDigests exchanges statements with one peer of each digest other than this node's. It returns the
// number of peers of the digests for which that failed.
func (s *Service) pullDigests(ctx context.Context, peersByDigest map[uint64][]wire.Contact) int {
	var attempts, pulls sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options := rpc.HedgeOptions{Count: 1, Delay: refreshHedgeDelay, Workers: &attempts}
	var unmergedCount atomic.Int64
	for digest, peers := range peersByDigest {
		if digest == s.getSet().digest {
			continue
		}
		pulls.Go(func() {
			results := rpc.Hedge(ctx, peers, options, func(peer wire.Contact) (bool, error) { return s.exchangeStatements(ctx, peer) })
			if len(results) == 0 && digest != s.getSet().digest {
				unmergedCount.Add(int64(len(peers)))
			}
		})
	}
	pulls.Wait()
	return int(unmergedCount.Load())
}
