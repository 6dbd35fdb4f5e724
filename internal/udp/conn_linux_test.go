package udp

import (
	"net/netip"
	"testing"
	"time"
)

func openTestConn(t *testing.T, address string) *batchConn {
	conn, err := Listen(netip.MustParseAddrPort(address))
	if err != nil {
		t.Fatal(err)
	}
	timeout := time.AfterFunc(time.Minute, func() { _ = conn.Close() })
	t.Cleanup(func() {
		timeout.Stop()
		_ = conn.Close()
	})
	return conn.(*batchConn)
}

// transferDatagram returns the source address that receiver sees.
func transferDatagram(t *testing.T, sender, receiver Conn, destination netip.AddrPort) netip.Addr {
	t.Helper()
	if err := sender.Write([]Train{{Address: destination, Data: make([]byte, 100)}}); err != nil {
		t.Fatal(err)
	}
	trains, err := receiver.Read()
	if err != nil {
		t.Fatal(err)
	}
	return trains[0].Address.Addr()
}

func TestWildcardSocketSelectsItsSource(t *testing.T) {
	server, client := openTestConn(t, "0.0.0.0:0"), openTestConn(t, "127.0.0.1:0")
	assertSource := func(expected string) {
		t.Helper()
		if actual := transferDatagram(t, server, client, client.LocalAddress()); actual.String() != expected {
			t.Errorf("source address %v, expected %s", actual, expected)
		}
	}
	// The host does not have this address.
	server.SetDefaultSource(netip.MustParseAddr("203.0.113.1"))
	assertSource("127.0.0.1")
	server.SetDefaultSource(netip.MustParseAddr("127.0.0.3"))
	assertSource("127.0.0.3")
	transferDatagram(t, client, server, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), server.LocalAddress().Port()))
	assertSource("127.0.0.2")
}

func TestBufferStatsReportSizeAndOverflow(t *testing.T) {
	const size = 8192
	sender, receiver := openTestConn(t, "127.0.0.1:0"), openTestConn(t, "127.0.0.1:0")
	if err := receiver.socket.SetReadBuffer(size); err != nil {
		t.Fatal(err)
	}
	for count := 0; count < 1000 && receiver.GetBufferStats().DropCount == 0; count++ {
		if err := sender.Write([]Train{{Address: receiver.LocalAddress(), Data: make([]byte, 1000)}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
	if stats := receiver.GetBufferStats(); stats.Size != size || stats.DropCount == 0 {
		t.Errorf("stats %+v, expected size %d and some drops", stats, size)
	}
}
