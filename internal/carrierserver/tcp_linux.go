package carrierserver

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/internal/carrier"
)

// configureListener sets the options that accepted connections inherit, and returns their congestion control.
func configureListener(listener *net.TCPListener) (congestionControl string) {
	raw, _ := listener.SyscallConn() // It fails only for a nil listener.
	_ = raw.Control(func(descriptor uintptr) {
		// With 3% loss, CUBIC reaches a third of BBR's rate. net.ipv4.tcp_allowed_congestion_control may forbid BBR.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		// Unsent bytes wait in the carrier's queue, which is bounded, and not in the kernel's.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*carrier.BlockSize)
		congestionControl, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return congestionControl
}
