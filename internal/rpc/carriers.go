package rpc

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// To a node on carriers, a peer without one is like a peer of another address family: the routing table does not
// offer it for dials, and whoever lists it relays for it.

// UsesCarriers reports whether the node sends on carriers that it dials, instead of UDP.
func (e *Endpoint) UsesCarriers() bool { return e.Transport.GetActivePool() != nil }

// UsesStreams reports whether those carriers deliver in order, and repeat lost packets themselves.
func (e *Endpoint) UsesStreams() bool {
	pool := e.Transport.GetActivePool()
	return pool != nil && pool.GetKind() == carrierpool.WebSocket
}

// GetCarrierTarget returns what a dial to contact asks of a carrier pool.
func (e *Endpoint) GetCarrierTarget(contact wire.Contact) carrierpool.Target {
	carriers := contact.Carriers
	if carriers < identity.CarriersTCP {
		known, _ := e.Table.Find(contact.ID)
		carriers = max(carriers, known.Carriers)
	}
	// Only a contact from a network file or a list of voters has no version.
	if carriers < identity.CarriersTCP && contact.Version == 0 {
		carriers = carrierpool.Unadvertised
	}
	return carrierpool.Target{Address: contact.Address, Carriers: carriers}
}

// LacksCarrier reports whether a direct call to contact would fail with carrierpool.ErrNoCarrier.
func (e *Endpoint) LacksCarrier(contact wire.Contact) bool {
	pool := e.Transport.GetActivePool()
	return pool != nil && contact.Address.IsValid() && !pool.CanReach(e.GetCarrierTarget(contact))
}

// EstimateSetupTime returns how long a call to contact would wait for a carrier. It is 0 on UDP.
func (e *Endpoint) EstimateSetupTime(contact wire.Contact) time.Duration {
	if pool := e.Transport.GetActivePool(); pool != nil {
		return pool.EstimateSetupTime(cmp.Or(contact.Via, &contact).Address)
	}
	return 0
}

// FindCarrierRelays waits briefly for a carrier to contact. If none opens, it returns routes through a few connected peers,
// which relay to any node of their tables. It returns nil on UDP.
func (e *Endpoint) FindCarrierRelays(ctx context.Context, contact wire.Contact) (routes []wire.Contact) {
	const relayCount, minWait = 2, time.Second
	pool := e.Transport.GetActivePool()
	if pool == nil || !contact.Address.IsValid() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(2*pool.EstimateSetupTime(contact.Address), minWait))
	defer cancel()
	if pool.WaitUntilOpen(ctx, e.GetCarrierTarget(contact)) == nil {
		return nil
	}
	isConnected := func(peer routing.Peer) bool {
		return peer.IsLive() && !peer.LastSeenAt.IsZero() && pool.EstimateSetupTime(peer.Address) == 0
	}
	for _, relay := range e.Table.SampleContacts(relayCount, isConnected) {
		routes = append(routes, wire.Contact{Key: contact.Key, ID: contact.ID, Via: &relay})
	}
	return routes
}

// isDialable is the routing table's filter.
func (e *Endpoint) isDialable(carriers identity.Carriers) bool {
	pool := e.Transport.GetActivePool()
	return pool == nil || pool.GetKind().IsOfferedBy(carriers)
}

// importRoutes is ImportContacts for a list in a reply. It routes the nodes that no carrier reaches through the sender.
func importRoutes(contacts wire.Contacts, session transport.Session) {
	if value, isAuthenticated := session.Value.(*sessionValue); isAuthenticated && value.endpoint.UsesCarriers() {
		for index := range contacts {
			if contact := &contacts[index]; value.endpoint.LacksCarrier(*contact) {
				contact.Address, contact.Attached = netip.AddrPort{}, true
			}
		}
	}
	ImportContacts(contacts, session)
}
