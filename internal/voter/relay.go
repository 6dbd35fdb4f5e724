package voter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A node of another address family, or without a carrier, is called through a relay. Both directions are signed, so a relay can delay,
// repeat or drop a call, as the network can, but can neither answer it nor lend its own rights to the caller.

// maxRelayedAnswersSize holds the answers to a batch that is no page, and lets a relay carry a caller's whole round.
const maxRelayedAnswersSize = 192 << 10

// outgoingCall is a call in either form.
type outgoingCall struct {
	header wire.VoterCall
	body   []byte
	isPage bool
}

var errNoRelay = errors.New("no reachable node relays to the voter")

// getRelayedCallValue returns what the caller signs. header.Signature is not part of it.
func getRelayedCallValue(header wire.RelayedVoterCall, target identity.PublicKey, body []byte) []byte {
	header.Signature = identity.Signature{}
	bodyHash := blake3.Sum256(body)
	return slices.Concat(target[:], bodyHash[:], encode(header))
}

// getRelayedReplyValue ties a reply to one call, whose signature covers a random nonce.
func getRelayedReplyValue(call *wire.RelayedVoterCall, body []byte) []byte {
	bodyHash := blake3.Sum256(body)
	return slices.Concat(call.Signature[:], bodyHash[:])
}

func (s *Service) lacksFamilyOf(target peer) bool {
	record, _ := s.config.Endpoint.Self.GetRecord()
	return record.Families.IsSingle() && !record.Families.Contains(target.Address.Addr())
}

// exchangeCall returns the body of target's reply.
func (s *Service) exchangeCall(ctx context.Context, target peer, call outgoingCall) (reply []byte, err error) {
	contact := s.resolvePeer(target)
	// A dial to a closed TCP port would take most of the call's timeout.
	for _, route := range s.config.Endpoint.FindCarrierRelays(ctx, contact) {
		if reply, err = s.callRoute(ctx, route, call); isVoterAnswer(err) {
			return reply, err
		}
	}
	if _, isKnown := s.findPeer(target.Key); isKnown || !s.lacksFamilyOf(target) {
		if reply, err = s.callRoute(ctx, contact, call); !errors.Is(err, carrierpool.ErrNoCarrier) {
			return reply, err
		}
	}
	err = errNoRelay
	isThorough := !s.router.IsRecentlyUnreachable(contact.ID)
	_, isReached := s.router.TryRoutes(ctx, wire.Contact{Key: contact.Key, ID: contact.ID}, isThorough, func(route wire.Contact) bool {
		if s.config.Endpoint.LacksCarrier(route) {
			return false
		}
		reply, err = s.callRoute(ctx, route, call)
		return isVoterAnswer(err)
	})
	if !isReached && isThorough && errors.Is(err, errNoRelay) {
		s.router.ReportUnreachable(contact.ID)
	}
	return reply, err
}

// isVoterAnswer reports whether a relayed call needs no other route.
func isVoterAnswer(err error) bool {
	_, isBusy := rpc.GetRetryAfter(err)
	return err == nil || isBusy || rpc.IsRejected(err, wire.ReasonUnauthorized)
}

func (s *Service) callRoute(ctx context.Context, route wire.Contact, outgoing outgoingCall) ([]byte, error) {
	endpoint, networkID, body := s.config.Endpoint, s.config.Network.ID, outgoing.body
	var reply wire.VoterReply
	if route.Via == nil {
		response, err := endpoint.CallWithBody(ctx, route, wire.EncodeWithBody(&outgoing.header, body, getClass(body)), &reply, wire.MaxVoterBodySize)
		return response.Body, err
	}
	call := &wire.RelayedVoterCall{Call: outgoing.header, Caller: s.machine.key, IsClient: s.member == nil, MaxReplySize: maxRelayedAnswersSize}
	if outgoing.isPage {
		call.MaxReplySize = wire.MaxVoterBodySize
	}
	_, _ = rand.Read(call.Nonce[:]) // It never fails.
	call.Signature = endpoint.Self.KeyPair.SignVote(identity.PurposeRelayedCall, networkID, getRelayedCallValue(*call, route.Key, body))
	response, err := endpoint.CallWithBody(ctx, route, wire.EncodeWithBody(call, body, getClass(body)), &reply, wire.MaxVoterBodySize)
	if err != nil {
		return nil, err
	}
	if reply.Signature == nil || !route.Key.VerifyVote(identity.PurposeRelayedReply, networkID, getRelayedReplyValue(call, response.Body), *reply.Signature) {
		return nil, fmt.Errorf("relay %s passed on a reply that voter %s has not signed", route.Via.Key, route.Key)
	}
	return response.Body, nil
}

// incomingCall is a direct or a relayed call.
type incomingCall struct {
	*rpc.Request
	header *wire.VoterCall
	// relayed is nil in a direct call.
	relayed *wire.RelayedVoterCall
}

// authenticate returns the author of call, which has the given body.
func (s *Service) authenticate(call incomingCall, body []byte) (caller, error) {
	relayed := call.relayed
	if relayed == nil {
		isClient := call.Caller.Weight == 0
		return caller{key: call.Caller.Key, isReachable: !isClient && rpc.IsReachable(call.Session), isClient: isClient}, nil
	}
	if !relayed.Caller.VerifyVote(identity.PurposeRelayedCall, s.config.Network.ID, getRelayedCallValue(*relayed, s.machine.key, body), relayed.Signature) {
		return caller{}, fmt.Errorf("the relayed call is not signed by its caller %s", relayed.Caller)
	}
	return caller{key: relayed.Caller, isClient: relayed.IsClient}, nil
}

func (s *Service) encodeReply(call incomingCall, body []byte) transport.Message {
	var reply wire.VoterReply
	if call.relayed != nil {
		value := getRelayedReplyValue(call.relayed, body)
		reply.Signature = new(s.config.Endpoint.Self.KeyPair.SignVote(identity.PurposeRelayedReply, s.config.Network.ID, value))
	}
	return wire.EncodeWithBody(&reply, body, getClass(body))
}
