package runner

import (
	"encoding/json"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	pollInterval = 50 * time.Millisecond
	// pollLead is how long before a trigger's earliest time its operation is polled.
	pollLead trace.Seconds = 1
	// keysPerDatagram keeps a query within 1,200 bytes.
	keysPerDatagram   = 100
	datagramQueueSize = 1024
)

// datagram asks which of Keys have ended, or answers for one. This is all that runners tell each
// other: what to do is in the trace. Polling keeps no state, so it survives losses and restarts.
type datagram struct {
	RunID      uint32          `json:"run_id"`
	Machine    int             `json:"machine"`
	Keys       []completionKey `json:"keys,omitzero"`
	Completion *completion     `json:"completion,omitzero"`
}

// exchange is a runner's socket. It sends only to the listed machines.
type exchange struct {
	conn      *net.UDPConn
	addresses []netip.AddrPort
	machine   int
	runID     uint32
	datagrams chan datagram
}

func openExchange(addresses []netip.AddrPort, machine int, runID uint32) (*exchange, error) {
	conn, err := listen(addresses[machine])
	if err != nil {
		return nil, err
	}
	x := &exchange{conn: conn, addresses: addresses, machine: machine, runID: runID, datagrams: make(chan datagram, datagramQueueSize)}
	go x.readDatagrams()
	return x, nil
}

func (x *exchange) readDatagrams() {
	buffer := make([]byte, 1<<16)
	for {
		size, err := x.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var received datagram
		if json.Unmarshal(buffer[:size], &received) != nil || received.RunID != x.runID || received.Machine < 0 || received.Machine >= len(x.addresses) {
			continue
		}
		select {
		case x.datagrams <- received:
		default: // The next poll repeats it.
		}
	}
}

func (x *exchange) send(machine int, sent datagram) {
	sent.RunID, sent.Machine = x.runID, x.machine
	if encoded, err := json.Marshal(sent); err == nil {
		_, _ = x.conn.WriteToUDPAddrPort(encoded, x.addresses[machine]) // The next poll repeats it.
	}
}

// getDatagrams returns nil, which never delivers, for a run on one machine.
func (x *exchange) getDatagrams() <-chan datagram {
	if x == nil {
		return nil
	}
	return x.datagrams
}

func (x *exchange) close() {
	if x != nil {
		_ = x.conn.Close() // Nothing is buffered.
	}
}

func (r *runner) pollMachines() {
	keysByOwner := map[int][]completionKey{}
	for key := range r.waiters {
		if owner := r.getOwner(key); owner != r.machine {
			keysByOwner[owner] = append(keysByOwner[owner], key)
		}
	}
	for owner, keys := range keysByOwner {
		for batch := range slices.Chunk(keys, keysPerDatagram) {
			r.exchange.send(owner, datagram{Keys: batch})
		}
	}
}

func (r *runner) handleDatagram(received datagram) {
	for _, key := range received.Keys {
		if result, ok := r.completions[key]; ok {
			r.exchange.send(received.Machine, datagram{Completion: &result})
		}
	}
	isUnknownNode := func(node int) bool { return node < 0 || node >= len(r.trace.Nodes) }
	if result := received.Completion; result != nil && r.waiters[result.Key] != nil && !slices.ContainsFunc(result.Signers, isUnknownNode) {
		r.complete(*result)
	}
}
