// Package pathprobe measures the real network between the machines of a run, whose delay and loss
// add to the emulated ones.
package pathprobe

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// Timeout is the time after which a probe counts as lost.
	Timeout = time.Second
	// probeInterval reaches each of 1,000 machines every 20 s. With the replies, each path carries two packets
	// in that time. A higher rate is a noticeable load on a machine of one core.
	probeInterval = 20 * time.Millisecond
)

// packet is a probe or its reply.
type packet struct {
	RunID, Machine, Sequence uint32
	IsReply                  bool
	// ReplyDelay runs from the kernel's receipt of the probe. A round trip excludes it, and so excludes
	// the wait of both probers for a core.
	ReplyDelay time.Duration
}

// Stats covers the probes that were answered, and those that timed out.
type Stats struct {
	AnsweredCount, LostCount int64
	RoundTrips               netem.Histogram
}

// Prober probes the other machines in turn, and answers their probes. It sends only to them.
type Prober struct {
	conn      udp.Conn
	addresses []netip.AddrPort
	machine   int
	runID     uint32
	closed    chan struct{}

	mutex     sync.Mutex           // guards the fields below
	sendTimes map[uint32]time.Time // of unanswered probes, by sequence number
	stats     Stats
}

// Start takes over conn, which must receive at addresses[machine].
func Start(conn udp.Conn, addresses []netip.AddrPort, machine int, runID uint32) *Prober {
	p := &Prober{conn: conn, addresses: addresses, machine: machine, runID: runID, closed: make(chan struct{}), sendTimes: map[uint32]time.Time{}}
	if len(addresses) > 1 {
		go p.readPackets()
		go p.sendProbes()
	}
	return p
}

func (p *Prober) sendProbes() {
	peerCount := len(p.addresses) - 1
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for sequence := 0; ; sequence++ {
		select {
		case <-ticker.C:
		case <-p.closed:
			return
		}
		p.mutex.Lock()
		p.sendTimes[uint32(sequence)] = time.Now()
		p.mutex.Unlock()
		p.sendPacket((p.machine+1+sequence%peerCount)%len(p.addresses), packet{Sequence: uint32(sequence)})
	}
}

func (p *Prober) sendPacket(machine int, sent packet) {
	sent.RunID, sent.Machine = p.runID, uint32(p.machine)
	data, _ := binary.Append(nil, binary.BigEndian, sent) // A packet has a fixed size.
	// A failed write counts as a loss.
	_ = p.conn.Write([]udp.Train{{Address: p.addresses[machine], Data: data, SegmentSize: len(data)}})
}

func (p *Prober) readPackets() {
	for {
		trains, err := p.conn.Read()
		if err != nil {
			return
		}
		for _, train := range trains {
			if train.ReceivedAt.IsZero() {
				train.ReceivedAt = time.Now()
			}
			for data := range slices.Chunk(train.Data, binary.Size(packet{})) {
				p.handlePacket(data, train.ReceivedAt)
			}
		}
	}
}

func (p *Prober) handlePacket(data []byte, arrival time.Time) {
	var received packet
	if _, err := binary.Decode(data, binary.BigEndian, &received); err != nil || received.RunID != p.runID || received.Machine >= uint32(len(p.addresses)) {
		return
	}
	if !received.IsReply {
		p.sendPacket(int(received.Machine), packet{Sequence: received.Sequence, IsReply: true, ReplyDelay: time.Since(arrival)})
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if sendTime, ok := p.sendTimes[received.Sequence]; ok && arrival.Sub(sendTime) <= Timeout {
		delete(p.sendTimes, received.Sequence)
		p.stats.AnsweredCount++
		p.stats.RoundTrips.Record(arrival.Sub(sendTime) - received.ReplyDelay)
	}
}

// TakeStats returns the results since the previous call.
func (p *Prober) TakeStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := p.stats
	p.stats = Stats{}
	for sequence, sendTime := range p.sendTimes {
		if time.Since(sendTime) > Timeout {
			delete(p.sendTimes, sequence)
			stats.LostCount++
		}
	}
	return stats
}

// Close closes the socket.
func (p *Prober) Close() error {
	close(p.closed)
	return p.conn.Close()
}
