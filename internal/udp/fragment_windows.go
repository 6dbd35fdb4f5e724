package udp

import "golang.org/x/sys/windows"

// optionDontFragment is both IP_DONTFRAGMENT and IPV6_DONTFRAG in ws2ipdef.h.
const optionDontFragment = 14

// disableFragmentation makes an oversized path MTU probe fail instead of arriving in fragments.
func disableFragmentation(descriptor uintptr) {
	_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IP, optionDontFragment, 1)
	_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IPV6, optionDontFragment, 1)
}
