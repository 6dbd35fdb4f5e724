package udp

import "golang.org/x/sys/unix"

// disableFragmentation makes an oversized path MTU probe fail instead of arriving in fragments.
func disableFragmentation(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_DONTFRAG, 1)
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
}
