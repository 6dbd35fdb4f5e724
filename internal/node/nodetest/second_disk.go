package nodetest

import (
	"net/netip"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/wire"
)

// AddSecondDisk starts a node that placement takes for another disk on the host of first. Emulated hosts cannot
// share an address, but of a node behind NAT only the host tag is known, and another address can have the same.
func (c *Cluster) AddSecondDisk(first *Member) *Member {
	address := netip.AddrFrom4([4]byte{99, 0, 0, 1})
	for tag := wire.NewHostTag(first.GetAddress().Addr()); wire.NewHostTag(address) != tag; {
		address = address.Next()
	}
	return c.AddNode(Options{Address: address, NAT: netem.NATStrict})
}
