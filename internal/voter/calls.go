package voter

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxBodySize    = wire.MaxVoterBodySize
	maxBatchLength = ShardCount
	// maxControlSize is the largest body that is sent ahead of chunks.
	maxControlSize = 4 << 10
	callTimeout    = 10 * time.Second
	pageTimeout    = time.Minute
)

// batch is the requests of one call.
type batch struct {
	target    peer
	requests  []wire.ShardRequest
	callbacks []func(*wire.ShardAnswer)
	// log has located the CopiedStatements of the only request.
	log *statementLog
}

// batchKey separates the requests that wait for the disk, so that a stalled disk does not delay a denial.
type batchKey struct {
	target              identity.PublicKey
	isDurable, readsLog bool
	index               int
}

func isMarkPage(request wire.ShardRequest) bool {
	return len(request.Buckets)+len(request.BucketDigests)+len(request.PartDigests) > 0
}

// isPage reports whether request or its answer can be too large to share a call.
func isPage(request wire.ShardRequest) bool {
	return isMarkPage(request) || len(request.CopiedStatements) > 0 || len(request.Statements) > 1 || request.Log != nil && request.Log.MaxSize > 0
}

func lacksList(request wire.ShardRequest) bool { return request.ListDigest == noList.digest }

func getClass(body []byte) transport.Class {
	if len(body) <= maxControlSize {
		return transport.ClassControl
	}
	return transport.ClassUpload
}

func (b *batch) canAdd(request wire.ShardRequest) bool {
	return len(b.requests) < maxBatchLength && !isPage(request) && !isPage(b.requests[0])
}

func (s *Service) sendRequest(target peer, request wire.ShardRequest, onAnswer func(*wire.ShardAnswer)) {
	key := batchKey{target: target.Key, isDurable: request.IsDurable, readsLog: request.Name != nil}
	for s.batches[key] != nil && !s.batches[key].canAdd(request) {
		key.index++
	}
	if s.batches[key] == nil {
		s.batches[key] = &batch{target: target}
	}
	pending := s.batches[key]
	pending.requests = append(pending.requests, request)
	pending.callbacks = append(pending.callbacks, onAnswer)
	if len(request.CopiedStatements) > 0 {
		pending.log = s.member.shards[request.Shard].log
	}
}

func (s *Service) requestTurn(skipsThrottle bool, onTurn func()) {
	if skipsThrottle {
		s.postEvent(onTurn)
	} else {
		s.startedWork = append(s.startedWork, func(ctx context.Context) {
			s.config.Endpoint.Throttle.Wait(ctx, 0)
			s.postEvent(onTurn)
		})
	}
}

func (s *Service) isShortOfNATEntries() bool { return s.config.Endpoint.IsShortOfNATEntries() }

func (s *Service) sendBatch(ctx context.Context, b *batch) {
	timeout := callTimeout
	if isPage(b.requests[0]) {
		timeout = pageTimeout
		ctx = rpc.WithBodyHandler(ctx, func(int) { s.transferActivity.Add(1) })
	} else if slices.ContainsFunc(b.requests, lacksList) {
		ctx = rpc.WithBodyHandler(ctx, func(int) {
			s.transferActivity.Add(1)
			s.postEvent(func() { s.client.recordListData(b.target.Key, s.machine.now) })
		})
	}
	var answers []*wire.ShardAnswer
	err := s.loadStatements(b.requests[0].Shard, b.log, b.requests[0].CopiedStatements)
	if err == nil && b.target.Key == s.machine.key {
		answers, err = s.answerOwnBatch(ctx, b.requests)
	} else if err == nil {
		err = s.call(ctx, b.target, timeout, wire.VoterCall{}, encode(b.requests), &answers)
	}
	for index, answer := range answers[:min(len(answers), len(b.requests))] {
		if err == nil && answer != nil && s.verifyAnswer(ctx, b.target, b.requests[index], answer) != nil {
			answers[index] = nil
		}
	}
	if rpc.IsRejected(err, wire.ReasonUnauthorized) {
		s.refusal.Store(&err)
	}
	s.postEvent(func() {
		for index, onAnswer := range b.callbacks {
			switch {
			case errors.Is(err, rpc.ErrOutdated):
				onAnswer(outdatedAnswer)
			case err != nil || index >= len(answers):
				onAnswer(nil)
			default:
				onAnswer(answers[index])
			}
		}
	})
}

