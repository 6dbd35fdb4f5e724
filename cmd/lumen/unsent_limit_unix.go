//go:build linux || darwin

package main

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes is what a connection queues beyond its congestion and receive windows.
const maxUnsentBytes = 128 << 10

// limitUnsentBytes makes writes to conn end as the client accepts data. The kernel would otherwise wake
// a writer only when a third of its send buffer is free, which takes a slow client minutes.
func limitUnsentBytes(conn net.Conn) {
	if tcpConn, isTCP := conn.(syscall.Conn); isTCP {
		if raw, err := tcpConn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // An old kernel lacks it.
			})
		}
	}
}
