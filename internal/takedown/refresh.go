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
	pongs, err := s.collectPongs(ctx, s.samplePollCandidates())
	if err != nil {
		return err
	}
	s.lookups.forgetAll()
	if s.usesLookups() {
		return nil
	}
	digestCount, peersByDigest := len(pongs), make(map[uint64][]wire.Contact)
	for _, pong := range pongs {
		peersByDigest[*pong.TakedownDigest] = append(peersByDigest[*pong.TakedownDigest], pong.peer)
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

// peerPong is a pong that has a digest, and its sender.
type peerPong struct {
	*wire.Pong
	peer wire.Contact
}

// collectPongs pings peers, and fails if none of them sends a digest.
func (s *Service) collectPongs(ctx context.Context, peers []wire.Contact) (pongs []peerPong, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, sourceCount := time.Now(), len(peers)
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
			if pong.TakedownDigest != nil {
				pongs = append(pongs, peerPong{pong, peer})
				s.recordSize(peer, pong)
			} else {
				sourceCount--
			}
			timeout := getStragglerTimeout(startTime)
			if 2*len(pongs) <= sourceCount {
				timeout += majorityTimeout
			}
			time.AfterFunc(timeout, cancel)
		})
	}
	pings.Wait()
	if len(pongs) == 0 {
		return nil, fmt.Errorf("%w: none of %d peers offered them", ErrOutdated, len(peers))
	}
	if s.usesLookups() {
		s.markBehind()
		s.markReady()
	}
	return pongs, nil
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
		if digest == s.getSummary().digest {
			continue
		}
		pulls.Go(func() {
			results := rpc.Hedge(ctx, peers, options, func(peer wire.Contact) (bool, error) { return s.exchangeStatements(ctx, peer) })
			if len(results) == 0 && digest != s.getSummary().digest {
				unmergedCount.Add(int64(len(peers)))
			}
		})
	}
	pulls.Wait()
	return int(unmergedCount.Load())
}
