//go:build !linux && !darwin && !windows

package udp

// A datagram above the path MTU arrives in fragments here.

func disableIPv6Fragmentation(uintptr) {}

func setDontFragment(uintptr, bool) {}
