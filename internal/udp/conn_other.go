//go:build !linux

package udp

import "net"

func newPlatformConn(socket *net.UDPConn) Conn { return &portableConn{socket: socket} }
