package transport

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

// narrowCarrier presents its one peer as a carrier whose path has an MTU of minPathMTU.
type narrowCarrier struct {
	udp.Conn
	remote netip.AddrPort
}

const testCarrierOverhead = 120

func (c narrowCarrier) Read() ([]udp.Train, error) {
	trains, err := c.Conn.Read()
	for index := range trains {
		trains[index].Address = udp.NewCarrierAddress(1, c.remote.Addr(), testCarrierOverhead)
	}
	return trains, err
}

func (c narrowCarrier) Write(trains []udp.Train) error {
	var fitting []udp.Train
	for _, train := range trains {
		for datagram := range slices.Chunk(train.Data, train.SegmentSize) {
			if len(datagram)+testCarrierOverhead <= minPathMTU {
				fitting = append(fitting, udp.Train{Address: c.remote, Data: datagram, SegmentSize: len(datagram)})
			}
		}
	}
	return c.Conn.Write(fitting)
}

func TestCarrierHeadersFitTheMinimumMTUAndAreCounted(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		reader := n.addNode(newLink(50, 0))
		holder := startNode(t, narrowCarrier{Conn: n.addHost(netem.HostConfig{Link: newLink(50, 0)}), remote: reader.peer.Address})
		reader.mustCall(t, holder.peer, newGet(rangeSize))
		if stats := holder.GetStats(); stats.SentBytes < rangeSize+stats.SentPackets*testCarrierOverhead {
			t.Errorf("counted %d bytes in %d packets, expected %d for each beyond the body", stats.SentBytes, stats.SentPackets, testCarrierOverhead)
		}
	})
}

func TestCarrierOverheadStaysWithinTheUploadCap(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const rate, size = 100_000, 100
		capped := n.addNode(newLink(50, 0), func(c *Config) { c.UploadRate = rate })
		var admittedBytes int64
		for range rate {
			if capped.ChargeOverhead(size, 1, false) {
				admittedBytes += size
			}
		}
		if stats := capped.GetStats(); admittedBytes == 0 || admittedBytes > rate/4 || stats.SentBytes != admittedBytes || stats.ReceivedBytes != rate {
			t.Errorf("admitted %d bytes at once, and counted %d sent and %d received", admittedBytes, stats.SentBytes, stats.ReceivedBytes)
		}
		if !capped.ChargeOverhead(size, 0, true) {
			t.Error("new carriers have displaced an established one")
		}
	})
}