func (s *Service) answerOwnBatch(ctx context.Context, requests []wire.ShardRequest) ([]*wire.ShardAnswer, error) {
	for _, request := range requests {
		if err := s.verifyStatements(request.Shard, request.CopiedStatements); err != nil {
			return nil, err
		}
	}
	return s.answerBatch(ctx, caller{key: s.machine.key}, requests)
}

// call decodes the body of the reply into result.
func (s *Service) call(ctx context.Context, target peer, timeout time.Duration, header wire.VoterCall, body []byte, result any) error {
	if active := s.repair.Load(); active != nil {
		header.RepairAuthorization = active.authorization
		if err := active.calls.Acquire(ctx, 1); err != nil {
			return err
		}
		defer active.calls.Release(1)
	}
	callCtx, cancel := context.WithTimeout(ctx, s.config.Endpoint.ExtendTimeout(timeout))
	defer cancel()
	reply, err := s.exchangeCall(callCtx, target, outgoingCall{header: header, body: body, isPage: timeout == pageTimeout})
	if err != nil {
		return err
	}
	if len(reply) > transport.SegmentSize {
		s.config.Endpoint.Transport.DownloadCap.WaitAtMost(ctx, timeout/2)
	}
	if err := cbor.Unmarshal(reply, result); err != nil {
		return fmt.Errorf("decode VOTER_REPLY: %w", err)
	}
	return nil
}

// resolvePeer prefers the routing table to the address in a seat. Lists come from anywhere, so a
// private address is dialed only in a network that has a bootstrap peer of that scope.
func (s *Service) resolvePeer(target peer) wire.Contact {
	contact := wire.Contact{Key: target.Key, ID: target.Key.ID(), Address: target.Address}
	if known, isKnown := s.config.Endpoint.Table.Find(contact.ID); isKnown && (known.IsLive() || known.Address == target.Address) {
		return known.Contact
	}
	isInScope := func(source wire.Contact) bool { return rpc.IsDialable(target.Address, source.Address.Addr()) }
	if !slices.ContainsFunc(s.config.Finder.SampleBootstrapPeers(math.MaxInt), isInScope) {
		contact.Address = netip.AddrPort{}
	}
	return contact
}

func convertContact(contact wire.Contact) peer {
	return peer{Key: contact.Key, Address: contact.Address, AlwaysOn: contact.AlwaysOn}
}

func (s *Service) samplePeers(count int, accept func(peer) bool) (peers []peer) {
	table := s.config.Endpoint.Table
	entries := table.Sample(count, func(p routing.Peer) bool { return p.IsLive() && accept(convertContact(p.Contact)) })
	if len(entries) == 0 && s.member == nil {
		// Reports of unresponsive nodes can be false, and a client does not run long enough to refute them.
		entries = table.Sample(count, func(p routing.Peer) bool { return accept(convertContact(p.Contact)) })
	}
	for _, entry := range entries {
		peers = append(peers, convertContact(entry.Contact))
	}
	return peers
}

// estimateNodeCount extrapolates from the closest nodes, which a table of any width has.
func (s *Service) estimateNodeCount() int {
	const maxCount = 1 << 24
	self := s.config.Endpoint.Self.ID
	closest := s.config.Endpoint.Table.FindClosest(routing.Query{Target: self, Count: routing.NeighborhoodSize})
	if len(closest) < routing.NeighborhoodSize {
		return len(closest)
	}
	distance := keyspace.GetPosition(self) ^ keyspace.GetPosition(closest[len(closest)-1].ID)
	return int(min(float64(len(closest))*math.MaxUint64/float64(distance), maxCount))
}

func (s *Service) findPeer(key identity.PublicKey) (known peer, isLive bool) {
	entry, isKnown := s.config.Endpoint.Table.Find(key.ID())
	return convertContact(entry.Contact), isKnown && entry.IsLive()
}

// listBootstrapPeers leaves the address of a peer empty until its name has been resolved.
func (s *Service) listBootstrapPeers() (peers []peer) {
	resolved := s.config.Finder.SampleBootstrapPeers(math.MaxInt)
	for _, listed := range s.config.Network.Bootstrap {
		if containsKey(peers, listed.Key) {
			continue
		}
		next := peer{Key: listed.Key}
		if known, isKnown := s.config.Endpoint.Table.Find(listed.Key.ID()); isKnown && known.IsLive() {
			next = convertContact(known.Contact)
		} else if index := slices.IndexFunc(resolved, func(contact wire.Contact) bool { return contact.Key == listed.Key }); index >= 0 {
			next.Address = resolved[index].Address
		}
		peers = append(peers, next)
	}
	return peers
}
