package nat

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxAttachments = 256
	// attachmentTTL allows for one keepalive that fails.
	attachmentTTL = 2*keepaliveInterval + 4*time.Second
	// fallbackTTL is the shortest usual lifetime of a NAT mapping.
	fallbackTTL = 30 * time.Second
	// A relay buffers whole messages, so these bound its memory.
	maxRelayedBytes       = 6 * chunk.MaxSize
	maxCallerRelayedBytes = 3 * chunk.MaxSize
	// A relayed call gets relayTimeout, and the time of its bodies at minRelayRate bytes per second, which
	// is an eighth of a link of 128 kbit/s.
	relayTimeout = 30 * time.Second
	minRelayRate = 2000
	// maxRelayDelay is the uplink backlog from which a relay takes no more reads.
	maxRelayDelay = 500 * time.Millisecond
)

// relayedTypes are the requests that mean the same whoever sends them. The attached node sees the
// relay as their sender.
const relayedTypes transport.TypeSet = 1<<wire.TypeGet | 1<<wire.TypeStore | 1<<wire.TypeRepair | 1<<wire.TypeDescribeNode |
	1<<wire.TypeRelayedVoterCall

var errNotAttached = errors.New("the target is not attached to this node")

type attachment struct {
	contact   wire.Contact // With the address of its NAT mapping.
	expiresAt time.Time
}

// Relay passes requests on to the NAT nodes that are attached to this node.
type Relay struct {
	// Carriers, if set before the endpoint serves, sends the TCP probes that peers ask for.
	Carriers carrier.Server

	endpoint       *rpc.Endpoint
	gate, dialGate *rpc.Gate
	holders        *placement.Map
	offers         offerTable

	mu          sync.Mutex
	attachments map[identity.NodeID]attachment
	// nextReadAt is when the download cap has covered the reads that were admitted.
	nextReadAt time.Time
}

// NewRelay registers the handlers of a relay.
func NewRelay(endpoint *rpc.Endpoint, holders *placement.Map) *Relay {
	r := &Relay{
		endpoint: endpoint, gate: rpc.NewGate(maxRelayedBytes, maxCallerRelayedBytes),
		dialGate:    rpc.NewGate(maxConcurrentDials, maxConcurrentDials/2),
		attachments: make(map[identity.NodeID]attachment),
		holders:     holders, offers: offerTable{byPosition: make(map[uint64]offer)},
	}
	rpc.Handle(endpoint, r.handleAttach)
	rpc.Handle(endpoint, r.handleRelay)
	rpc.Handle(endpoint, r.handleDialBack)
	rpc.Handle(endpoint, r.handleConnect)
	rpc.Handle(endpoint, r.handleDial)
	return r
}

func (r *Relay) handleAttach(request *rpc.Request, attach *wire.Attach) {
	caller := request.Caller
	caller.Space = cmp.Or(attach.Space, caller.Space)
	caller.HostTag = wire.NewHostTag(caller.Address.Addr())
	if attach.PositionIndex > 0 {
		r.handleOffer(request, attach, caller)
		return
	}
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.attachments, func(_ identity.NodeID, a attachment) bool { return now.After(a.expiresAt) })
	if _, isAttached := r.attachments[request.Caller.ID]; !isAttached && len(r.attachments) >= maxAttachments {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	r.attachments[request.Caller.ID] = attachment{contact: caller, expiresAt: now.Add(attachmentTTL)}
	request.Reply(&wire.Accept{})
}

// findAttached returns an attached node with no address: only its own session reaches it.
func (r *Relay) findAttached(id identity.NodeID) (contact wire.Contact, mapping netip.AddrPort, isAttached bool) {
	r.mu.Lock()
	a := r.attachments[id]
	r.mu.Unlock()
	if !time.Now().Before(a.expiresAt) {
		a = r.findFallback(id)
	}
	mapping = a.contact.Address
	a.contact.Address = netip.AddrPort{}
	return a.contact, mapping, time.Now().Before(a.expiresAt)
}

// findFallback returns the implied attachment of a neighbor whose record asks for one. The pings
// between neighbors keep its NAT mapping open.
func (r *Relay) findFallback(id identity.NodeID) attachment {
	known, isKnown := r.endpoint.Table.Find(id)
	if !isKnown || !known.IsLive() {
		return attachment{}
	}
	session, hasSession := r.endpoint.FindSession(known.Key)
	if !hasSession || !rpc.GetRecord(session).NeedsFallback {
		return attachment{}
	}
	contact := rpc.GetContact(session)
	contact.HostTag = wire.NewHostTag(contact.Address.Addr())
	return attachment{contact: contact, expiresAt: known.LastSeenAt.Add(fallbackTTL)}
}

// findTarget returns the next hop of a relayed request: an attached node, or one of the table that has
// no address family in common with the caller, or may have no carrier in common.
func (r *Relay) findTarget(request *rpc.Request, id identity.NodeID) (wire.Contact, bool) {
	if target, _, isAttached := r.findAttached(id); isAttached {
		return target, true
	}
	known, isKnown := r.endpoint.Table.Find(id)
	if isKnown && known.IsLive() && request.Session.IsCarried {
		return known.Contact, true
	}
	return known.Contact, isKnown && !request.GetFamilies().Contains(known.Address.Addr())
}

// FindAttached returns the entry for id in a list of contacts, if that node is attached here.
func (r *Relay) FindAttached(id identity.NodeID) (wire.Contact, bool) {
	contact, _, isAttached := r.findAttached(id)
	contact.Attached = true
	return contact, isAttached
}

