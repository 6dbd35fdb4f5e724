package carrierserver

import (
	"net"
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/udp"
)

// BenchmarkWrite sends trains of 10 datagrams to a loopback socket that does not read them.
func BenchmarkWrite(b *testing.B) {
	n := startEchoNode(b, Config{Address: loopback})
	sink := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback)))
	defer sink.Close()
	remote := sink.LocalAddr().(*net.UDPAddr).AddrPort()
	channel := &dataChannel{server: n.Server, state: stateOpen, cipher: newTestCipher()}
	n.mutex.Lock()
	carried := n.addPathLocked(origin{remote: remote}, channel).address
	n.mutex.Unlock()
	for name, address := range map[string]netip.AddrPort{"udp": remote, "webrtc": carried} {
		b.Run(name, func(b *testing.B) {
			trains := []udp.Train{{Address: address, Data: make([]byte, 13920), SegmentSize: 1392}}
			b.SetBytes(int64(len(trains[0].Data)))
			b.ReportAllocs()
			for b.Loop() {
				_ = n.conn.Write(trains)
			}
		})
	}
}
