package carrierpool

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

// The inbox holds what a reader has requested while its process waits for the CPU, like a socket's buffer.
const (
	maxInboxBytes  = 8 << 20
	maxInboxTrains = 8192
)

// batch is the result of one read. Its trains are consecutive parts of data.
type batch struct {
	data   []byte
	trains []udp.Train
}

// inbox is the receive queue that all carriers share.
type inbox struct {
	mutex    sync.Mutex
	hasInput sync.Cond
	isClosed bool
	// filling takes new datagrams, while the reader uses lent.
	filling, lent batch
}

// add copies datagram, or drops it if the inbox is full.
func (b *inbox) add(source netip.AddrPort, datagram []byte, receivedAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	f := &b.filling
	if len(datagram) == 0 || len(f.data)+len(datagram) > maxInboxBytes || len(f.trains) == maxInboxTrains {
		return
	}
	f.data = append(f.data, datagram...)
	if count := len(f.trains); count > 0 && canExtend(&f.trains[count-1], source, len(datagram), receivedAt) {
		last := &f.trains[count-1]
		last.Data = f.data[len(f.data)-len(last.Data)-len(datagram):]
		return
	}
	f.trains = append(f.trains, udp.Train{Address: source, Data: f.data[len(f.data)-len(datagram):], SegmentSize: len(datagram), ReceivedAt: receivedAt})
	b.hasInput.Signal()
}

func canExtend(train *udp.Train, source netip.AddrPort, size int, receivedAt time.Time) bool {
	isSameArrival := train.Address == source && train.ReceivedAt.Equal(receivedAt)
	return isSameArrival && train.SegmentSize == size && len(train.Data)+size <= udp.MaxTrainSize
}

func (b *inbox) read() ([]udp.Train, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.filling.trains) == 0 && !b.isClosed {
		b.hasInput.Wait()
	}
	if b.isClosed {
		return nil, net.ErrClosed
	}
	clear(b.lent.trains) // They may refer to buffers that data has outgrown.
	b.filling, b.lent = batch{b.lent.data[:0], b.lent.trains[:0]}, b.filling
	return b.lent.trains, nil
}

func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.hasInput.Broadcast()
}
