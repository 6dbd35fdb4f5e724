package carrierserver

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/sctp"
	"github.com/lumen-archive/lumen/internal/udp"
)

// maxPathCount covers UDP and TCP from a few interfaces of the browser's machine.
const maxPathCount = 8

type channelState uint8

const (
	// stateHandshaking lasts until the first authentic record, which shows that the peer has received a flight.
	stateHandshaking channelState = iota
	stateOpen
	// stateStale means that the browser uses the keys of a channel that this node no longer has.
	stateStale
	stateClosed
)

// dataChannel is the node's end of one peer connection of a browser.
type dataChannel struct {
	server *Server
	agent  string
	// paths are in the order of their creation. server.mutex guards them.
	paths []*path

	// mutex guards the fields below. Server.Write takes it under the transport's, so no call to the endpoint may hold it.
	mutex sync.Mutex
	state channelState
	// latestPath is where the last packet arrived.
	latestPath  *path
	handshake   *handshake    // Nil after stateHandshaking.
	cipher      *recordCipher // Nil until the handshake's last flight.
	association sctp.Association
	slot        *slot // Nil before stateOpen.
	// isEndedByPeer is set by a DTLS alert.
	isEndedByPeer bool
}

func newDataChannel(server *Server, agent string) *dataChannel {
	c := &dataChannel{server: server, agent: agent}
	c.handshake = newHandshake(c.sendFlight, c.setCipher)
	return c
}

func (c *dataChannel) setCipher(cipher *recordCipher) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cipher = cipher
}

// sendFlight follows the last flight with INIT at once, as in TLS False Start, which saves another round trip.
func (c *dataChannel) sendFlight(flight []byte) {
	c.mutex.Lock()
	p := c.latestPath
	var initRecord []byte
	if c.cipher != nil {
		initRecord = c.cipher.appendRecord(nil, c.association.AppendInit)
	}
	c.mutex.Unlock()
	c.server.sendControl(p, flight, false)
	if initRecord != nil {
		c.server.sendControl(p, initRecord, false)
	}
}

// answerCheck answers a connectivity check that has arrived on p.
func (c *dataChannel) answerCheck(p *path, request bindingRequest) {
	c.mutex.Lock()
	state := c.state
	if state == stateHandshaking {
		c.latestPath = p
	}
	c.mutex.Unlock()
	c.server.sendControl(p, request.buildResponse(p.remote, state >= stateStale), state == stateOpen)
}

// receiveRecords handles a DTLS datagram, and calls deliver with the messages in it. sendReplies has to follow.
func (c *dataChannel) receiveRecords(p *path, datagram []byte, deliver func([]byte)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for record := range iterateRecords(datagram) {
		isProtected := record[0] == contentApplicationData || record[0] == contentAlert && c.state == stateOpen
		switch {
		case c.state >= stateStale:
		case isProtected && c.cipher == nil:
			c.endHandshake(stateStale)
		case isProtected:
			c.receiveProtectedRecord(p, record, deliver)
		case c.state == stateHandshaking:
			c.latestPath = p
			c.handshake.addInput(record)
		}
	}
}

func (c *dataChannel) receiveProtectedRecord(p *path, record []byte, deliver func([]byte)) {
	packet, isAuthentic := c.cipher.openRecord(record)
	switch {
	case !isAuthentic:
	case record[0] == contentAlert:
		c.isEndedByPeer = true
	default:
		c.endHandshake(stateOpen)
		c.latestPath = p
		c.association.Receive(packet, deliver)
	}
}

// endHandshake requires mutex.
func (c *dataChannel) endHandshake(state channelState) {
	c.state = state
	if c.handshake != nil {
		c.handshake.cancel()
		c.handshake = nil
	}
}

// sendReplies finishes a batch of calls to receiveRecords. hasMessages says whether they have delivered any.
func (c *dataChannel) sendReplies(p *path, hasMessages bool) {
	c.mutex.Lock()
	isOpen, slot := c.state == stateOpen, c.slot
	isEnded := c.isEndedByPeer || c.association.IsClosed()
	var replies [][]byte
	for isOpen && c.association.HasReply() {
		replies = append(replies, c.cipher.appendRecord(make([]byte, 0, 128), c.association.AppendReply))
	}
	if !c.association.IsEstablished() {
		replies = append(replies, replies...) // A browser waits a second before it repeats a step of the setup.
	}
	c.mutex.Unlock()
	if isEnded || isOpen && slot == nil && !c.acquireSlot(p) {
		c.close()
		return
	}
	if slot != nil && hasMessages {
		slot.touch()
	}
	for _, reply := range replies {
		c.server.sendControl(p, reply, true)
	}
}

func (c *dataChannel) acquireSlot(p *path) bool {
	slot := c.server.channelQuota.acquire(p.remote.Addr(), c.close)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.slot != nil || c.state != stateOpen:
		slot.release() // Another path came first.
	case slot != nil:
		c.slot = slot
		c.server.acceptedCount.Add(1)
	}
	return c.slot != nil
}

// appendRecords appends a record for each datagram of train. Records of equal datagrams have equal sizes.
func (c *dataChannel) appendRecords(buffer []byte, train udp.Train) (_ []byte, recordSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateOpen {
		return buffer, 0
	}
	start := len(buffer)
	for datagram := range slices.Chunk(train.Data, train.SegmentSize) {
		buffer = c.cipher.appendRecord(buffer, func(buffer []byte) []byte { return c.association.AppendData(buffer, datagram) })
		recordSize = cmp.Or(recordSize, len(buffer)-start)
	}
	return buffer, recordSize
}

// closeUnlessOpen ends a handshake that has failed or taken too long.
func (c *dataChannel) closeUnlessOpen() {
	c.mutex.Lock()
	isOpen := c.state == stateOpen
	c.mutex.Unlock()
	if !isOpen {
		c.close()
	}
}

// close can be called repeatedly.
func (c *dataChannel) close() {
	c.mutex.Lock()
	p, slot := c.latestPath, c.slot
	var abort []byte
	if c.state == stateOpen {
		abort = c.cipher.appendRecord(nil, c.association.AppendAbort)
	}
	c.endHandshake(stateClosed)
	c.mutex.Unlock()
	slot.release()
	c.server.removeChannel(c)
	if abort != nil {
		c.server.sendControl(p, abort, true)
	}
}
