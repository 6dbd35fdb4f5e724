package udp

import "golang.org/x/sys/unix"

func disableIPv6Fragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
}

func setDontFragment(descriptor uintptr, isSet bool) {
	value := 0
	if isSet {
		value = 1
	}
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_DONTFRAG, value)
}
