package nat

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A node keeps 2 offers on average, and more only where few nodes are reachable.
	maxOfferCount, maxListedOfferCount = 64, 8
	offerTTL                           = 2*offerInterval + time.Minute
)

// offer says that a node behind NAT, which no routing table has, takes chunks near one of its derived positions.
type offer struct {
	contact, relay wire.Contact
	expiresAt      time.Time
}

// offerTable has the offers whose positions are near this node. It is safe for concurrent use.
type offerTable struct {
	mu         sync.Mutex
	byPosition map[uint64]offer
}

func (t *offerTable) add(position uint64, added offer, now time.Time) (isAdded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.byPosition, func(_ uint64, o offer) bool { return now.After(o.expiresAt) })
	if _, isKnown := t.byPosition[position]; !isKnown && len(t.byPosition) >= maxOfferCount {
		return false
	}
	t.byPosition[position] = added
	return true
}

func (t *offerTable) list(target uint64, now time.Time) (contacts wire.Contacts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, position := range slices.SortedFunc(maps.Keys(t.byPosition), func(a, b uint64) int { return cmp.Compare(a^target, b^target) }) {
		if o := t.byPosition[position]; now.Before(o.expiresAt) && len(contacts) < 2*maxListedOfferCount {
			contacts = append(contacts, o.contact, o.relay)
		}
	}
	return contacts
}

// ListOffers returns the nodes behind NAT of wire.Peers.Distant, closest to target first.
func (r *Relay) ListOffers(target identity.NodeID) wire.Contacts {
	return r.offers.list(placement.GetPosition(target, 0), time.Now())
}

// handleOffer holds a node behind NAT to the positions that a reachable node of its capacity would have. It allows
// twice as many, because the caller's table may give another scale.
func (r *Relay) handleOffer(request *rpc.Request, attach *wire.Attach, caller wire.Contact) {
	index, relays := int(attach.PositionIndex), rpc.ImportContacts(attach.Relay, request.Session)
	position := placement.GetPosition(caller.ID, index)
	if index >= 2*r.holders.GetScale().CountPositions(caller.Space) || !r.isNear(position) || len(relays) != 1 || !relays[0].Address.IsValid() {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("position %d exceeds the caller's capacity, is far from this node, or has no relay", index)))
		return
	}
	relay := relays[0]
	if known, isKnown := r.endpoint.Table.Find(relay.ID); isKnown {
		relay = known.Contact
	}
	caller.Address = netip.AddrPort{}
	if now := time.Now(); !r.offers.add(position, offer{contact: caller, relay: relay, expiresAt: now.Add(offerTTL)}, now) {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	request.Reply(&wire.Accept{})
}

// isNear reports whether this node is among the 20 closest to position.
func (r *Relay) isNear(position uint64) bool {
	target := identity.NodeID(keyspace.Range{First: position}.GetFirstKey())
	closest := r.endpoint.Table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize})
	return len(closest) < routing.NeighborhoodSize || routing.CompareDistance(target, r.endpoint.Self.ID, closest[len(closest)-1].ID) < 0
}
