package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	revocationSetFileName = "revocation-set.bin"
	// latestRevocationsFileName has the list with the highest serial, which is all that the first release reads.
	latestRevocationsFileName = "revocations.bin"

	// revocationFanout is how many peers a node tells of a new list. Pings repair any gaps.
	revocationFanout  = 8
	revocationTimeout = 10 * time.Second
	// These bound the requests in memory, and the number of small ones.
	maxRevocationBytes = 8 * identity.MaxRevocationSetSize
	minRevocationCost  = identity.MaxRevocationSetSize / 8
)

// revocationDecoder verifies a file or a message body.
type revocationDecoder func([]byte) (*identity.RevocationSet, error)

func (n *Node) decodeRevocationList(signed []byte) (*identity.RevocationSet, error) {
	return n.config.Network.NewRevocationSet(signed)
}

func (n *Node) openRevocations() {
	n.loadRevocations(revocationSetFileName, n.config.Network.DecodeRevocationSet)
	n.loadRevocations(latestRevocationsFileName, n.decodeRevocationList)
	n.revocationWriter = disk.NewStateWriter(n.authorizer.GetRevocationSet, n.writeRevocations)
	n.addWorker(func(ctx context.Context) {
		n.revocationWriter.Run(ctx, func(err error) { n.config.Logger.Warn("cannot save the revocations, and will retry", "error", err) })
	})
}

func (n *Node) loadRevocations(fileName string, decode revocationDecoder) {
	data, err := disk.ReadFile(n.config.FS, n.getPath(fileName))
	var set *identity.RevocationSet
	if err == nil {
		set, err = decode(data)
	}
	if err == nil {
		_, err = n.authorizer.MergeRevocations(set)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Logger.Warn("ignoring stored revocations; peers will supply them", "file", fileName, "error", err)
	}
}

// adoptRevocations merges data into this node's revocations, and starts to save any change.
func (n *Node) adoptRevocations(data []byte, decode revocationDecoder) (received *identity.RevocationSet, isChanged bool, err error) {
	if received, err = decode(data); err != nil {
		return nil, false, err
	}
	if isChanged, err = n.authorizer.MergeRevocations(received); isChanged && n.store != nil {
		n.revocationWriter.NotifyChange()
		rpc.Signal(n.revocationsChanged)
	}
	return received, isChanged, err
}

// addRevocationPusher sends each change of the revocations to the nodes that are attached to relay. They are in no
// routing table, so the fanout omits them. Pushes overlap, so that an unresponsive node does not delay the next change.
func (n *Node) addRevocationPusher(relay *nat.Relay) {
	n.revocationsChanged = make(chan struct{}, 1)
	n.addWorker(func(ctx context.Context) {
		var pushes sync.WaitGroup
		defer pushes.Wait()
		for {
			select {
			case <-ctx.Done():
				return
			case <-n.revocationsChanged:
				pushes.Go(func() { n.exchangeRevocations(ctx, relay.ListAttached(n.endpoint.Self.ID, math.MaxInt)) })
			}
		}
	})
}

func (n *Node) writeRevocations(set *identity.RevocationSet) error {
	if err := n.store.Err(); err != nil {
		return err // Without its disk, the files would be written under the mount point.
	}
	_, latest := set.GetLatest()
	return errors.Join(
		disk.WriteFileAtomic(n.config.FS, n.getPath(revocationSetFileName), set.Encode()),
		disk.WriteFileAtomic(n.config.FS, n.getPath(latestRevocationsFileName), latest))
}

// findRecipients counts voters and bootstrap peers as known nodes, because a partition does not remove them from their lists.
func (n *Node) findRecipients(ctx context.Context) (lookup.Recipients, error) {
	listCtx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	memberIDs, _ := n.voters.ListVoterIDs(listCtx, chunk.Key(n.endpoint.Self.ID)) // A network of the first release has no list.
	if len(memberIDs) > 0 {
		for _, peer := range n.config.Network.Bootstrap {
			memberIDs = append(memberIDs, peer.Key.ID())
		}
	}
	return n.finder.FindRecipients(ctx, memberIDs)
}

