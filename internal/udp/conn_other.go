//go:build !linux

package udp

func newPlatformConn(conn *portableConn) HostConn { return conn }
