package udp

import (
	"net"
	"net/netip"
)

// Host describes the network interfaces of this machine that are running.
type Host struct {
	Addresses []netip.Addr
	// MTU is the largest of those interfaces that have a routable address, or 0 if there is none.
	MTU int
}

// InspectHost leaves out what the system does not report. It sends nothing.
func InspectHost() (host Host) {
	interfaces, _ := net.Interfaces()
	for _, link := range interfaces {
		if link.Flags&net.FlagRunning == 0 {
			continue
		}
		addresses, _ := link.Addrs()
		for _, address := range addresses {
			prefix, err := netip.ParsePrefix(address.String())
			if err != nil {
				continue
			}
			host.Addresses = append(host.Addresses, prefix.Addr().Unmap())
			if prefix.Addr().IsGlobalUnicast() {
				host.MTU = max(host.MTU, link.MTU)
			}
		}
	}
	return host
}
