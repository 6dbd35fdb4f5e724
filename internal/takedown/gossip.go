package takedown

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// fanout is how many peers a node tells of a new statement. Digests in pongs repair any gaps.
	fanout = 8
	// pollInterval without a digest makes a node, such as an idle gateway, ping a peer.
	pollInterval   = 10 * time.Second
	pollHedgeDelay = 300 * time.Millisecond
	// firstPollCount keeps a lost packet, or a peer of the first release, from delaying a new reader.
	firstPollCount = 3
	// pullWorkerCount keeps one slow peer from delaying a takedown.
	pullWorkerCount = 2
	// minRequestCost bounds the number of small requests.
	minRequestCost = maxBundleSize / 16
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
			consumeEvents(ctx, s.needsSpread, func(struct{}) { s.exchangeWithAll(ctx, s.Endpoint.Table.SampleContacts(fanout, routing.Peer.IsLive)) })
		})
	}
	workers.Go(func() { s.pollFirstDigest(ctx) })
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
		s.findUpgradedPeer(ctx)
	}
	if !s.isSynced() {
		s.pollDigest(ctx, firstPollCount)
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

// findUpgradedPeer dials further peers. If a whole neighborhood runs the first release, reads stop waiting.
func (s *Service) findUpgradedPeer(ctx context.Context) {
	var search sync.WaitGroup
	defer search.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search.Go(func() {
		defer cancel()
		_, err := s.Finder.FindClosest(ctx, s.Endpoint.Self.ID, routing.NeighborhoodSize)
		s.compareHandshakes()
		if err == nil && !s.isBehind.Load() {
			s.markSynced()
		}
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
	current := s.getSet()
	if *pong.TakedownDigest == current.digest {
		s.markSynced()
		return
	}
	s.isBehind.Store(true)
	// The difference may be a moderator's revocation, which a client has no other reason to learn.
	differing := differingPeer{contact: peer, hasOtherRevocations: current.digest != 0 && pong.RevocationDigest != current.revocations.Digest()}
	select {
	case s.differingPeers <- differing:
	default: // Exchanges are in progress, and later pongs show any remaining difference.
	}
}

// pollDigest pings peers until count of them have sent a digest.
func (s *Service) pollDigest(ctx context.Context, count int) {
	var pings sync.WaitGroup
	defer pings.Wait()
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	candidates := s.Endpoint.Table.SampleContacts(routing.NeighborhoodSize, routing.Peer.IsLive)
	candidates = append(candidates, s.listOtherBootstrapPeers(candidates)...)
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

func (s *Service) countHandshakes(peer wire.Contact) int {
	if _, hasSession := s.Endpoint.FindSession(peer.Key); hasSession {
		return 0
	}
	return 1
}

func (s *Service) pullStatements(ctx context.Context, peer differingPeer) {
	if peer.hasOtherRevocations {
		s.MergeRevocations(ctx, peer.contact)
	}
	if _, err := s.exchangeStatements(ctx, peer.contact); err != nil && !s.isSynced() {
		rpc.Sleep(ctx, pollHedgeDelay)
		s.pollDigest(ctx, 1)
	}
}

// exchangeStatements pulls what this node lacks, and then pushes what peer lacks.
func (s *Service) exchangeStatements(ctx context.Context, peer wire.Contact) (hasPeerAll bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var absent []Signed
	for range 2 {
		body := bundle{Known: s.getSet().listIDs(), Statements: absent}.encode()
		response, err := s.Endpoint.CallWithBody(ctx, peer, encodeMessage(body), &wire.Takedowns{}, maxBundleSize)
		if err != nil {
			return false, err
		}
		if absent, err = s.receiveBundle(response.Body); err != nil {
			return false, err
		}
		s.markSynced()
		if len(absent) == 0 {
			return true, nil
		}
	}
	return false, nil
}

func encodeMessage(body []byte) transport.Message {
	const maxControlSize = 16 << 10
	if len(body) <= maxControlSize {
		return wire.EncodeWithBody(&wire.Takedowns{}, body, transport.ClassControl)
	}
	return wire.EncodeWithBody(&wire.Takedowns{}, body, transport.ClassUpload)
}

// receiveBundle merges a peer's statements, and returns those that the peer lacks.
func (s *Service) receiveBundle(body []byte) (absent []Signed, err error) {
	received, err := decodeBundle(body)
	if err == nil {
		err = s.mergeStatements(received.Statements)
	}
	// A correct peer can lack a revocation, or have filled its set in another order.
	if err != nil && !errors.Is(err, identity.ErrRevoked) && !errors.Is(err, ErrTooLarge) {
		return nil, err
	}
	return s.getSet().listAbsentFrom(received.Known), nil
}

func (s *Service) handleTakedowns(request *rpc.Request, _ *wire.Takedowns) {
	if request.BodySize > maxBundleSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("takedowns of %d bytes exceed the limit of %d", request.BodySize, maxBundleSize)))
		return
	}
	release := s.gate.Acquire(request.Caller.ID, max(request.BodySize, s.getSet().size, minRequestCost))
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		ctx, cancel := context.WithTimeout(request.Context(), exchangeTimeout)
		defer cancel()
		defer release()
		body, err := request.ReadBody(ctx)
		var absent []Signed
		if err == nil {
			absent, err = s.receiveBundle(body)
		}
		if err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		// Known is the acknowledgment, so it lists only durable statements. Readers get the others too.
		request.Send(encodeMessage(bundle{Known: s.writer.Flush(ctx).listIDs(), Statements: absent}.encode()))
		<-ctx.Done() // The gate also bounds the answers that are being sent.
	})
}
