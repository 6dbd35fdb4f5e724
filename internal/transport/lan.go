package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// Peers can list any number of contacts at the router's address, so broadcasts are limited to one per
// broadcastInterval, after a burst of broadcastBurstTime.
const (
	broadcastInterval  = 250 * time.Millisecond
	broadcastBurstTime = time.Second
)

// lanDialer reaches the peers behind this endpoint's own router, which without hairpin NAT drops
// packets to their public addresses. Only the owner of the dialed key can answer an initiation.
type lanDialer struct {
	routerAddress    netip.Addr
	broadcastAddress netip.AddrPort
	pacer            pacer
}

// SetLANBroadcast makes an unanswered dial to any port of routerAddress also send its initiation to
// broadcastAddress. An invalid routerAddress, the default, disables that.
func (e *Endpoint) SetLANBroadcast(routerAddress netip.Addr, broadcastAddress netip.AddrPort) {
	e.lock()
	defer e.unlock()
	e.dialer.lan.routerAddress = routerAddress
	e.dialer.lan.broadcastAddress = broadcastAddress
}

// tryBroadcast reports whether the next retransmission of d is broadcast too.
func (l *lanDialer) tryBroadcast(now instant, d *dialState) bool {
	index := slices.IndexFunc(d.addresses, func(address netip.AddrPort) bool { return address.Addr() == l.routerAddress })
	if index < 0 || l.pacer.next-now > broadcastBurstTime {
		return false
	}
	l.pacer.charge(now, broadcastInterval)
	d.forwardedAddress = d.addresses[index]
	return true
}

// getPeerAddress returns the address under which others know the peer. A LAN address stays inside the
// transport, so it enters no routing table, and does not widen the scope of what the peer may list. So does
// the address of a carrier.
func (s *session) getPeerAddress() netip.AddrPort {
	if udp.IsCarrierAddress(s.address) {
		return netip.AddrPortFrom(udp.GetCarrierRemote(s.address), 0)
	}
	return cmp.Or(s.forwardedAddress, s.address)
}
