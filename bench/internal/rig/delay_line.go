//go:build linux

package rig

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The virtio header has the GSO type at offset 1, and the segment size at offset 4.
	virtioHeaderSize  = 10
	ipHeaderSize      = 20
	udpHeaderSize     = 8
	maxFrameSize      = 65536 + virtioHeaderSize
	defaultQueueDelay = 25 * time.Millisecond
)

// Link describes each direction of a delay line.
type Link struct {
	RoundTrip time.Duration
	// Loss is independent for each packet of a train.
	Loss          float64
	BitsPerSecond float64
	// QueueDelay is the length of the queue. 0 selects 25 ms.
	QueueDelay time.Duration
}

// StartDelayLine forwards between the namespaces on one core, until stop is called. It keeps trains whole
// between losses, which lets that core carry over 10 Gbit/s.
func (n *Namespaces) StartDelayLine(link Link, core int) (stop func()) {
	directions := []*direction{newDirection(link, n.devices[0], n.devices[1]), newDirection(link, n.devices[1], n.devices[0])}
	var isStopped atomic.Bool
	var forwarder sync.WaitGroup
	forwarder.Go(func() {
		defer pinThread(core)()
		for !isStopped.Load() {
			if directions[0].forwardFrames()+directions[1].forwardFrames() == 0 {
				_ = unix.Nanosleep(&unix.Timespec{Nsec: 20_000}, nil)
			}
		}
	})
	return func() {
		isStopped.Store(true)
		forwarder.Wait()
	}
}

// pinThread runs the calling goroutine on core. After an error it is merely not pinned. The thread must be
// restored and not left to end, which would terminate the processes that it has started.
func pinThread(core int) (restore func()) {
	runtime.LockOSThread()
	var previous, pinned unix.CPUSet
	pinned.Set(core)
	_ = unix.SchedGetaffinity(0, &previous)
	_ = unix.SchedSetaffinity(0, &pinned)
	return func() {
		_ = unix.SchedSetaffinity(0, &previous)
		runtime.UnlockOSThread()
	}
}

type direction struct {
	Link
	input, output int
	// ring stores the frames. It holds more than the link and its queue do.
	ring       []byte
	ringOffset int
	frames     []frame
	linkFreeAt time.Time
	// packetsUntilLoss has a geometric distribution.
	packetsUntilLoss int
}

// frame is a virtio header and an IPv4 packet or train.
type frame struct {
	data  []byte
	dueAt time.Time
}

func newDirection(link Link, input, output int) *direction {
	link.QueueDelay = cmp.Or(link.QueueDelay, defaultQueueDelay)
	ring := make([]byte, int(2*link.BitsPerSecond/8*(link.RoundTrip/2+link.QueueDelay).Seconds())+4*maxFrameSize)
	for index := 0; index < len(ring); index += unix.Getpagesize() {
		ring[index] = 1 // Page faults would delay the first frames.
	}
	return &direction{Link: link, input: input, output: output, ring: ring}
}

// forwardFrames returns the count of frames read and written.
func (d *direction) forwardFrames() (count int) {
	for count < 16 && d.readFrame() {
		count++
	}
	for ; count < 48 && len(d.frames) > 0 && time.Until(d.frames[0].dueAt) <= 0; count++ {
		d.writeFrame(d.frames[0])
		d.frames = d.frames[1:]
	}
	return count
}

func (d *direction) readFrame() (isRead bool) {
	if d.ringOffset+maxFrameSize > len(d.ring) {
		d.ringOffset = 0
	}
	size, err := unix.Read(d.input, d.ring[d.ringOffset:][:maxFrameSize])
	now := time.Now()
	if err != nil || d.linkFreeAt.Sub(now) > d.QueueDelay {
		return err == nil
	}
	f := frame{data: d.ring[d.ringOffset:][:size]}
	d.ringOffset += size
	wireSize := size - virtioHeaderSize
	if segmentSize := f.getSegmentSize(); segmentSize > 0 {
		wireSize += (f.getHeaderSize() - virtioHeaderSize) * (size / segmentSize)
	}
	if d.linkFreeAt.Before(now) {
		d.linkFreeAt = now
	}
	d.linkFreeAt = d.linkFreeAt.Add(time.Duration(float64(wireSize) * 8e9 / d.BitsPerSecond))
	f.dueAt = d.linkFreeAt.Add(d.RoundTrip / 2)
	d.frames = append(d.frames, f)
	return true
}

func (d *direction) drawLoss() (isLost bool) {
	d.packetsUntilLoss--
	if d.Loss == 0 || d.packetsUntilLoss > 0 {
		return false
	}
	isLost = d.packetsUntilLoss == 0 // It is negative only before the first draw.
	d.packetsUntilLoss = 1 + int(math.Log(1-rand.Float64())/math.Log(1-d.Loss))
	return isLost
}

// writeFrame writes each run of segments between two losses as one train. A failed write is packet loss.
func (d *direction) writeFrame(f frame) {
	segmentSize := f.getSegmentSize()
	if segmentSize == 0 {
		if !d.drawLoss() {
			_, _ = unix.Write(d.output, f.data)
		}
		return
	}
	payloadSize, start := len(f.data)-f.getHeaderSize(), 0
	for offset := 0; offset < payloadSize; offset += segmentSize {
		if d.drawLoss() {
			d.writeRun(f, start, offset)
			start = offset + segmentSize
		}
	}
	d.writeRun(f, start, payloadSize)
}

// writeRun writes the bytes [start, end) of the payload of a train.
func (d *direction) writeRun(f frame, start, end int) {
	if start >= end {
		return
	}
	headerSize := f.getHeaderSize()
	header := append(make([]byte, 0, 128), f.data[:headerSize]...)
	if end-start <= f.getSegmentSize() {
		header[1] = unix.VIRTIO_NET_HDR_GSO_NONE
	}
	ip, inner := header[virtioHeaderSize:][:ipHeaderSize], header[virtioHeaderSize+ipHeaderSize:]
	binary.BigEndian.PutUint16(ip[2:], uint16(ipHeaderSize+len(inner)+end-start))
	updateChecksum(ip)
	if f.isTCP() {
		binary.BigEndian.PutUint32(inner[4:], binary.BigEndian.Uint32(inner[4:])+uint32(start)) // The sequence number.
	} else {
		binary.BigEndian.PutUint16(inner[4:], uint16(udpHeaderSize+end-start))
	}
	_, _ = unix.Writev(d.output, [][]byte{header, f.data[headerSize:][start:end]})
}

func updateChecksum(ipHeader []byte) {
	clear(ipHeader[10:12])
	sum := 0
	for index := 0; index < len(ipHeader); index += 2 {
		sum += int(binary.BigEndian.Uint16(ipHeader[index:]))
	}
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(ipHeader[10:], ^uint16(sum>>16+sum))
}

func (f frame) isTCP() bool { return f.data[1] == unix.VIRTIO_NET_HDR_GSO_TCPV4 }

// getSegmentSize returns 0 for a single packet.
func (f frame) getSegmentSize() int {
	if f.data[1] == unix.VIRTIO_NET_HDR_GSO_NONE {
		return 0
	}
	return int(binary.NativeEndian.Uint16(f.data[4:]))
}

// getHeaderSize returns the offset of a train's payload.
func (f frame) getHeaderSize() int {
	const innerOffset = virtioHeaderSize + ipHeaderSize
	if f.isTCP() {
		return innerOffset + int(f.data[innerOffset+12]>>4)*4
	}
	return innerOffset + udpHeaderSize
}
