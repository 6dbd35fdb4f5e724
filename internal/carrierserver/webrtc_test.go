package carrierserver

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/udp"
)

func dialPath(network string, address netip.AddrPort) net.Conn {
	conn := must(net.Dial(network, address.String()))
	if network == "tcp" {
		return &framedConn{conn}
	}
	return conn
}

func (s *Server) countChannelsAndPaths() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.channels) + len(s.pathsByAddress) + len(s.pathsByOrigin)
}

func TestDataChannelCarriesDatagrams(t *testing.T) {
	for _, address := range listLoopbackAddresses() {
		for _, network := range []string{"udp", "tcp"} {
			n := startEchoNode(t, Config{Address: address})
			channel := dialDataChannel(t, dialPath(network, n.address), "agent")
			// The browser's stack fragments the last two.
			for _, size := range []int{1, 102, 1232, carrier.MaxDatagramSize} {
				checkEcho(t, channel, size)
			}
			n.checkSource(t)
			if status := n.GetStatus(); status.DataChannelCount != 1 || status.AcceptedCount != 1 || n.sentOverhead.Load() == 0 {
				t.Errorf("%s: status %+v, expected one data channel whose handshake is charged", network, status)
			}
			_ = channel.Close()
			waitUntil(t, "the channel is removed", func() bool { return n.countChannelsAndPaths()+n.channelQuota.countSlots() == 0 })
		}
	}
}

// switchingConn writes to a path that the test can replace. Reads stay on the first.
type switchingConn struct {
	net.Conn
	other atomic.Pointer[net.Conn]
}

func (c *switchingConn) Write(packet []byte) (int, error) {
	if other := c.other.Load(); other != nil {
		return (*other).Write(packet)
	}
	return c.Conn.Write(packet)
}

func TestEachPathHasItsOwnAddress(t *testing.T) {
	n := startEchoNode(t, Config{Address: loopback})
	path := &switchingConn{Conn: dialPath("tcp", n.address)}
	channel := dialDataChannel(t, path, "agent")
	checkEcho(t, channel, 100)
	first, other := *n.source.Load(), dialPath("udp", n.address)
	defer other.Close()
	exchangeBinding(other, "agent")
	path.other.Store(&other)
	must(channel.Write([]byte{0x80}))
	waitUntil(t, "a datagram arrives from another address", func() bool { return *n.source.Load() != first })
	n.checkSource(t)
	if count := n.GetStatus().DataChannelCount; count != 1 {
		t.Errorf("%d data channels, expected 1", count)
	}
}

func TestEvictionTellsTheBrowser(t *testing.T) {
	n := startEchoNode(t, Config{Address: loopback}, func(s *Server) { s.channelQuota.limits = quotaLimits{1, 1, 0, time.Hour} })
	first := dialDataChannel(t, dialPath("udp", n.address), "first")
	checkEcho(t, first, 10)
	checkEcho(t, dialDataChannel(t, dialPath("udp", n.address), "second"), 10)
	startTime := time.Now()
	if _, err := first.Read(make([]byte, 100)); err == nil || time.Since(startTime) > testTimeout/2 {
		t.Errorf("the evicted channel's read ended with %v after %v, expected an abort", err, time.Since(startTime))
	}
}

// A restarted node answers the checks of a browser whose keys it has lost. Only a refusal makes that one dial again.
func TestStaleBrowserIsRefused(t *testing.T) {
	n := startEchoNode(t, Config{Address: loopback})
	path := dialPath("udp", n.address)
	defer path.Close()
	exchangeBinding(path, "agent")
	must(path.Write(newTestCipher().appendRecord(nil, func(buffer []byte) []byte { return append(buffer, 1) })))
	if responseType := exchangeBinding(path, "agent"); responseType != stun.BindingError {
		t.Errorf("the connectivity check got %v, expected an error", responseType)
	}
}

func newTestCipher() *recordCipher {
	return must(newRecordCipher(make([]byte, 48), make([]byte, randomSize), make([]byte, randomSize)))
}

