package takedown

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// fanout is how many peers a node tells of a new statement. Digests in pongs repair any gaps.
	fanout = 8
	// pollInterval without a digest makes a node, such as an idle gateway, ping a peer.
	pollInterval   = 10 * time.Second
	pollHedgeDelay = 300 * time.Millisecond
	// firstPollCount keeps a lost packet, or an outdated peer, from delaying a new reader.
	firstPollCount = 3
	// pullWorkerCount keeps one slow peer from delaying a takedown.
	pullWorkerCount = 2
	// cappedPullHedgeDelay is how long one worker waits for the other's pull under a download cap.
	cappedPullHedgeDelay = 5 * time.Second
	// claimPollInterval is the first delay between the polls of a node that may be behind.
	claimPollInterval = time.Second
)

var errNoDigest = errors.New("the peer keeps no takedowns")

// differingPeer has answered a ping with another digest.
type differingPeer struct {
	contact             wire.Contact
	hasOtherRevocations bool
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range pullWorkerCount {
		workers.Go(func() { consumeEvents(ctx, s.differingPeers, func(peer differingPeer) { s.pullStatements(ctx, peer) }) })
	}
	workers.Go(func() {
		s.writer.Run(ctx, func(err error) { s.Logger.Warn("cannot save the takedowns, and will retry", "error", err) })
	})
	if s.IsStorageNode {
		workers.Go(func() {
			consumeEvents(ctx, s.needsSpread, func(struct{}) {
				if !s.usesLookups() { // A node that is still copying a large set would pull it from each.
					exchangeWithAll(ctx, s.Endpoint.Table.SampleContacts(fanout, routing.Peer.IsLive), 0, s.exchangeStatements)
				}
			})
		})
	}
	workers.Go(func() {
		consumeEvents(ctx, s.lookups.queue, func(b *batch) { workers.Go(func() { s.runLookup(ctx, b) }) })
	})
	workers.Go(func() { s.pollFirstDigest(ctx) })
	workers.Go(func() { consumeEvents(ctx, s.needsPoll, func(struct{}) { s.pollWhileInDoubt(ctx) }) })
	for rpc.Sleep(ctx, pollInterval) {
		if !s.hasRecentDigest.Load() {
			s.pollDigest(ctx, 1)
		}
		s.hasRecentDigest.Store(false)
	}
}

// pollFirstDigest waits for the node's first session. An earlier ping would displace a reader's GET
// from the handshake.
func (s *Service) pollFirstDigest(ctx context.Context) {
	s.watchHandshakes(ctx, func() bool { return s.contactTime.Load() != nil })
	if !s.isSynced() && !s.isBehind.Load() {
		s.findCurrentPeer(ctx)
	}
	if !s.isSynced() {
		s.pollDigest(ctx, firstPollCount)
	}
}

// pollWhileInDoubt asks further peers, which either supply the statements that one has claimed, or outvote it.
func (s *Service) pollWhileInDoubt(ctx context.Context) {
	for count := firstPollCount; rpc.Sleep(ctx, claimPollInterval*time.Duration(count+1-firstPollCount)); count = min(count+1, maxReportCount) {
		if s.lacksCapacity() || s.isSynced() && !s.peerDigests.hasOpenClaim() {
			return
		}
		s.pollDigest(ctx, count)
	}
}

// watchHandshakes returns once the node is synced, isDone returns true or ctx ends.
func (s *Service) watchHandshakes(ctx context.Context, isDone func() bool) {
	for s.compareHandshakes(); !s.isSynced() && !isDone(); s.compareHandshakes() {
		if !rpc.Sleep(ctx, min(time.Millisecond+time.Since(s.startTime)/32, pollHedgeDelay)) {
			return
		}
	}
}

// findCurrentPeer dials further peers, because the first ones are outdated.
func (s *Service) findCurrentPeer(ctx context.Context) {
	var search sync.WaitGroup
	defer search.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search.Go(func() {
		defer cancel()
		_, _ = s.Finder.FindClosest(ctx, s.Endpoint.Self.ID, routing.NeighborhoodSize) // Only its sessions matter.
		s.compareHandshakes()
	})
	s.watchHandshakes(ctx, s.isBehind.Load)
}

func consumeEvents[Event any](ctx context.Context, events <-chan Event, handle func(Event)) {
	for {
		select {
		case <-ctx.Done():
			return
		case event := <-events:
			handle(event)
		}
	}
}

// ObservePong starts an exchange with peer if its statements differ. It does not block.
func (s *Service) ObservePong(peer wire.Contact, pong *wire.Pong) {
	if pong.TakedownDigest == nil {
		return
	}
	s.hasRecentDigest.Store(true)
	s.recordSize(peer, pong)
	current := s.getSummary()
	s.peerDigests.recordDigest(peer.ID, *pong.TakedownDigest, current.digest)
	if *pong.TakedownDigest == current.digest {
		s.markSyncedUnlessBehind()
		return
	}
	s.markBehind()
	if s.usesLookups() {
		s.markReady()
	}
	if !s.canCopy(pong) {
		return
	}
	// The difference may be a moderator's revocation, which a client has no other reason to learn.
	differing := differingPeer{contact: peer, hasOtherRevocations: current.digest != 0 && pong.RevocationDigest != current.revocations.Digest()}
	select {
	case s.differingPeers <- differing:
	default: // Exchanges are in progress, and later pongs show any remaining difference.
	}
}