// PublishRevocations gives a root-signed list to several nodes, which pass it on to all others. It
// returns nil only if most of them have saved it, and each of those enforces every known revocation.
func (n *Node) PublishRevocations(ctx context.Context, signed []byte) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	published, _, err := n.adoptRevocations(signed, n.decodeRevocationList)
	if err != nil {
		return err
	}
	recipients, err := n.findRecipients(ctx)
	if err != nil {
		return fmt.Errorf("publish revocations: %w", err)
	}
	if published.HasCutoffs() {
		hasUpgradedNode := n.fetchRevocations(ctx, recipients.Responsive) || n.store != nil
		// Only an upgraded node keeps a list with the same cutoff and no scope, whether that comes earlier or later.
		if wildcards := published.ListAbsentWildcards(); len(wildcards) > 0 && !hasUpgradedNode {
			return fmt.Errorf("nothing was announced, because no node of this release answered, and on others a cutoff for a name with i or ı "+
				"can cancel one for the other spelling. Upgrade the nodes, or void both spellings with `lumen publisher revoke %s`, and announce again",
				strings.Trim(fmt.Sprint(wildcards), "[]"))
		}
	}
	// The first round collects what any node knows, and the second confirms the union.
	n.exchangeRevocations(ctx, recipients.Responsive)
	peerSets := n.exchangeRevocations(ctx, recipients.Responsive)
	answerCount := len(peerSets)
	if 2*answerCount <= recipients.ExpectedCount {
		return fmt.Errorf("only %d of %d nodes confirmed the revocations; try again", answerCount, recipients.ExpectedCount)
	}
	merged := n.authorizer.GetRevocationSet()
	incomplete := slices.DeleteFunc(peerSets, func(set *identity.RevocationSet) bool { return set.Digest() == merged.Digest() })
	if len(incomplete) == 0 {
		return nil
	}
	absentKeys := merged.ListKeysAbsentFrom(published)
	if len(absentKeys) == 0 { // The file is complete, and only needs a higher serial.
		absentKeys = merged.ListKeysAbsentFrom(incomplete[0])
	}
	return fmt.Errorf("%d of %d nodes still accept a revoked publisher, because their release cannot merge lists from different copies "+
		"of the network file. With this file, run `lumen publisher revoke %s`, and announce again",
		len(incomplete), answerCount, strings.Trim(fmt.Sprint(absentKeys), "[]"))
}

