//go:build !linux && !darwin && !windows

package udp

// disableFragmentation does nothing here: a datagram above the path MTU arrives in fragments.
func disableFragmentation(uintptr) {}
