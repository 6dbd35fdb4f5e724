package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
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
	// latestRevocationsFileName has the one list that e0607f3 stored. It is only read.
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
	return disk.WriteFileAtomic(n.config.FS, n.getPath(revocationSetFileName), set.Encode())
}

// findRecipients counts voters and bootstrap peers as known nodes, because a partition does not remove them from their lists.
func (n *Node) findRecipients(ctx context.Context) (lookup.Recipients, error) {
	listCtx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	memberIDs, _ := n.voters.ListVoterIDs(listCtx, chunk.Key(n.endpoint.Self.ID)) // A network that is not founded has no list.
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
	if _, _, err := n.adoptRevocations(signed, n.decodeRevocationList); err != nil {
		return err
	}
	recipients, err := n.findRecipients(ctx)
	if err != nil {
		return fmt.Errorf("publish revocations: %w", err)
	}
	// The first round collects what any node knows, and the second confirms the union.
	n.exchangeRevocations(ctx, recipients.Responsive)
	if answerCount := len(n.exchangeRevocations(ctx, recipients.Responsive)); 2*answerCount <= recipients.ExpectedCount {
		return fmt.Errorf("only %d of %d nodes confirmed the revocations; try again", answerCount, recipients.ExpectedCount)
	}
	return nil
}

// exchangeRevocations returns the targets that have saved this node's revocations, and sent theirs.
func (n *Node) exchangeRevocations(ctx context.Context, targets []wire.Contact) (confirmed []wire.Contact) {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, target := range targets {
		calls.Go(func() {
			if n.exchangeRevocationSet(ctx, target) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				confirmed = append(confirmed, target)
			}
		})
	}
	calls.Wait()
	return confirmed
}

func (n *Node) exchangeRevocationSet(ctx context.Context, target wire.Contact) error {
	message := wire.EncodeWithBody(&wire.MergeRevocations{}, n.authorizer.GetRevocationSet().Encode(), transport.ClassMaintenance)
	response, err := n.endpoint.CallWithBody(ctx, target, message, &wire.MergeRevocations{}, identity.MaxRevocationSetSize)
	if err != nil {
		return err
	}
	_, _, err = n.adoptRevocations(response.Body, n.config.Network.DecodeRevocationSet)
	return err
}

func (n *Node) compareRevocations(ctx context.Context, peer wire.Contact, pong *wire.Pong) {
	set := n.authorizer.GetRevocationSet()
	serial, _ := set.GetLatest()
	if n.store != nil && (serial != pong.RevocationSerial || pong.RevocationDigest != set.Digest()) {
		n.exchangeRevocations(ctx, []wire.Contact{peer})
	}
}

// handleMergeRevocations adopts the body of request, answers, and passes any change on.
func (n *Node) handleMergeRevocations(request *rpc.Request, _ *wire.MergeRevocations) {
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
			received, isChanged, err = n.adoptRevocations(body, n.config.Network.DecodeRevocationSet)
		}
		isSaved := err == nil && len(received.ListKeysAbsentFrom(n.revocationWriter.Flush(ctx))) == 0
		release()
		if err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		if isSaved {
			request.Send(wire.EncodeWithBody(&wire.MergeRevocations{}, n.authorizer.GetRevocationSet().Encode(), transport.ClassMaintenance))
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