// FindAttachedRoute returns an attached node at the address of its NAT mapping, which only this node can use.
func (r *Relay) FindAttachedRoute(id identity.NodeID) (wire.Contact, bool) {
	contact, mapping, isAttached := r.findAttached(id)
	contact.Address = mapping
	return contact, isAttached
}

// ListAttached returns up to count attached nodes, closest to target first.
func (r *Relay) ListAttached(target identity.NodeID, count int) []wire.Contact {
	var contacts []wire.Contact
	// A fallback is listed only to a caller that seeks that very node.
	if contact, isAttached := r.FindAttached(target); isAttached {
		contacts = append(contacts, contact)
	}
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, a := range r.attachments {
		if id != target && now.Before(a.expiresAt) {
			a.contact.Address = netip.AddrPort{}
			a.contact.Attached = true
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
	target, isFound := r.findTarget(request, relay.Target.ID())
	if !isFound {
		request.Reply(wire.NewReject(wire.ReasonNoRoute, errNotAttached))
		return
	}
	if !relayedTypes.Has(relay.InnerType) {
		request.Reply(&wire.Reject{Reason: wire.ReasonUnsupported})
		return
	}
	call := relayedCall{
		request: request, target: target,
		message: transport.Message{Type: relay.InnerType, Header: relay.Header, Class: transport.ClassUpload},
	}
	if relay.InnerType == wire.TypeGet {
		if rejection := r.admitRead(&call); rejection != nil {
			request.Reply(rejection)
			return
		}
	}
	if relay.InnerType == wire.TypeRelayedVoterCall {
		var voterCall wire.RelayedVoterCall
		if err := wire.Decode(relay.InnerType, relay.Header, &voterCall); err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		call.maxResponseBody = int(min(voterCall.MaxReplySize, wire.MaxVoterBodySize))
	}
	release := r.gate.Acquire(request.Caller.ID, request.BodySize+call.maxResponseBody+chunk.BlockSize)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		answer := r.forwardCall(call)
		answer.Release = release
		request.Send(answer)
		if request.BodySize > 0 {
			chunkbuffer.Release(request.OpenBody()) // Until the answer, the transport may write to it.
		}
	})
}

// relayedCall is the second hop of a RELAY request.
type relayedCall struct {
	request *rpc.Request
	target  wire.Contact
	message transport.Message
	// These are 0 unless the reply has a body.
	maxResponseBody int
	priority        uint64
}

// admitRead returns nil if the relay takes the GET. A caller with nothing queued here is always
// admitted within the download cap, so that none starves.
func (r *Relay) admitRead(c *relayedCall) *wire.Reject {
	var get wire.Get
	if err := wire.Decode(c.message.Type, c.message.Header, &get); err != nil {
		return wire.NewReject(wire.ReasonInvalid, err)
	}
	// The rate applies to the caller's session. The session with the target carries other readers too.
	// A caller that gets its bytes at the cap asks for no more than that.
	downloadCap := &r.endpoint.Transport.DownloadCap
	capRate := uint32(min(downloadCap.GetRate(), math.MaxUint32))
	c.request.LimitRate(min(cmp.Or(get.MaxRate, capRate), cmp.Or(capRate, get.MaxRate)))
	get.MaxRate = 0
	get.ReaderTag = binary.BigEndian.Uint32(c.request.Caller.ID[:])
	c.message = wire.Encode(&get)
	c.message.Class = transport.ClassRead
	c.maxResponseBody = get.GetMaxBodySize()
	c.priority = get.GetPriority()
	if position := c.request.GetReadPosition(c.priority); position.OwnBytes > 0 && position.Delay > maxRelayDelay {
		return wire.NewBusy(position.Delay - maxRelayDelay/2)
	}
	if cost := downloadCap.GetCost(c.maxResponseBody); cost > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		delay := time.Until(r.nextReadAt)
		if delay > maxRelayDelay {
			return wire.NewBusy(delay - maxRelayDelay/2)
		}
		r.nextReadAt = time.Now().Add(max(delay, downloadCap.GetDebt()) + cost)
	}
	return nil
}

// forwardCall returns the target's answer, or a rejection.
func (r *Relay) forwardCall(call relayedCall) transport.Message {
	request, message := call.request, call.message
	ctx, cancel := context.WithTimeout(request.Context(), relayTimeout+time.Duration(request.BodySize+call.maxResponseBody)*time.Second/minRelayRate)
	defer cancel()
	if request.BodySize > 0 {
		message.Body = request.OpenBody()
		message.Source = request.Request
	}
	response, err := r.endpoint.Exchange(ctx, call.target, message, call.maxResponseBody)
	if errors.Is(err, transport.ErrUnresponsive) || errors.Is(err, transport.ErrNoSession) {
		r.detach(call.target.ID)
	}
	if err != nil {
		return wire.Encode(newRelayRejection(err))
	}
	answer := transport.Message{Type: response.Type, Header: response.Header, Body: response.Body, Class: message.Class, RemainingBytes: call.priority}
	if message.Type == wire.TypeGet {
		answer.Header = wire.AddRelayLoad(response.Type, response.Header, wire.NewLoadReport(request.GetReadPosition(call.priority)))
	}
	return answer
}

func newRelayRejection(err error) *wire.Reject {
	if busy, isBusy := errors.AsType[*transport.BusyError](err); isBusy {
		return wire.NewBusy(busy.RetryAfter)
	}
	if errors.Is(err, rpc.ErrOutdated) {
		return &wire.Reject{Reason: wire.ReasonUnsupported, IsTargetOutdated: true}
	}
	if errors.Is(err, transport.ErrUnadvertised) {
		return wire.NewReject(wire.ReasonUnsupported, err)
	}
	return wire.NewReject(wire.ReasonNoRoute, err)
}
