package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// revocationFanout is how many peers a node tells of a new list. Pings repair any gaps.
	revocationFanout = 8
	// revocationTimeout bounds one call.
	revocationTimeout = 10 * time.Second
	// maxRevocationCallCount allows for the largest set, and a first call that only compares.
	maxRevocationCallCount = 24
	// These bound the requests in memory, and the number of small ones.
	maxRevocationBytes = 8 * identity.MaxUnpagedSetSize
	minRevocationCost  = identity.MaxUnpagedSetSize / 8
)

var errRevocationsDiffer = errors.New("the peer has not saved this node's revocations")

// findRecipients counts voters and bootstrap peers as known nodes, because a partition does not remove them from their lists.
func (n *Node) findRecipients(ctx context.Context) (lookup.Recipients, error) {
	listCtx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	voters := n.voters.ListVoters(listCtx) // A network that is not founded has none.
	var bootstrapIDs []identity.NodeID
	for _, peer := range n.config.Network.Bootstrap {
		bootstrapIDs = append(bootstrapIDs, peer.Key.ID())
	}
	return n.finder.FindRecipients(ctx, voters, bootstrapIDs)
}

// PublishRevocations gives a root-signed list to its neighbors and the voters, which pass it on to all
// others. It returns nil only if most of them have saved every known revocation.
func (n *Node) PublishRevocations(ctx context.Context, signed []byte) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	if _, _, err := n.revocations.adoptRevocations(signed, newListDecoder(n.config.Network)); err != nil {
		return err
	}
	recipients, err := n.findRecipients(ctx)
	if err != nil {
		return fmt.Errorf("publish revocations: %w", err)
	}
	// The first round collects what any node knows, and the second confirms the union.
	n.revocationExchange.exchangeRevocations(ctx, recipients.Targets)
	recipients = recipients.IncludeVoters()
	if answerCount := len(n.revocationExchange.exchangeRevocations(ctx, recipients.Targets)); answerCount < recipients.CountRequired(0) {
		return fmt.Errorf("only %d of %d nodes confirmed the revocations, which may be in force on this side of a partition alone; try again, "+
			"after `lumen network repair` if the others are gone for good", answerCount, recipients.ExpectedCount)
	}
	return nil
}

// PullRevocations merges the revocations of a few peers, if they answer. A client does not follow them by itself.
func (n *Node) PullRevocations(ctx context.Context) {
	const peerCount = 3
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	peers := slices.Concat(n.endpoint.Table.SampleContacts(peerCount, routing.Peer.IsLive), n.finder.SampleBootstrapPeers(peerCount))
	n.revocationExchange.exchangeRevocations(ctx, peers[:min(len(peers), peerCount)])
}

// revocationExchange merges the revocations of this node with those of its peers.
type revocationExchange struct {
	store    *revocationStore
	network  *identity.Network
	endpoint *rpc.Endpoint
	// gate bounds the requests of peers.
	gate *rpc.Gate
}

func newRevocationExchange(store *revocationStore, network *identity.Network, endpoint *rpc.Endpoint) *revocationExchange {
	return &revocationExchange{store: store, network: network, endpoint: endpoint, gate: rpc.NewGate(maxRevocationBytes, identity.MaxUnpagedSetSize)}
}

// runPushes sends each change of the revocations to the nodes that are attached to relay. They are in no
// routing table, so the fanout omits them. Pushes overlap, so that an unresponsive node does not delay the next change.
func (e *revocationExchange) runPushes(ctx context.Context, relay *nat.Relay) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.store.changed:
			pushes.Go(func() { e.exchangeRevocations(ctx, relay.ListAttached(e.endpoint.Self.ID, math.MaxInt)) })
		}
	}
}

func (e *revocationExchange) mergePeerRevocations(ctx context.Context, peer wire.Contact) (hasAnswered bool) {
	return len(e.exchangeRevocations(ctx, []wire.Contact{peer})) > 0
}

// exchangeRevocations returns the targets that have saved this node's revocations, and sent theirs.
func (e *revocationExchange) exchangeRevocations(ctx context.Context, targets []wire.Contact) (confirmed []wire.Contact) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, target := range targets {
		calls.Go(func() {
			if e.exchangeRevocationSet(ctx, target) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				confirmed = append(confirmed, target)
			}
		})
	}
	calls.Wait()
	return confirmed
}

