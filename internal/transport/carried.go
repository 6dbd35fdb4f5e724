package transport

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/udp"
)

// minPathMTU is that of IPv6, and of many VPNs.
const minPathMTU = 1280

// getBaseSize returns the size of a datagram that needs no MTU probe. A carrier's headers reduce it.
func (s *session) getBaseSize() int {
	return min(baseDatagramSize, minPathMTU-getIPOverhead(s.address))
}

var inputPool = sync.Pool{New: func() any { return new(input) }}

// Receive handles trains that did not come from Config.Conn's Read, such as those of a TCP carrier. It runs the
// pass on the caller's goroutine, may modify trains, and does not retain them. It is safe for concurrent use, but
// must not be called from a callback or from the socket's Write.
func (e *Endpoint) Receive(trains []udp.Train) {
	in := inputPool.Get().(*input)
	in.addTrains(trains, &e.receivers.openers)
	e.runPass(in)
	inputPool.Put(in)
}

// ChargeOverhead counts the IP bytes of a carrier's own packets, such as its handshake, like the endpoint's. If the upload
// cap has no room for sentBytes, it leaves those out and returns false. It has the restrictions of Receive.
func (e *Endpoint) ChargeOverhead(sentBytes, receivedBytes int, isEssential bool) (maySend bool) {
	burstTime := refusalBurstTime
	if isEssential {
		burstTime = essentialBurstTime
	}
	e.lock()
	defer e.mutex.Unlock()
	e.stats.ReceivedBytes += int64(receivedBytes)
	if sentBytes == 0 || !e.uplink.hasCapRoom(e.now, burstTime) {
		return false
	}
	e.uplink.recordUntracked(e.now, sentBytes)
	e.stats.SentBytes += int64(sentBytes)
	return true
}