// exchangeRevocations returns what each target that answered enforces afterwards.
func (n *Node) exchangeRevocations(ctx context.Context, targets []wire.Contact) []*identity.RevocationSet {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	peerSets := make([]*identity.RevocationSet, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() {
			set, _, err := n.exchangeRevocationSet(ctx, target, n.authorizer.GetRevocationSet())
			if errors.Is(err, transport.ErrUnadvertised) {
				set, err = n.exchangeLatestRevocations(ctx, target)
			}
			if err == nil {
				peerSets[index] = set
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(peerSets, func(set *identity.RevocationSet) bool { return set == nil })
}

// fetchRevocations merges the lists of targets and sends none. The second release discards a list once another has
// all of its keys, although that list may be the only evidence that a cutoff has no scope.
func (n *Node) fetchRevocations(ctx context.Context, targets []wire.Contact) (hasUpgradedTarget bool) {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var isUpgraded atomic.Bool
	for _, target := range targets {
		calls.Go(func() {
			// The later rounds report failures. Scopes and DEPARTURES are of the same release.
			if _, capabilities, err := n.exchangeRevocationSet(ctx, target, new(identity.RevocationSet)); err == nil && capabilities.Has(wire.TypeDepartures) {
				isUpgraded.Store(true)
			}
		})
	}
	calls.Wait()
	return isUpgraded.Load()
}

// exchangeRevocationSet returns the set and the capabilities of target.
func (n *Node) exchangeRevocationSet(ctx context.Context, target wire.Contact, offered *identity.RevocationSet) (*identity.RevocationSet, transport.TypeSet, error) {
	message := wire.EncodeWithBody(&wire.MergeRevocations{}, offered.Encode(), transport.ClassMaintenance)
	response, err := n.endpoint.CallWithBody(ctx, target, message, &wire.MergeRevocations{}, identity.MaxRevocationSetSize)
	if err != nil {
		return nil, 0, err
	}
	set, _, err := n.adoptRevocations(response.Body, n.config.Network.DecodeRevocationSet)
	return set, rpc.GetCapabilities(response.Session), err
}

// exchangeLatestRevocations offers one list to a node of the first release, and reads back its own.
func (n *Node) exchangeLatestRevocations(ctx context.Context, target wire.Contact) (*identity.RevocationSet, error) {
	serial, signed := n.authorizer.GetRevocationSet().GetLatest()
	offer := wire.EncodeWithBody(&wire.Revocations{Serial: serial}, signed, transport.ClassMaintenance)
	if _, err := n.endpoint.CallWithBody(ctx, target, offer, &wire.Revocations{}, transport.SegmentSize); err != nil {
		return nil, err
	}
	response, err := n.endpoint.CallWithBody(ctx, target, wire.Encode(&wire.Revocations{}), &wire.Revocations{}, transport.SegmentSize)
	if err != nil {
		return nil, err
	}
	set, _, err := n.adoptRevocations(response.Body, n.decodeRevocationList)
	return set, err
}

func (n *Node) compareRevocations(ctx context.Context, peer wire.Contact, pong *wire.Pong) {
	set := n.authorizer.GetRevocationSet()
	serial, _ := set.GetLatest()
	// The first release sends no digest.
	hasOtherKeys := pong.RevocationDigest != 0 && pong.RevocationDigest != set.Digest()
	if n.store != nil && (serial != pong.RevocationSerial || hasOtherKeys) {
		n.exchangeRevocations(ctx, []wire.Contact{peer})
	}
}

func (n *Node) handleMergeRevocations(request *rpc.Request, _ *wire.MergeRevocations) {
	n.receiveRevocations(request, n.config.Network.DecodeRevocationSet, func() transport.Message {
		return wire.EncodeWithBody(&wire.MergeRevocations{}, n.authorizer.GetRevocationSet().Encode(), transport.ClassMaintenance)
	})
}

func (n *Node) handleRevocations(request *rpc.Request, message *wire.Revocations) {
	n.receiveRevocations(request, n.decodeRevocationList, func() transport.Message {
		serial, signed := n.authorizer.GetRevocationSet().GetLatest()
		if serial <= message.Serial {
			signed = nil
		}
		return wire.EncodeWithBody(&wire.Revocations{Serial: serial}, signed, transport.ClassMaintenance)
	})
}

// receiveRevocations adopts the body of request, answers, and passes any change on.
func (n *Node) receiveRevocations(request *rpc.Request, decode revocationDecoder, buildAnswer func() transport.Message) {
	if request.BodySize > identity.MaxRevocationSetSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("revocations of %d bytes exceed the limit of %d", request.BodySize, identity.MaxRevocationSetSize)))
		return
	}
	release := n.revocationGate.Acquire(request.Caller.ID, max(request.BodySize, minRevocationCost))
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
			received, isChanged, err = n.adoptRevocations(body, decode)
		}
		isSaved := err == nil && len(received.ListKeysAbsentFrom(n.revocationWriter.Flush(ctx))) == 0
		release()
		if err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		if isSaved {
			request.Send(buildAnswer())
		} else {
			request.Reply(wire.NewBusy(time.Second))
		}
		if isChanged {
			n.exchangeRevocations(n.ctx, n.endpoint.Table.SampleContacts(revocationFanout, routing.Peer.IsLive))
		}
	})
}

// GetRevocationSet returns the revocations that the node enforces.
func (n *Node) GetRevocationSet() *identity.RevocationSet { return n.authorizer.GetRevocationSet() }