// recordSize takes a pong that has a digest.
func (s *Service) recordSize(peer wire.Contact, pong *wire.Pong) {
	s.peerSizes.recordSize(peer.ID, getSetSize(pong))
	s.lookups.setNetworkDigest(*pong.TakedownDigest)
	s.advertiseTakedowns()
}

// getSetSize returns 0 for a5fea08, whose set every node can copy.
func getSetSize(pong *wire.Pong) uint64 { return *cmp.Or(pong.TakedownSize, new(uint64)) }

func (s *Service) canCopy(pong *wire.Pong) bool {
	return !s.lacksCapacity() && getSetSize(pong) <= uint64(s.set.sizeLimit)
}

// ConfirmTakedown is IsTakenDown after holder has withheld a range that begins at blockIndex. Unless a known takedown
// covers that block, it first pulls the holder's statements if they differ, because a client learns of a takedown up to pollInterval later.
func (s *Service) ConfirmTakedown(ctx context.Context, holder wire.Contact, key chunk.Key, blockIndex int) bool {
	if start := blockIndex * chunk.BlockSize; s.IsBlockTakenDown(key, start, start+chunk.BlockSize) {
		return true
	}
	// After a failure, the known statements decide.
	if s.usesLookups() {
		s.lookups.forget(hashChunkKey(key))
		blocked, _ := s.lookups.waitForRanges(ctx, []Hash{hashChunkKey(key)}, refreshPullTimeout)
		return blocked.Overlaps(key, 0, chunk.MaxSize)
	}
	peer := *cmp.Or(holder.Via, &holder)
	_, _, _ = s.confirmations.Do(string(peer.ID[:]), func() (any, error) {
		pong, err := s.Endpoint.Ping(ctx, peer)
		if err == nil && pong.TakedownDigest == nil { // An outdated relay offers no statements.
			exchangeWithAll(ctx, s.Endpoint.Table.SampleContacts(routing.NeighborhoodSize, routing.Peer.IsLive), 0, s.exchangeStatements)
		} else if err == nil && *pong.TakedownDigest != s.getSummary().digest {
			return s.exchangeStatements(ctx, peer)
		}
		return nil, err
	})
	return s.IsTakenDown(key)
}

// pollDigest pings peers until count of them have sent a digest.
func (s *Service) pollDigest(ctx context.Context, count int) {
	var pings sync.WaitGroup
	defer pings.Wait()
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	candidates := s.samplePollCandidates()
	if !s.isSynced() {
		slices.SortStableFunc(candidates, func(a, b wire.Contact) int { return s.countHandshakes(a) - s.countHandshakes(b) })
	}
	rpc.Hedge(ctx, candidates, rpc.HedgeOptions{Count: count, Delay: pollHedgeDelay, Workers: &pings}, func(peer wire.Contact) (*wire.Pong, error) {
		pong, err := s.Endpoint.Ping(ctx, peer)
		if err != nil || pong.TakedownDigest == nil {
			return nil, errors.Join(err, errNoDigest)
		}
		s.ObservePong(peer, pong)
		return pong, nil
	})
}

func (s *Service) samplePollCandidates() []wire.Contact {
	candidates := s.Endpoint.Table.SampleContacts(routing.NeighborhoodSize, routing.Peer.IsLive)
	return append(candidates, s.listOtherBootstrapPeers(candidates)...)
}

func (s *Service) countHandshakes(peer wire.Contact) int {
	if _, hasSession := s.Endpoint.FindSession(peer.Key); hasSession {
		return 0
	}
	return 1
}

func (s *Service) pullStatements(ctx context.Context, peer differingPeer) {
	// One slow peer must not take every worker.
	if _, isPulling := s.pulledPeers.LoadOrStore(peer.contact.ID, nil); isPulling {
		return
	}
	defer s.pulledPeers.Delete(peer.contact.ID)
	if peer.hasOtherRevocations && s.MergeRevocations(ctx, peer.contact) {
		s.writer.NotifyChange() // A client stores no revocations, so it has to drop the statements that they void.
	}
	// Concurrent pulls fetch the same statements, which a download cap or a large set makes costly.
	if s.Endpoint.Transport.DownloadCap.GetRate() > 0 || s.usesLookups() {
		select {
		case s.cappedPullSlot <- struct{}{}:
			defer func() { <-s.cappedPullSlot }()
		case <-time.After(cappedPullHedgeDelay):
			if s.usesLookups() && s.isPulling() {
				return
			}
		case <-ctx.Done():
			return
		}
	}
	_, _ = s.exchangeStatements(ctx, peer.contact) // After a failure, pollWhileInDoubt starts another.
}
