package portmap

import (
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/identity"
)

// sharedAddressSpace is used between carrier NATs and home routers (RFC 6598).
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

func isPublicIPv4(address netip.Addr) bool {
	address = address.Unmap()
	return address.Is4() && address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address)
}

// isBehindNAT reports whether a mapping could help, given the addresses of this machine.
func isBehindNAT(config Config, localAddresses []netip.Addr) bool {
	listen := config.Listen.Addr().Unmap()
	// An emulated socket has an address that no interface has.
	isOnLAN := listen.IsUnspecified() || (listen.Is4() && !listen.IsLoopback() && slices.Contains(localAddresses, listen))
	isTranslated := isPublicIPv4(config.Observed) && !slices.Contains(localAddresses, config.Observed.Unmap())
	return isOnLAN && config.Listen.Port() != 0 && isTranslated && slices.ContainsFunc(config.Bootstrap, isRemotePeer)
}

func isRemotePeer(peer identity.BootstrapPeer) bool {
	host, _, err := net.SplitHostPort(peer.Address)
	if err != nil {
		return false
	}
	if address, err := netip.ParseAddr(host); err == nil {
		return !address.IsLoopback()
	}
	return !strings.HasSuffix("."+strings.TrimSuffix(strings.ToLower(host), "."), ".localhost")
}
