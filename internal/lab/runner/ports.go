package runner

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/lab/worker"
)

const (
	// Ports are chosen below those that systems hand out by themselves.
	minPort, maxPort = 2048, 16384
	portAttemptCount = 100
)

// findLoopbackPorts returns the first of count free ports. It prefers a random loopback address,
// where the system has them, so that concurrent runs cannot take the port of a node that is down.
func findLoopbackPorts(count int) (netip.AddrPort, error) {
	address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), 1})
	if checkPorts(netip.AddrPortFrom(address, 0), 1) != nil {
		address = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	if count >= maxPort-minPort {
		return netip.AddrPort{}, fmt.Errorf("%d processes do not fit the ports of one machine", count)
	}
	var err error
	for range portAttemptCount {
		first := netip.AddrPortFrom(address, uint16(minPort+rand.IntN(maxPort-minPort-count)))
		if err = checkPorts(first, count); err == nil {
			return first, nil
		}
	}
	return netip.AddrPort{}, fmt.Errorf("no range of %d free UDP ports: %w", count, err)
}

func checkPorts(first netip.AddrPort, count int) error {
	if int(first.Port())+count > 1<<16 {
		return fmt.Errorf("%d ports from %d exceed 65535", count, first.Port())
	}
	for offset := range count {
		conn, err := listen(netip.AddrPortFrom(first.Addr(), first.Port()+uint16(offset)))
		if err != nil {
			return err
		}
		_ = conn.Close() // Nothing was sent.
	}
	return nil
}

func listen(address netip.AddrPort) (*net.UDPConn, error) {
	return net.ListenUDP("udp4", net.UDPAddrFromAddrPort(worker.GetListenAddress(address)))
}
