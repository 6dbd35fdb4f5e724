package transport

import (
	"crypto/cipher"
	"net/netip"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	outputBufferSize = 128 << 10
	maxDatagramSize  = 1500
)

// outputPool shares buffers between the endpoints of a process, so that an idle one holds none.
var outputPool = sync.Pool{New: func() any { return new([outputBufferSize]byte) }}

// output collects datagrams into trains for one socket write.
type output struct {
	buffer *[outputBufferSize]byte
	used   int
	trains []udp.Train
	// unsealed are the datagrams of trains that are still plaintext.
	unsealed []unsealedDatagram
	// byteCount is the IP size of trains.
	byteCount int
	sealer    packetCipher
}

type unsealedDatagram struct {
	plaintext []byte
	aead      cipher.AEAD
}

// reserveDatagram returns an empty slice in which to build a datagram, with room for a repetition.
func (e *Endpoint) reserveDatagram() []byte {
	o := &e.output
	if o.used+2*maxDatagramSize > outputBufferSize {
		e.flushOutput()
	}
	if o.buffer == nil {
		o.buffer = outputPool.Get().(*[outputBufferSize]byte)
	}
	return o.buffer[o.used:o.used]
}

// commitDatagram queues a datagram that was built in the result of reserveDatagram.
func (e *Endpoint) commitDatagram(address netip.AddrPort, datagram []byte) {
	o := &e.output
	o.used += len(datagram)
	o.byteCount += len(datagram) + getIPOverhead(address)
	e.stats.SentPackets++
	if count := len(o.trains); count > 0 {
		last := &o.trains[count-1]
		size := len(last.Data) + len(datagram)
		if last.Address == address && len(datagram) <= last.SegmentSize && len(last.Data)%last.SegmentSize == 0 && size <= udp.MaxTrainSize {
			last.Data = last.Data[:size]
			return
		}
	}
	o.trains = append(o.trains, udp.Train{Address: address, Data: datagram, SegmentSize: len(datagram)})
}

// commitUnsealed is commitDatagram for a data packet that has no tag yet.
func (e *Endpoint) commitUnsealed(address netip.AddrPort, plaintext []byte, aead cipher.AEAD) {
	e.output.unsealed = append(e.output.unsealed, unsealedDatagram{plaintext, aead})
	e.commitDatagram(address, plaintext[:len(plaintext)+tagSize])
}

// repeatDatagram queues a copy of the datagram that was just committed.
func (e *Endpoint) repeatDatagram(address netip.AddrPort, datagram []byte) {
	o := &e.output
	e.sendUntracked(address, append(o.buffer[o.used:o.used], datagram...), refusalBurstTime)
}

// sendUntracked queues a datagram that is never acknowledged, and charges it to the uplink. It drops the
// datagram if such datagrams are more than burstTime ahead of the upload cap.
func (e *Endpoint) sendUntracked(address netip.AddrPort, datagram []byte, burstTime time.Duration) {
	if !e.uplink.hasCapRoom(e.now, burstTime) {
		return
	}
	e.uplink.recordUntracked(e.now, len(datagram)+getIPOverhead(address))
	e.commitDatagram(address, datagram)
}

func (e *Endpoint) flushOutput() {
	o := &e.output
	if len(o.trains) > 0 {
		for _, datagram := range o.unsealed {
			o.sealer.aead = datagram.aead
			o.sealer.sealPacket(datagram.plaintext)
		}
		clear(o.unsealed)
		// A failed write is packet loss.
		_ = e.config.Conn.Write(o.trains)
		e.stats.SentBytes += int64(o.byteCount)
		e.uplink.meter.addBytes(e.now, o.byteCount)
		clear(o.trains)
	}
	if o.buffer != nil {
		outputPool.Put(o.buffer)
	}
	*o = output{trains: o.trains[:0], unsealed: o.unsealed[:0]}
}
