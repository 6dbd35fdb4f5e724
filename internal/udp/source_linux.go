package udp

import (
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// A reply follows its request at once, and every ACK renews the entry, so neither limit is reached
	// by a peer that is waiting.
	maxArrivalCount = 4096
	arrivalTTL      = 3 * time.Minute
)

// arrival is where and when the latest datagram of a peer arrived.
type arrival struct {
	local netip.Addr
	at    time.Time
}

// sourceTable selects the source addresses of a wildcard socket. The kernel would select by route
// alone, and a peer's NAT drops a reply from another address than the one that the peer sent to.
type sourceTable struct {
	mu                       sync.Mutex
	arrivals                 *simplelru.LRU[netip.AddrPort, arrival]
	defaultIPv4, defaultIPv6 netip.Addr
}

func newSourceTable() *sourceTable {
	arrivals, _ := simplelru.NewLRU[netip.AddrPort, arrival](maxArrivalCount, nil) // It fails only for a size below 1.
	return &sourceTable{arrivals: arrivals}
}

func (t *sourceTable) recordArrival(remote netip.AddrPort, local netip.Addr, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.arrivals.Add(remote, arrival{local, now})
}

func (t *sourceTable) setDefault(address netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if address.Is4() {
		t.defaultIPv4 = address
	} else {
		t.defaultIPv6 = address
	}
}

// selectSource returns the zero value to leave the choice to the kernel.
func (t *sourceTable) selectSource(remote netip.AddrPort, now time.Time) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	if latest, isKnown := t.arrivals.Peek(remote); isKnown && now.Sub(latest.at) < arrivalTTL {
		return latest.local
	}
	if remote.Addr().Is4() {
		return t.defaultIPv4
	}
	return t.defaultIPv6
}
