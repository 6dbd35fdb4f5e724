package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// receiveBufferSize holds the largest train that GRO builds.
	receiveBufferSize = 64 << 10
	// maxReadSize keeps a read in the CPU's cache until it has been processed.
	maxReadSize = 320 << 10
	// A message counts as at least minMessageSize, which bounds the duration of a read in a flood of small ones.
	minMessageSize = 1 << 10
	// maxTrainDuration bounds the error of Train.ReceivedAt for the datagrams that a reader joins.
	maxTrainDuration = 100 * time.Microsecond
)

// batchReader reads a backlog of up to maxReadSize. Where the kernel has not joined a sender's datagrams into
// trains, it does so itself, so that the caller's cost for each read and each train is spread over as many bytes.
type batchReader struct {
	conn    *batchConn
	receive *batch
	// buffers[i] holds trains[i], and the others are free. It grows only when a read fills it, so an idle socket holds two.
	buffers [][]byte
	trains  []Train
	// startTimes[i] is when the first datagram of trains[i] arrived.
	startTimes []time.Time
	// messageSize is the mean size of the latest messages.
	messageSize int
}

func (c *batchConn) NewReader() Reader {
	return &batchReader{conn: c, receive: newBatch(unix.SYS_RECVMMSG), buffers: [][]byte{make([]byte, receiveBufferSize)}, messageSize: minMessageSize}
}

func (c *batchConn) Read() ([]Train, error) { return c.reader.Read() }

func (r *batchReader) Read() ([]Train, error) {
	r.trains, r.startTimes = r.trains[:0], r.startTimes[:0]
	for byteCount := 0; ; {
		messageCount := min(len(r.buffers)-len(r.trains), (maxReadSize-byteCount)/r.messageSize)
		if messageCount <= 0 {
			return r.trains, nil
		}
		addedBytes, isFull, err := r.receiveMessages(messageCount)
		if err != nil || !isFull && len(r.trains) > 0 {
			return r.trains, err
		}
		byteCount += addedBytes
		if isFull && len(r.buffers) < batchSize && byteCount+r.messageSize <= maxReadSize {
			r.buffers = append(r.buffers, make([]byte, receiveBufferSize))
		}
	}
}

// receiveMessages adds up to messageCount messages to the trains. It blocks only while there are no trains.
func (r *batchReader) receiveMessages(messageCount int) (byteCount int, isFull bool, err error) {
	b, first := r.receive, len(r.trains)
	for index, buffer := range r.buffers[first:][:messageCount] {
		header := b.setMessage(index, buffer, unix.SizeofSockaddrInet6)
		header.Control = (*byte)(unsafe.Pointer(&b.controls[index]))
		header.SetControllen(int(unsafe.Sizeof(controlBuffer{})))
	}
	b.end, b.isNonblocking = messageCount, first > 0
	if r.conn.raw.Read(b.invoke) != nil {
		return 0, false, net.ErrClosed
	}
	if b.errno != 0 {
		return 0, false, nil
	}
	now := time.Now()
	for index := range b.count {
		size, header := int(b.headers[index].length), &b.headers[index].header
		train := Train{Address: decodeAddress(&b.addresses[index]), Data: r.buffers[first+index][:size], SegmentSize: size}
		if local := applyControls(&train, unsafe.Slice(header.Control, header.Controllen), now); local.IsValid() {
			r.conn.sources.recordArrival(train.Address, local, now)
		}
		byteCount += max(size, minMessageSize)
		if size > 0 && !r.tryJoin(train) {
			next := len(r.trains)
			r.buffers[next], r.buffers[first+index] = r.buffers[first+index], r.buffers[next]
			r.trains, r.startTimes = append(r.trains, train), append(r.startTimes, train.ReceivedAt)
		}
	}
	r.messageSize = byteCount / b.count
	return byteCount, b.count == messageCount, nil
}

// tryJoin copies train to the end of the latest one from the same address, if the result is a train.
func (r *batchReader) tryJoin(train Train) bool {
	for index, previous := range slices.Backward(r.trains) {
		if previous.Address != train.Address {
			continue
		}
		hasEqualSegments := previous.SegmentSize == train.SegmentSize && len(previous.Data)%previous.SegmentSize == 0
		isClose := !train.ReceivedAt.IsZero() && train.ReceivedAt.Sub(r.startTimes[index]).Abs() <= maxTrainDuration
		if !hasEqualSegments || !isClose || len(previous.Data)+len(train.Data) > MaxTrainSize {
			return false
		}
		r.trains[index].Data = append(previous.Data, train.Data...)
		r.trains[index].ReceivedAt = train.ReceivedAt
		return true
	}
	return false
}

// applyControls takes the segment size and the arrival time from the control messages of a train.
// It returns the local address, which only a wildcard socket asks for.
func applyControls(train *Train, controls []byte, now time.Time) (local netip.Addr) {
	for len(controls) >= unix.SizeofCmsghdr {
		header := (*unix.Cmsghdr)(unsafe.Pointer(&controls[0]))
		data := controls[unix.CmsgLen(0):header.Len]
		switch {
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst)
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			local = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Addr).Unmap()
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO:
			train.SegmentSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			// The timestamp is on the wall clock. Its age converts it to the monotonic clock, unless
			// the wall clock has just been stepped.
			if age := time.Duration(now.UnixNano() - (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()); age >= 0 && age < time.Second {
				train.ReceivedAt = now.Add(-age)
			}
		}
		controls = controls[min(unix.CmsgSpace(len(data)), len(controls)):]
	}
	return local
}
