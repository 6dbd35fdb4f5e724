package transport

import (
	"bytes"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/udp"
)

// backlogConn is one end of a lossless link in memory. A read returns everything that has been written, up to 256 KiB.
type backlogConn struct {
	address netip.AddrPort
	peer    *backlogConn
	trains  chan udp.Train
	closed  chan struct{}
	// corrupt, if set, may change each datagram that this end sends.
	corrupt func(datagram []byte)
}

func newBacklogLink() (a, b *backlogConn) {
	newConn := func(address string) *backlogConn {
		return &backlogConn{address: netip.MustParseAddrPort(address), trains: make(chan udp.Train, 1<<14), closed: make(chan struct{})}
	}
	a, b = newConn("192.0.2.1:1"), newConn("192.0.2.2:2")
	a.peer, b.peer = b, a
	return a, b
}

func (c *backlogConn) Read() (trains []udp.Train, err error) {
	select {
	case train := <-c.trains:
		trains = append(trains, train)
	case <-c.closed:
		return nil, ErrClosed
	}
	for byteCount := 0; byteCount < 256<<10 && len(c.trains) > 0; byteCount += len(trains[len(trains)-1].Data) {
		trains = append(trains, <-c.trains)
	}
	return trains, nil
}

func (c *backlogConn) Write(trains []udp.Train) error {
	for _, train := range trains {
		train.Address, train.Data = c.address, bytes.Clone(train.Data)
		for datagram := range slices.Chunk(train.Data, train.SegmentSize) {
			if c.corrupt != nil {
				c.corrupt(datagram)
			}
		}
		c.peer.trains <- train
	}
	return nil
}

func (c *backlogConn) NewReader() udp.Reader        { return c }
func (c *backlogConn) LocalAddress() netip.AddrPort { return c.address }

func (c *backlogConn) Close() error {
	close(c.closed)
	return nil
}

// downloadInParallel fetches bodies over a link whose reader falls behind, and checks the order of the callbacks.
func downloadInParallel(t *testing.T, corrupt func(datagram []byte)) *testNode {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	holderConn, readerConn := newBacklogLink()
	holderConn.corrupt = corrupt
	holder, reader := startNode(t, holderConn), startNode(t, readerConn)
	holder.SetNominalRate(1e10)
	reader.mustCall(t, holder.peer, newGet(rangeSize))
	var calls sync.WaitGroup
	for range 8 {
		var hasHeader atomic.Bool
		var receivedBytes atomic.Int64
		call := newGet(1 << 20)
		call.OnHeader = func(Response) { hasHeader.Store(true) }
		call.OnSegments = forEachSegment(func(offset int, data []byte) {
			if !hasHeader.Load() || !bytes.Equal(data, testData()[offset:offset+SegmentSize]) {
				t.Errorf("the segment at offset %d is wrong, or precedes the header", offset)
			}
			runtime.Gosched()
			receivedBytes.Add(SegmentSize)
		})
		call.OnDone = func(_ Response, err error) {
			defer calls.Done()
			if count := receivedBytes.Load(); err != nil || count != 1<<20 {
				t.Errorf("OnDone has error %v after %d bytes, expected %d bytes", err, count, 1<<20)
			}
		}
		calls.Add(1)
		reader.Start(holder.peer, call)
	}
	// The reader's pass cannot run meanwhile, so its next reads are large.
	reader.passMutex.Lock()
	for holder.GetStats().SentBytes < rangeSize+8*minParallelBytes {
		runtime.Gosched()
	}
	reader.passMutex.Unlock()
	calls.Wait()
	if _ = reader.Close(); !reader.receivers.hasStarted {
		t.Error("no read was large enough to start the other receivers")
	}
	return reader
}

func TestParallelEndpointsKeepPacketsAndCallbacksInOrder(t *testing.T) {
	largestNumber := -1
	reader := downloadInParallel(t, func(datagram []byte) {
		if datagram[0]&dataFlag == 0 {
			return
		}
		_, number, _ := parseDataHeader(datagram)
		if number < largestNumber {
			t.Errorf("packet %d was written after packet %d", number, largestNumber)
		}
		largestNumber = number
	})
	if drops := reader.GetStats().Drops; drops.Unauthenticated != 0 || drops.Malformed != 0 {
		t.Errorf("drops = %+v, expected every packet to be authentic", drops)
	}
}

func TestParallelReceiversDropCorruptPackets(t *testing.T) {
	var datagramCount, corruptCount int64
	reader := downloadInParallel(t, func(datagram []byte) {
		if datagramCount++; datagramCount%97 == 0 && datagramCount < 4000 {
			datagram[len(datagram)/2] ^= 1
			corruptCount++
		}
	})
	if count := reader.GetStats().Drops.Unauthenticated; count != corruptCount {
		t.Errorf("Drops.Unauthenticated = %d, expected %d", count, corruptCount)
	}
}
