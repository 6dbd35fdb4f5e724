package carrier

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	lengthSize = 2
	// BlockSize is the largest write of a Stream. With a WebSocket header, it fits one TLS record.
	BlockSize = 16<<10 - 16
	// maxQueuedBlocks is a round trip of 100 ms at 40 Mbit/s, for which a lost segment can stall TCP.
	maxQueuedBlocks = 32
	// maxFrameSize also admits the packets of WebRTC, whose headers come on top of a datagram.
	maxFrameSize = 2048
)

type block struct {
	bytes [BlockSize]byte
	size  int
	// isShared means that the block holds a unit of Stream.SharedBlocks.
	isShared bool
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

// Stream carries datagrams over a byte stream, each after its length in two bytes (RFC 4571).
// It has a goroutine only while it writes.
type Stream struct {
	// SharedBlocks, if set before the first Send, bounds the send queues of several streams together. The
	// first block of each queue is exempt, so that stalled streams cannot stop the others.
	SharedBlocks *semaphore.Weighted

	conn   io.ReadWriteCloser
	writer sync.WaitGroup

	mutex               sync.Mutex
	queue               []*block
	isWriting, isClosed bool
}

// NewStream takes ownership of conn, whose Close has to interrupt Read and Write.
func NewStream(conn io.ReadWriteCloser) *Stream { return &Stream{conn: conn} }

// Send copies the datagrams of train, and ignores its address. It never blocks: like a router, it drops
// what does not fit its queue, and the transport slows down.
func (s *Stream) Send(train udp.Train) (dropCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for datagram := range slices.Chunk(train.Data, cmp.Or(train.SegmentSize, len(train.Data), 1)) {
		b := s.reserveBlock(len(datagram))
		if b == nil {
			dropCount++
			continue
		}
		binary.BigEndian.PutUint16(b.bytes[b.size:], uint16(len(datagram)))
		b.size += lengthSize + copy(b.bytes[b.size+lengthSize:], datagram)
	}
	if len(s.queue) > 0 && !s.isWriting {
		s.isWriting = true
		s.writer.Go(s.writeQueue)
	}
	return dropCount
}

// reserveBlock returns the block for a datagram of size bytes, or nil if that has to be dropped.
func (s *Stream) reserveBlock(size int) *block {
	blockCount := len(s.queue)
	if s.isClosed || size > maxFrameSize {
		return nil
	}
	if blockCount > 0 && s.queue[blockCount-1].size+lengthSize+size <= BlockSize {
		return s.queue[blockCount-1]
	}
	isShared := blockCount > 0 && s.SharedBlocks != nil
	if blockCount == maxQueuedBlocks || isShared && !s.SharedBlocks.TryAcquire(1) {
		return nil
	}
	b := blockPool.Get().(*block)
	b.size, b.isShared = 0, isShared
	s.queue = append(s.queue, b)
	return b
}

func (s *Stream) writeQueue() {
	var err error
	for b := s.takeBlock(); b != nil; b = s.takeBlock() {
		if err == nil {
			_, err = s.conn.Write(b.bytes[:b.size])
		}
		if b.isShared {
			s.SharedBlocks.Release(1)
		}
		blockPool.Put(b)
	}
	if err != nil {
		_ = s.closeConn() // Receive reports the end of the stream.
	}
}

// takeBlock returns nil if the queue is empty, which ends the caller's turn as the writer.
func (s *Stream) takeBlock() *block {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		s.isWriting = false
		return nil
	}
	b := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	return b
}

// Receive calls handle with the datagrams of each read until the stream ends, and returns the cause. The trains
// have no address. They may be modified, and are valid until handle returns.
func (s *Stream) Receive(handle func(trains []udp.Train)) error {
	buffer := make([]byte, 0, BlockSize+lengthSize+maxFrameSize)
	var trains []udp.Train
	for {
		size, readErr := s.conn.Read(buffer[len(buffer):cap(buffer)])
		var rest []byte
		var parseErr error
		trains, rest, parseErr = parseFrames(trains[:0], buffer[:len(buffer)+size], time.Now())
		if len(trains) > 0 {
			handle(trains)
		}
		if err := cmp.Or(parseErr, readErr); err != nil {
			return err
		}
		buffer = append(buffer[:0], rest...)
	}
}

// parseFrames appends the complete frames of data to trains, and returns the incomplete one. It overwrites
// the length prefixes to join datagrams of equal size, which the transport handles as one.
func parseFrames(trains []udp.Train, data []byte, now time.Time) (_ []udp.Train, rest []byte, _ error) {
	for len(data) >= lengthSize {
		size := int(binary.BigEndian.Uint16(data))
		if size == 0 || size > maxFrameSize {
			return trains, nil, fmt.Errorf("carrier frame of %d bytes, expected 1 to %d", size, maxFrameSize)
		}
		if len(data) < lengthSize+size {
			break
		}
		datagram := data[lengthSize:][:size]
		if last := len(trains) - 1; last >= 0 && trains[last].SegmentSize == size {
			trains[last].Data = append(trains[last].Data, datagram...)
		} else {
			trains = append(trains, udp.Train{Data: datagram, SegmentSize: size, ReceivedAt: now})
		}
		data = data[lengthSize+size:]
	}
	return trains, data, nil
}

// Close discards the send queue, and waits for the writer. It can be called repeatedly.
func (s *Stream) Close() error {
	err := s.closeConn()
	s.writer.Wait()
	return err
}

func (s *Stream) closeConn() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	return s.conn.Close()
}
