package udp

import "golang.org/x/sys/windows"

// optionDontFragment is both IP_DONTFRAGMENT and IPV6_DONTFRAG in ws2ipdef.h.
const optionDontFragment = 14

func disableIPv6Fragmentation(descriptor uintptr) {
	_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IPV6, optionDontFragment, 1)
}

func setDontFragment(descriptor uintptr, isSet bool) {
	value := 0
	if isSet {
		value = 1
	}
	_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IP, optionDontFragment, value)
}
