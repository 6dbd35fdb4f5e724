package udp

import "golang.org/x/sys/unix"

// Both modes ignore the path MTU that ICMP reports, which anyone can forge.

func disableIPv6Fragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
}

func setDontFragment(descriptor uintptr, isSet bool) {
	value := unix.IP_PMTUDISC_OMIT
	if isSet {
		value = unix.IP_PMTUDISC_PROBE
	}
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, value)
}
