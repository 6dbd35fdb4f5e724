package transport

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

var (
	testForwardedAddress = netip.MustParseAddrPort("198.51.100.1:5000")
	testLANAddress       = netip.MustParseAddrPort("192.168.1.2:4747")
	testBroadcastAddress = netip.MustParseAddrPort("255.255.255.255:4747")
)

// lanConn presents the emulated host at neighbor as testLANAddress, and delivers broadcasts to it.
type lanConn struct {
	udp.Conn
	neighbor       netip.AddrPort
	broadcastCount atomic.Int64
}

func (c *lanConn) Read() ([]udp.Train, error) {
	trains, err := c.Conn.Read()
	for index := range trains {
		if trains[index].Address == c.neighbor {
			trains[index].Address = testLANAddress
		}
	}
	return trains, err
}

func (c *lanConn) Write(trains []udp.Train) error {
	trains = slices.Clone(trains)
	for index, train := range trains {
		if train.Address == testBroadcastAddress {
			c.broadcastCount.Add(int64(len(train.Data) / train.SegmentSize))
		}
		if train.Address == testBroadcastAddress || train.Address == testLANAddress {
			trains[index].Address = c.neighbor
		}
	}
	return c.Conn.Write(trains)
}

func startLAN(n testNetwork) (caller, neighbor *testNode, conn *lanConn) {
	neighbor = n.addNode(newLink(100, 0))
	conn = &lanConn{Conn: n.addHost(netem.HostConfig{Link: newLink(100, 0)}), neighbor: neighbor.peer.Address}
	caller = startNode(n.t, conn)
	caller.SetLANBroadcast(testForwardedAddress.Addr(), testBroadcastAddress)
	return caller, neighbor, conn
}

func TestPeerOnTheLANIsReachedUnderItsPublicAddress(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		caller, neighbor, _ := startLAN(n)
		for range 2 {
			session := caller.mustCall(t, Peer{Key: neighbor.peer.Key, Address: testForwardedAddress}, newGet(rangeSize)).Session
			if session.Address != testForwardedAddress || !session.IsOnLAN {
				t.Errorf("the session has Address %v and IsOnLAN %t, expected %v and true", session.Address, session.IsOnLAN, testForwardedAddress)
			}
			neighbor = n.restartNode(neighbor)
		}
	})
}

func TestOnlyDialsToTheRouterAreBroadcastAtALimitedRate(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		caller, neighbor, conn := startLAN(n)
		otherAddress := netip.AddrPortFrom(testForwardedAddress.Addr().Next(), testForwardedAddress.Port())
		err := caller.runCall(Peer{Key: neighbor.peer.Key, Address: otherAddress}, newGet(0)).err
		if count := conn.broadcastCount.Load(); count > 0 || !errors.Is(err, ErrUnresponsive) {
			t.Errorf("a dial to another address caused %d broadcasts and error %v, expected 0 and ErrUnresponsive", count, err)
		}
		var results []<-chan callResult
		for range 50 {
			_, result := caller.startCall(Peer{Key: n.addNode(newLink(100, 0)).peer.Key, Address: testForwardedAddress}, newGet(0))
			results = append(results, result)
		}
		caller.mustCall(t, n.addNode(newLink(100, 0)).peer, newGet(0)) // A prompt handshake allows every retransmission.
		for _, result := range results {
			<-result
		}
		const maxCount = int64((ackTimeout+broadcastBurstTime)/broadcastInterval) + 1
		if count := conn.broadcastCount.Load(); count == 0 || count > maxCount {
			t.Errorf("%d broadcasts were sent, expected 1 to %d", count, maxCount)
		}
	})
}
