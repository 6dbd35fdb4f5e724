package nodetest

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

// An emulated carrier crosses the emulated network, so it has the delay, rate and loss of a data channel. Each packet
// starts with carrierTag, which no datagram of the transport does, and the carrier's ID. One without a payload
// is a step of the handshake, which the node echoes.
const (
	carrierTag           = 5
	carrierHeaderSize    = 5
	carrierRoundTrips    = 3
	carrierRetryInterval = time.Second
)

func encodeCarrierPacket(address netip.AddrPort, id uint32, datagram []byte) udp.Train {
	packet := append(binary.BigEndian.AppendUint32([]byte{carrierTag}, id), datagram...)
	return udp.Train{Address: address, Data: packet, SegmentSize: len(packet)}
}

func decodeCarrierPacket(packet []byte) (id uint32, datagram []byte) {
	return binary.BigEndian.Uint32(packet[1:]), packet[carrierHeaderSize:]
}

// splitTrains returns one train for each datagram.
func splitTrains(trains []udp.Train) (datagrams []udp.Train) {
	for _, train := range trains {
		for data := range slices.Chunk(train.Data, cmp.Or(train.SegmentSize, len(train.Data))) {
			datagrams = append(datagrams, udp.Train{Address: train.Address, Data: data, SegmentSize: len(data), ReceivedAt: train.ReceivedAt})
		}
	}
	return datagrams
}

// WithCarriers returns options for a node that accepts and advertises emulated carriers.
func WithCarriers(options Options) Options {
	options.Config.Controls.EmulatedCarriers = identity.CarriersTCP
	options.WrapConn = func(host *netem.Host) udp.Conn {
		return &carrierListener{Conn: host, addresses: make(map[carrierEnd]netip.AddrPort), ends: make(map[netip.AddrPort]carrierEnd)}
	}
	return options
}

type carrierEnd struct {
	address netip.AddrPort
	id      uint32
}

// carrierListener is a node's socket that also accepts emulated carriers.
type carrierListener struct {
	udp.Conn
	mutex     sync.Mutex
	addresses map[carrierEnd]netip.AddrPort
	ends      map[netip.AddrPort]carrierEnd
}

func (l *carrierListener) ensureAddress(end carrierEnd) netip.AddrPort {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.addresses[end].IsValid() {
		address := udp.NewCarrierAddress(uint64(len(l.ends)), end.address.Addr(), udp.GetIPOverhead(end.address)+carrierHeaderSize)
		l.addresses[end], l.ends[address] = address, end
	}
	return l.addresses[end]
}

func (l *carrierListener) Read() (received []udp.Train, _ error) {
	trains, err := l.Conn.Read()
	for _, train := range splitTrains(trains) {
		if train.Data[0] == carrierTag {
			id, datagram := decodeCarrierPacket(train.Data)
			if len(datagram) == 0 {
				_ = l.Conn.Write([]udp.Train{train}) // The dialer repeats a lost step.
				continue
			}
			train.Address = l.ensureAddress(carrierEnd{train.Address, id})
			train.Data, train.SegmentSize = datagram, len(datagram)
		}
		received = append(received, train)
	}
	return received, err
}

func (l *carrierListener) Write(trains []udp.Train) error {
	trains = splitTrains(trains)
	l.mutex.Lock()
	for index, train := range trains {
		if end, isCarried := l.ends[train.Address]; isCarried {
			trains[index] = encodeCarrierPacket(end.address, end.id, train.Data)
		}
	}
	l.mutex.Unlock()
	return l.Conn.Write(trains)
}

// CarrierDialer dials emulated carriers from a host of its own, so cutting off a member's Host blocks only its UDP.
type CarrierDialer struct {
	Host *netem.Host
	// IsBlocked, if set, makes the dials to an address time out, like a firewall before its TCP port.
	IsBlocked func(netip.AddrPort) bool

	mutex    sync.Mutex
	lastID   uint32
	carriers map[uint32]*emulatedCarrier
}

// NewCarrierDialer returns a dialer behind strict NAT. It stops when the test ends.
func (c *Cluster) NewCarrierDialer(link netem.Link) *CarrierDialer {
	host := c.Links.MustAddHost(netem.HostConfig{Link: link, NAT: netem.NAT{Type: netem.NATStrict}})
	d := &CarrierDialer{Host: host, carriers: make(map[uint32]*emulatedCarrier)}
	go d.receive()
	c.t.Cleanup(func() { _ = host.Close() })
	return d
}

func (d *CarrierDialer) receive() {
	for trains, err := d.Host.Read(); err == nil; trains, err = d.Host.Read() {
		for _, train := range splitTrains(trains) {
			id, datagram := decodeCarrierPacket(train.Data)
			d.mutex.Lock()
			opened := d.carriers[id]
			d.mutex.Unlock()
			switch {
			case opened == nil:
			case len(datagram) > 0:
				opened.receiver.Deliver(datagram, train.ReceivedAt)
			case len(opened.echoes) == 0:
				opened.echoes <- struct{}{}
			}
		}
	}
}

// Dial implements carrierpool.Dialer.
func (d *CarrierDialer) Dial(ctx context.Context, target carrierpool.Target, receiver carrierpool.Receiver) (carrierpool.Carrier, error) {
	d.mutex.Lock()
	d.lastID++
	opened := &emulatedCarrier{dialer: d, end: carrierEnd{target.Address, d.lastID}, receiver: receiver, echoes: make(chan struct{}, 1)}
	d.carriers[d.lastID] = opened
	d.mutex.Unlock()
	for echoCount := 0; echoCount < carrierRoundTrips; {
		if d.IsBlocked == nil || !d.IsBlocked(target.Address) {
			opened.Send(nil)
		}
		select {
		case <-opened.echoes:
			echoCount++
		case <-time.After(carrierRetryInterval):
		case <-ctx.Done():
			_ = opened.Close()
			return nil, ctx.Err()
		}
	}
	return opened, nil
}

type emulatedCarrier struct {
	dialer   *CarrierDialer
	end      carrierEnd
	receiver carrierpool.Receiver
	echoes   chan struct{}
}

func (c *emulatedCarrier) Send(datagram []byte) {
	_ = c.dialer.Host.Write([]udp.Train{encodeCarrierPacket(c.end.address, c.end.id, datagram)}) // A failed write is packet loss.
}

func (c *emulatedCarrier) Close() error {
	c.dialer.mutex.Lock()
	defer c.dialer.mutex.Unlock()
	delete(c.dialer.carriers, c.end.id)
	return nil
}