// countingSocket counts the IP bytes that it is given, for tests in virtual time.
type countingSocket struct {
	udp.HostConn
	sentBytes atomic.Int64
}

func (s *countingSocket) Write(trains []udp.Train) error {
	for _, train := range trains {
		s.sentBytes.Add(int64(len(train.Data) + udp.GetIPOverhead(train.Address)))
	}
	return nil
}

func (*countingSocket) Close() error { return nil }

func startSocketlessServer(t *testing.T) (*Server, *countingSocket) {
	socket := new(countingSocket)
	s := newServer(socket, nil)
	s.Serve(new(echoNode))
	t.Cleanup(func() { _ = s.close() })
	return s, socket
}

func TestUnansweredHandshakesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, socket := startSocketlessServer(t)
		s.udpHandshakeQuota.limits.total, s.udpHandshakeQuota.limits.perHost = 6, 4
		answeredBytes := 0
		for index := range 40 {
			from := origin{remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index / 10)}), uint16(1000+index))}
			request := buildBindingRequest(from.remote.String())
			s.receiveWebRTC(nil, from, udp.Train{Data: request})
			isExpected := index < 4 || index == 10 || index == 11
			if isAnswered := s.findPath(from) != nil; isAnswered != isExpected {
				t.Errorf("check %d: answered is %v, expected %v", index, isAnswered, isExpected)
			} else if isAnswered {
				answeredBytes += len(request) + from.getIPOverhead()
			}
		}
		time.Sleep(handshakeLimits.timeout + time.Second)
		if sentBytes := int(socket.sentBytes.Load()); sentBytes <= answeredBytes || sentBytes > 3*answeredBytes {
			t.Errorf("sent %d bytes for %d, expected a response and a flight within three times that", sentBytes, answeredBytes)
		}
		if count := s.countChannelsAndPaths(); count != 0 {
			t.Errorf("%d channels and paths outlive the timeout", count)
		}
	})
}

// FuzzWebRTC sends a packet to a channel in its handshake, and as a record's content to an open one.
func FuzzWebRTC(f *testing.F) {
	f.Add(buildBindingRequest("agent"))
	f.Add(slices.Concat([]byte{contentHandshake, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 50, typeServerHello, 0, 0, 38}, make([]byte, 46)))
	f.Add(newTestCipher().appendRecord(nil, new(dataChannel).association.AppendInit))
	f.Add(new(dataChannel).association.AppendData(nil, []byte("message")))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if len(packet) == 0 {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			s, socket := startSocketlessServer(t)
			from, receivedBytes := origin{remote: netip.MustParseAddrPort("192.0.2.1:1000")}, 0
			receive := func(packet []byte) (carried []udp.Train) {
				defer synctest.Wait()
				receivedBytes += len(packet) + from.getIPOverhead()
				return s.receiveWebRTC(nil, from, udp.Train{Data: slices.Clone(packet)})
			}
			receive(buildBindingRequest("agent"))
			if carried := receive(packet); len(carried) > 0 {
				t.Fatalf("%d datagrams were delivered without keys", len(carried))
			}
			receive(buildBindingRequest("other"))
			cipher := newTestCipher()
			cipher.opener = cipher.sealer
			channel := s.findPath(from).channel
			channel.setCipher(cipher)
			for _, train := range receive(cipher.appendRecord(nil, func(buffer []byte) []byte { return append(buffer, packet...) })) {
				if len(train.Data) == 0 || len(train.Data) > carrier.MaxDatagramSize || !udp.IsCarrierAddress(train.Address) {
					t.Fatalf("delivered %d bytes from %v", len(train.Data), train.Address)
				}
			}
			time.Sleep(carrier.IdleTimeout + time.Second)
			if sentBytes := int(socket.sentBytes.Load()); sentBytes > 3*receivedBytes || s.countChannelsAndPaths() != 0 {
				t.Fatalf("sent %d bytes for %d, and kept %d channels and paths", sentBytes, receivedBytes, s.countChannelsAndPaths())
			}
		})
	})
}
