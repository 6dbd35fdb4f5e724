package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxRevocationsSize makes the list travel with its request, with no extra round trip.
	maxRevocationsSize = transport.SegmentSize
	// revocationFanout is how many peers a node tells of a new list. Pings repair any gaps.
	revocationFanout  = 8
	revocationTimeout = 5 * time.Second
)

func (n *Node) loadRevocations() {
	signed, err := disk.ReadFile(n.config.FS, n.getPath(revocationsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err == nil {
		_, err = n.authorizer.UpdateRevocations(signed)
	}
	if err != nil {
		n.config.Logger.Warn("ignoring the stored revocation list; peers will supply it", "error", err)
	}
}

// adoptRevocations applies and persists a list, if it is authentic and newer.
func (n *Node) adoptRevocations(signed []byte) (isNewer bool, err error) {
	if isNewer, err = n.authorizer.UpdateRevocations(signed); !isNewer || n.store == nil {
		return isNewer, err
	}
	n.revocationsMu <- struct{}{}
	defer func() { <-n.revocationsMu }()
	_, latest := n.authorizer.GetRevocations()
	if err := disk.WriteFileAtomic(n.config.FS, n.getPath(revocationsFileName), latest); err != nil {
		n.config.Logger.Warn("cannot save the revocation list", "error", err)
	}
	return true, nil
}

// PublishRevocations gives a root-signed list to several nodes, which pass it on to all others.
func (n *Node) PublishRevocations(ctx context.Context, signed []byte) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	if _, err := n.adoptRevocations(signed); err != nil {
		return err
	}
	neighborhood, err := n.finder.FindClosest(ctx, n.endpoint.Self.ID, routing.NeighborhoodSize)
	if err != nil {
		return fmt.Errorf("publish revocations: %w", err)
	}
	if n.exchangeRevocations(ctx, neighborhood.Closest) == 0 {
		return fmt.Errorf("publish revocations: none of %d nodes accepted the list", len(neighborhood.Closest))
	}
	return nil
}

// exchangeRevocations leaves this node and each target with the newer of their lists, and returns
// how many targets answered.
func (n *Node) exchangeRevocations(ctx context.Context, targets []wire.Contact) int {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	serial, signed := n.authorizer.GetRevocations()
	var calls sync.WaitGroup
	var answerCount atomic.Int32
	for _, target := range targets {
		calls.Go(func() {
			message := wire.EncodeWithBody(&wire.Revocations{Serial: serial}, signed, transport.ClassRepair)
			response, err := n.endpoint.CallWithBody(ctx, target, message, &wire.Revocations{}, maxRevocationsSize)
			if err == nil && len(response.Body) > 0 {
				_, err = n.adoptRevocations(response.Body)
			}
			if err == nil {
				answerCount.Add(1)
			}
		})
	}
	calls.Wait()
	return int(answerCount.Load())
}

func (n *Node) compareRevocations(ctx context.Context, peer wire.Contact, pong *wire.Pong) {
	if serial, _ := n.authorizer.GetRevocations(); n.store != nil && serial != pong.RevocationSerial {
		n.exchangeRevocations(ctx, []wire.Contact{peer})
	}
}

func (n *Node) handleRevocations(request *rpc.Request, message *wire.Revocations) {
	serial, signed := n.authorizer.GetRevocations()
	if message.Serial <= serial {
		if message.Serial == serial {
			signed = nil
		}
		request.Send(wire.EncodeWithBody(&wire.Revocations{Serial: serial}, signed, transport.ClassRepair))
		return
	}
	if request.BodySize > maxRevocationsSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("list of %d bytes exceeds the limit of %d", request.BodySize, maxRevocationsSize)))
		return
	}
	release := n.revocationGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		ctx, cancel := context.WithTimeout(request.Context(), revocationTimeout)
		defer cancel()
		received, err := request.ReadBody(ctx)
		isNewer := false
		if err == nil {
			isNewer, err = n.adoptRevocations(received)
		}
		if err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		request.Reply(&wire.Revocations{Serial: message.Serial})
		if isNewer {
			n.exchangeRevocations(n.ctx, n.endpoint.Table.SampleContacts(revocationFanout, routing.Peer.IsLive))
		}
	})
}
