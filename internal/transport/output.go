package transport

import (
	"crypto/cipher"
	"net/netip"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// outputBufferSize holds two full trains, and stays in the CPU's cache from the copy to the write.
	outputBufferSize = 2 * udp.MaxTrainSize
	maxDatagramSize  = 1500
)

// outputPool shares buffers between the endpoints of a process, so that an idle one holds none.
var outputPool = sync.Pool{New: func() any { return &output{buffer: make([]byte, 0, outputBufferSize)} }}

// output collects datagrams into trains for one socket write.
type output struct {
	buffer []byte
	trains []udp.Train
	// unsealed are the datagrams of trains that are still plaintext.
	unsealed []unsealedDatagram
	sealer   packetCipher
	// byteCount is the IP size of trains.
	byteCount int
	// isSealed is guarded by the mutex of the outputQueue.
	isSealed bool
}

type unsealedDatagram struct {
	plaintext []byte
	aead      cipher.AEAD
}

func (o *output) sealDatagrams() {
	for _, datagram := range o.unsealed {
		o.sealer.aead = datagram.aead
		o.sealer.sealPacket(datagram.plaintext)
	}
}

// writeAndRelease follows sealDatagrams.
func (o *output) writeAndRelease(conn udp.Conn) {
	_ = conn.Write(o.trains) // A failed write is packet loss.
	clear(o.unsealed)
	*o = output{buffer: o.buffer[:0], trains: o.trains[:0], unsealed: o.unsealed[:0]}
	outputPool.Put(o)
}

// reserveDatagram returns an empty slice in which to build a datagram, with room for a repetition.
func (e *Endpoint) reserveDatagram() []byte {
	if e.output != nil && len(e.output.buffer)+2*maxDatagramSize > outputBufferSize {
		e.flushOutput()
	}
	if e.output == nil {
		e.output = outputPool.Get().(*output)
	}
	return e.output.buffer[len(e.output.buffer):]
}

// commitDatagram queues a datagram that was built in the result of reserveDatagram.
func (e *Endpoint) commitDatagram(address netip.AddrPort, datagram []byte) {
	o := e.output
	o.buffer = o.buffer[:len(o.buffer)+len(datagram)]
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
	e.sendUntracked(address, append(e.output.buffer[len(e.output.buffer):], datagram...), refusalBurstTime)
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

// takeOutput returns the queued datagrams, which the caller has to pass to outputQueue.send, or nil.
// An endpoint without an outputQueue sends them here instead.
func (e *Endpoint) takeOutput() *output {
	o := e.output
	if o == nil {
		return nil
	}
	e.output = nil
	if len(o.trains) == 0 {
		outputPool.Put(o)
		return nil
	}
	e.stats.SentBytes += int64(o.byteCount)
	e.uplink.meter.addBytes(e.now, o.byteCount)
	if e.outputQueue == nil {
		o.sealDatagrams()
		o.writeAndRelease(e.writer)
		return nil
	}
	e.outputQueue.add(o)
	return o
}

// flushOutput sends the queued datagrams for a caller that keeps mutex.
func (e *Endpoint) flushOutput() {
	if o := e.takeOutput(); o != nil {
		go e.outputQueue.send(o)
	}
}
