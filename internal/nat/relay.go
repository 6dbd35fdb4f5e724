// Package nat makes nodes behind NAT full members: it tests reachability, keeps relays, and relays
// for others.
package nat

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxAttachments = 256
	// attachmentLifetime allows for one keepalive that fails.
	attachmentLifetime = 2*keepaliveInterval + 4*time.Second
	// A relay buffers whole messages, so these bound its memory.
	maxRelayedBytes       = 6 * chunk.MaxSize
	maxCallerRelayedBytes = 3 * chunk.MaxSize
	relayTimeout          = 110 * time.Second
	// maxRelayDelay is the uplink backlog from which a relay takes no more reads.
	maxRelayDelay = 500 * time.Millisecond
)

// relayedTypes are the requests that mean the same whoever sends them. The attached node sees the
// relay as their sender.
const relayedTypes transport.TypeSet = 1<<wire.TypeGet | 1<<wire.TypeStore | 1<<wire.TypeRepair

var errNotAttached = errors.New("the target is not attached to this node")

type attachment struct {
	contact   wire.Contact // With the address of its NAT mapping.
	expiresAt time.Time
}

// Relay passes requests on to the NAT nodes that are attached to this node.
type Relay struct {
	endpoint       *rpc.Endpoint
	gate, dialGate *rpc.Gate

	mu          sync.Mutex
	attachments map[identity.NodeID]attachment
}

// NewRelay registers the handlers of a relay.
func NewRelay(endpoint *rpc.Endpoint) *Relay {
	r := &Relay{
		endpoint: endpoint, gate: rpc.NewGate(maxRelayedBytes, maxCallerRelayedBytes),
		dialGate:    rpc.NewGate(maxConcurrentDials, maxConcurrentDials/2),
		attachments: make(map[identity.NodeID]attachment),
	}
	rpc.Handle(endpoint, r.handleAttach)
	rpc.Handle(endpoint, r.handleRelay)
	rpc.Handle(endpoint, r.handleDialBack)
	rpc.Handle(endpoint, r.handleConnect)
	rpc.Handle(endpoint, r.handleDial)
	return r
}

func (r *Relay) handleAttach(request *rpc.Request, _ *wire.Attach) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.attachments, func(_ identity.NodeID, a attachment) bool { return now.After(a.expiresAt) })
	if _, isAttached := r.attachments[request.Caller.ID]; !isAttached && len(r.attachments) >= maxAttachments {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	r.attachments[request.Caller.ID] = attachment{contact: request.Caller, expiresAt: now.Add(attachmentLifetime)}
	request.Reply(&wire.Accept{})
}

// findAttached returns an attached node with no address: only its own session reaches it.
func (r *Relay) findAttached(id identity.NodeID) (contact wire.Contact, mapping netip.AddrPort, isAttached bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.attachments[id]
	mapping, a.contact.Address = a.contact.Address, netip.AddrPort{}
	return a.contact, mapping, time.Now().Before(a.expiresAt)
}

// FindAttached returns the entry for id in a list of contacts, if that node is attached here.
func (r *Relay) FindAttached(id identity.NodeID) (wire.Contact, bool) {
	contact, _, isAttached := r.findAttached(id)
	contact.Attached = true
	return contact, isAttached
}

// ListAttached returns up to count attached nodes, closest to target first.
func (r *Relay) ListAttached(target identity.NodeID, count int) []wire.Contact {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	var contacts []wire.Contact
	for _, a := range r.attachments {
		if now.Before(a.expiresAt) {
			a.contact.Address, a.contact.Attached = netip.AddrPort{}, true
			contacts = append(contacts, a.contact)
		}
	}
	slices.SortFunc(contacts, func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) })
	return contacts[:min(count, len(contacts))]
}

func (r *Relay) detach(id identity.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.attachments, id)
}

func (r *Relay) handleRelay(request *rpc.Request, relay *wire.Relay) {
	target, _, isAttached := r.findAttached(relay.Target.ID())
	if !isAttached {
		request.Reply(wire.NewReject(wire.ReasonNoRoute, errNotAttached))
		return
	}
	if !relayedTypes.Has(relay.InnerType) {
		request.Reply(&wire.Reject{Reason: wire.ReasonUnsupported})
		return
	}
	class, maxResponseBody := transport.ClassUpload, 0
	if relay.InnerType == wire.TypeGet {
		var get wire.Get
		if err := wire.Decode(relay.InnerType, relay.Header, &get); err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		if delay := r.endpoint.Transport.GetLoad().ReadDelay; delay > maxRelayDelay {
			request.Reply(wire.NewBusy(delay - maxRelayDelay/2))
			return
		}
		class, maxResponseBody = transport.ClassRead, get.GetMaxBodySize()
	}
	release := r.gate.Acquire(request.Caller.ID, request.BodySize+maxResponseBody+chunk.BlockSize)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		ctx, cancel := context.WithTimeout(request.Context(), relayTimeout)
		defer cancel()
		message := transport.Message{Type: relay.InnerType, Header: relay.Header, Class: class}
		if request.BodySize > 0 {
			message.Body, message.Source = request.OpenBody(), request.Request
			defer chunkbuffer.Release(message.Body)
		}
		response, err := r.endpoint.Exchange(ctx, target, message, maxResponseBody)
		if errors.Is(err, transport.ErrUnresponsive) || errors.Is(err, transport.ErrNoSession) {
			r.detach(target.ID)
		}
		answer := transport.Message{Type: response.Type, Header: response.Header, Body: response.Body, Class: class}
		if retryAfter, isBusy := rpc.GetRetryAfter(rpc.Decode(transport.Response{}, err, &wire.Accept{})); isBusy {
			answer = wire.Encode(wire.NewBusy(retryAfter))
		} else if errors.Is(err, transport.ErrUnadvertised) {
			answer = wire.Encode(wire.NewReject(wire.ReasonUnsupported, err))
		} else if err != nil {
			answer = wire.Encode(wire.NewReject(wire.ReasonNoRoute, err))
		}
		answer.Release = release
		request.Send(answer)
	})
}