// exchangeRevocationSet sends pages in both directions until target has saved the set of this node.
func (e *revocationExchange) exchangeRevocationSet(ctx context.Context, target wire.Contact) error {
	// The first call offers a small set whole, which saves a round trip, and nothing of a large one.
	const maxOfferedCount = 2
	var peerIDs []uint64
	if ids := e.store.authorizer.GetRevocationSet().ListIDs(); len(ids) > maxOfferedCount {
		peerIDs = ids
	}
	for range maxRevocationCallCount {
		offered := e.store.authorizer.GetRevocationSet()
		answer, err := e.callWithRevocations(ctx, target, offered, peerIDs)
		if err != nil {
			return err
		}
		merged := e.store.authorizer.GetRevocationSet()
		if answer.SavedDigest == merged.Digest() {
			return nil
		}
		if merged == offered && slices.Equal(answer.KnownIDs, peerIDs) {
			break
		}
		peerIDs = answer.KnownIDs
	}
	return errRevocationsDiffer
}

// callWithRevocations sends the lists of offered that are not in peerIDs, and adopts those of the answer.
func (e *revocationExchange) callWithRevocations(ctx context.Context, target wire.Contact, offered *identity.RevocationSet, peerIDs []uint64) (answer wire.MergeRevocations, _ error) {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	request := &wire.MergeRevocations{IsPaged: true, KnownIDs: offered.ListIDs()}
	message := wire.EncodeWithBody(request, offered.EncodePage(peerIDs), transport.ClassMaintenance)
	response, err := e.endpoint.CallWithBody(ctx, target, message, &answer, identity.MaxUnpagedSetSize)
	if err != nil {
		return answer, err
	}
	received, _, err := e.store.adoptRevocations(response.Body, e.network.DecodeRevocationSet)
	if err == nil && !answer.IsPaged {
		answer = wire.MergeRevocations{KnownIDs: received.ListIDs(), SavedDigest: received.Digest()}
	}
	return answer, err
}

func (e *revocationExchange) compareRevocations(ctx context.Context, peer wire.Contact, pong *wire.Pong) {
	set := e.store.authorizer.GetRevocationSet()
	serial, _ := set.GetLatest()
	if serial != pong.RevocationSerial || pong.RevocationDigest != set.Digest() {
		e.exchangeRevocations(ctx, []wire.Contact{peer})
	}
}

// handleMergeRevocations adopts the body of request, answers, and passes any change on until nodeCtx ends.
func (e *revocationExchange) handleMergeRevocations(nodeCtx context.Context, request *rpc.Request, message *wire.MergeRevocations) {
	if !message.IsPaged && len(e.store.authorizer.GetRevocationSet().ListIDs()) > identity.MaxUnpagedListCount {
		request.Reply(wire.NewReject(wire.ReasonUnsupported, errors.New("the network's revocations exceed what this release can receive; upgrade it")))
		return
	}
	if request.BodySize > identity.MaxUnpagedSetSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("revocations of %d bytes exceed the limit of %d", request.BodySize, identity.MaxUnpagedSetSize)))
		return
	}
	release := e.gate.Acquire(request.Caller.ID, max(request.BodySize, minRevocationCost))
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		ctx, cancel := context.WithTimeout(request.Context(), revocationTimeout)
		defer cancel()
		body, err := request.ReadBody(ctx)
		var received *identity.RevocationSet
		isChanged := false
		if err == nil {
			received, isChanged, err = e.store.adoptRevocations(body, e.network.DecodeRevocationSet)
		}
		saved := e.store.writer.Flush(ctx)
		release()
		if err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		if len(received.ListKeysAbsentFrom(saved)) == 0 {
			request.Send(encodeRevocationAnswer(message, e.store.authorizer.GetRevocationSet(), saved))
		} else {
			request.Reply(wire.NewBusy(time.Second))
		}
		if isChanged {
			e.exchangeRevocations(nodeCtx, e.endpoint.Table.SampleContacts(revocationFanout, routing.Peer.IsLive))
		}
	})
}

func encodeRevocationAnswer(request *wire.MergeRevocations, current, saved *identity.RevocationSet) transport.Message {
	if !request.IsPaged {
		return wire.EncodeWithBody(&wire.MergeRevocations{}, current.Encode(), transport.ClassMaintenance)
	}
	answer := &wire.MergeRevocations{IsPaged: true, KnownIDs: current.ListIDs(), SavedDigest: saved.Digest()}
	return wire.EncodeWithBody(answer, current.EncodePage(request.KnownIDs), transport.ClassMaintenance)
}
