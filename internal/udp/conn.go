// Package udp defines the batched datagram socket that the transport runs on.
package udp

import (
	"net/netip"
	"time"
)

// DefaultPort is the port of a node whose listen address is not set.
const DefaultPort = 4747

// MaxTrainSize is the largest len(Train.Data). It fits one UDP GSO write, with room for the
// header of an emulator that encapsulates the train.
const MaxTrainSize = 56 << 10

// MaxFragmentedSize is the size up to which a datagram may be fragmented on a path with a smaller MTU.
// The transport needs that size on every path. It probes for larger ones, which must arrive whole or
// not at all.
const MaxFragmentedSize = 1232

// MinUnfragmentedMTU is the smallest IPv4 MTU that causes no fragments.
const MinUnfragmentedMTU = MaxFragmentedSize + ipv4Overhead

const ipv4Overhead = 28

// Train is a run of datagrams to or from one address, laid out as for UDP GSO and GRO: Data is
// cut into datagrams of SegmentSize bytes, of which only the last may be shorter.
type Train struct {
	Address     netip.AddrPort
	Data        []byte
	SegmentSize int
	// ReceivedAt is when the kernel received the train, to within 0.1 ms, or the zero time if that is unknown. Unlike
	// the time of Read, it does not depend on how busy the process is.
	ReceivedAt time.Time
}

// Reader receives a socket's datagrams.
type Reader interface {
	// Read blocks until datagrams arrive. One goroutine calls it. The result belongs to the
	// Reader, may be modified by the caller, and is valid until its next Read. After Close it
	// returns net.ErrClosed.
	Read() ([]Train, error)
}

// Conn is an unreliable datagram socket. IPv4 addresses are never in IPv4-mapped form.
type Conn interface {
	Reader
	// Write sends trains and does not retain them. It is safe for concurrent use. A datagram
	// that cannot be sent is dropped, and does not prevent the others from being sent.
	Write(trains []Train) error
	// LocalAddress returns the bound address.
	LocalAddress() netip.AddrPort
	Close() error
}

// AlarmConn is a Conn with a timer of its own, so that one wakeup serves input and deadlines.
type AlarmConn interface {
	Conn
	// SetAlarm replaces the alarm. Once delay has passed, Read returns even without trains. It is
	// safe for concurrent use.
	SetAlarm(delay time.Duration)
}

// ParallelConn is a Conn that can be read again while the results of earlier reads are in use.
type ParallelConn interface {
	Conn
	// NewReader returns a Reader with buffers of its own. Every Train.SegmentSize is positive.
	NewReader() Reader
}

// HostConn is a Conn on the operating system's network stack.
type HostConn interface {
	Conn
	// SetDefaultSource makes a wildcard socket send from address, which is one of the host's, to
	// destinations of its family. A reply always leaves from the address that the peer sent to.
	SetDefaultSource(address netip.Addr)
	GetBufferStats() BufferStats
}

// BufferStats describes a socket's receive buffer. It is zero where the system does not report it.
type BufferStats struct {
	// Size is below BufferSize if the system has clamped it.
	Size int
	// DropCount is the number of received datagrams that did not fit.
	DropCount int64
}
