package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
)

// Limits on one message.
const (
	MaxHeaderSize = 8 << 10
	MaxBodySize   = 4<<20 + 64<<10
	// SegmentSize is the unit in which Call.OnSegments delivers a body.
	SegmentSize = 16 << 10
	// MaxHelloSize bounds the result of Config.Hello.
	MaxHelloSize = 300
)

// PayloadRatio is the share of a full packet's IP bytes that a body gets.
const PayloadRatio = 0.96

// MessageType identifies the format of a message. It is less than 64.
type MessageType uint8

// TypeSet is a set of message types: bit n stands for type n.
type TypeSet uint64

// Has reports whether messageType is in s.
func (s TypeSet) Has(messageType MessageType) bool { return s>>messageType&1 != 0 }

// Class is the scheduling class of a message body. Headers are always sent as ClassControl.
type Class uint8

// ClassControl has strict priority. The others share the rest of the uplink by weight.
const (
	ClassControl Class = iota
	ClassRead
	ClassUpload
	// ClassMaintenance is for records and tables, which must not wait behind the chunks of ClassRepair.
	ClassMaintenance
	ClassRepair
	classCount
)

// Message is a request or a response. The transport copies Header and borrows Body.
type Message struct {
	Type   MessageType
	Header []byte
	Body   []byte
	Class  Class
	// RemainingBytes orders the bodies of ClassRead: it is what the peer's whole download still
	// lacks, and the lowest goes first.
	RemainingBytes uint64
	// IsCrowded says that many readers want the message's chunk. Its packets are then never sent twice
	// to save a round trip.
	IsCrowded bool
	// RepairRowCount, in a response with a body, adds repair rows, each of which replaces any one lost packet.
	// The caller must have asked for them. They are left out if the next hop cannot decode them.
	RepairRowCount int
	// Source, in a Call, is the request of this endpoint whose OpenBody returned Body. Each segment
	// is sent once it has arrived. The call fails with ErrSourceAborted if the rest never does.
	Source *Request
	// Release, if set, is called once when the transport no longer reads Body, also after an error.
	Release func()
}

// Peer names the other side of a call. A live session with Key is used whatever Address is.
type Peer struct {
	Key     [32]byte
	Address netip.AddrPort
	// IsPresumedDown makes a dial repeat its initiation once, not up to 7 times, until another call joins it.
	IsPresumedDown bool
	// Carriers are those that the peer accepts at Address.
	Carriers identity.Carriers
}

// Config configures an Endpoint. Conn, PrivateKey and Types are required.
type Config struct {
	// Conn is owned, and closed, by the endpoint.
	Conn udp.Conn
	// Carriers, if set, takes the place of Conn after SetUsesCarriers. The endpoint closes it. It is implied, and always
	// in use, if Conn is a pool.
	Carriers *carrierpool.Pool
	// OnTimeout, if set, receives each peer that is slow to answer over UDP. It runs under the endpoint's mutex.
	OnTimeout func(carrierpool.Target)
	// Prologue is bound into every handshake: endpoints with different prologues cannot connect.
	Prologue []byte
	// PrivateKey is the static X25519 key.
	PrivateKey [32]byte

	// Types is what this endpoint decodes and advertises. Other types are dropped and counted.
	Types TypeSet
	// BaseTypes is what every peer decodes, so it may be sent before the peer's set is known.
	BaseTypes TypeSet
	// EarlyTypes are the replay-safe requests, which may travel in a session's first packet.
	EarlyTypes TypeSet

	// Hello and Authenticate may run on several goroutines at once.
	//
	// Hello returns up to MaxHelloSize bytes to send in each handshake message.
	Hello func() []byte
	// Authenticate checks a peer's hello. An error refuses the session; the value becomes
	// Session.Value.
	Authenticate func(key [32]byte, hello []byte) (any, error)
	// Handler receives each request as soon as its header has arrived.
	Handler func(*Request)

	// UploadRate caps all sent IP bytes per second, and DownloadRate the bytes per second of
	// request bodies that this endpoint asks for. Zero means no cap.
	UploadRate, DownloadRate int64
	// IsDedicated says that the uplink has no other users, so that throughput counts more than a
	// short queue.
	IsDedicated bool

	// Random is used under the endpoint's mutex. It defaults to a randomly seeded generator.
	Random   *rand.Rand
	Observer Observer
	Controls Controls
	Logger   *slog.Logger
}

// Controls replace a mechanism, for control runs and comparisons. The zero value is the product.
type Controls struct {
	// IgnoreCapabilities sends message types that the peer has not advertised.
	IgnoreCapabilities bool
	// CumulativeAcks ignores everything that an ACK reports after the first lost packet, and
	// resends all of it (go-back-N). See journal/transport-acknowledgements.md.
	CumulativeAcks bool
	// Controller names the congestion controller: one of the Controller constants.
	Controller string
}

// Observer receives the events that a history checker needs.
type Observer interface {
	// ObserveMessage is called for every request or response header received. size includes the body.
	ObserveMessage(messageType MessageType, size int, decodable bool)
	// ObserveRequest is called for every decodable request; done is called once when it ends.
	// getReceivedBytes reports the progress of its body, and takes the endpoint's lock.
	ObserveRequest(messageType MessageType, getReceivedBytes func() int) (done func(outcome Outcome))
}

// Outcome is how a received request ended.
type Outcome uint8

const (
	// Answered means that a reply was queued.
	Answered Outcome = iota
	// Aborted means that the caller canceled or the session died first.
	Aborted
)

// Session is a snapshot of a session's state.
type Session struct {
	Key     [32]byte
	Address netip.AddrPort
	// IsOnLAN is set if Address is that of this endpoint's own router, which the packets bypass.
	IsOnLAN bool
	// IsCarried is set if the peer's packets arrive on a carrier that this endpoint has accepted. Address is then the
	// carrier's remote host with port 0, which cannot be dialed.
	IsCarried bool
	// Types is the set that the peer advertised in this session.
	Types TypeSet
	// Value is what Config.Authenticate returned.
	Value any
	// Inbound is set if the peer dialed. Validated is set once the peer has proved that it
	// receives at Address, which also shows that its first packet was not a replay.
	Inbound, Validated bool
	// The round-trip times are zero until measured.
	MinRTT, SmoothedRTT, LatestRTT time.Duration
	// OutboundQueueDelay is the part of LatestRTT that the packet spent in queues on its way to the peer.
	OutboundQueueDelay time.Duration
	// LastReceived is when the latest authenticated packet arrived.
	LastReceived time.Time
}

// Call is a request and the callbacks that receive its response.
type Call struct {
	Message Message
	// MaxResponseBody fails the call, before anything is allocated, if the body is longer.
	MaxResponseBody int
	// AcceptsRepair keeps a copy of the response, so that its repair rows can be decoded. They are ignored otherwise.
	AcceptsRepair bool
	// CheckPeer, if set, receives Session.Value before a request outside Config.EarlyTypes is sent. It runs
	// under the endpoint's mutex. Its error ends the call, and the request is not sent.
	CheckPeer func(value any) error
	// OnHeader, if set, receives the response without its Body, before any OnSegments.
	OnHeader func(Response)
	// OnSegments, if set, receives each segment of the body once, in any order, and possibly on several goroutines
	// at once. The segments are valid during the call, and Response.Body stays nil.
	OnSegments func([]Segment)
	// OnProgress, if set, receives the count of distinct body bytes received so far, at most
	// once per socket read.
	OnProgress func(receivedBytes int)
	// OnDone is called exactly once, last.
	OnDone func(Response, error)
}

// Response is the reply to a Call.
type Response struct {
	Type     MessageType
	Header   []byte
	Body     []byte
	BodySize int
	Session  Session
}

// Load describes the uplink, for admission control.
type Load struct {
	// UplinkRate is the estimated capacity in bytes per second, or 0 while unknown.
	UplinkRate int64
	// NominalRate is the capacity in the link's usual state, whatever Config.UploadRate is, or 0 while unknown.
	NominalRate int64
	// SendRate is the recent rate of sent bytes per second.
	SendRate int64
	// QueuedBytes is the unsent body bytes of each Class.
	QueuedBytes [classCount]int64
	// ReadDelay is the time that the uplink needs for the ClassRead bodies that wait for it.
	ReadDelay time.Duration
	// FlowCount is the number of sessions whose reads wait for the uplink, averaged over a second.
	FlowCount float64
	// AnswerDelay is the expected wait of a new message with no body.
	AnswerDelay time.Duration
	// DialDelay is the expected wait of a new dial for the limit on new destinations, or for the
	// backoff after busy datagrams.
	DialDelay time.Duration
	// IsCPUBound is set while packets and timers wait for this process.
	IsCPUBound bool
}

// Stats are an endpoint's counters since its start. Bytes are IP bytes unless noted.
type Stats struct {
	SentBytes, SentPackets         int64
	ReceivedBytes, ReceivedPackets int64
	// ReceivedAt is when the last of ReceivedBytes reached the host, however late it was read.
	ReceivedAt time.Duration
	// PeakPairRate is the highest rate, in IP bytes per second, at which one full packet has followed another packet. It
	// exceeds the downlink's capacity if the link or the host delivers in batches. It is 0 without timestamps.
	PeakPairRate float64
	// BackgroundBytes is the part of SentBytes in packets of the classes after ClassRead.
	BackgroundBytes int64
	// MissedPackets counts the packet numbers that were passed over on receipt, and have not arrived since.
	MissedPackets int64
	// RetransmittedBytes and DuplicateBytes count message bytes sent again and received again.
	RetransmittedBytes, DuplicateBytes int64
	// RepairBytes counts the bytes of repair rows sent, and RecoveredResponses the responses that received rows have completed.
	RepairBytes, RecoveredResponses int64
	// Handshakes counts completed key exchanges, and BusyRejections those refused for load.
	Handshakes, BusyRejections int64
	// SentInitiations includes retransmissions.
	SentInitiations int64
	// Confirmations counts the packets that show that one of this endpoint's has arrived, except on accepted carriers.
	// ProbeReplies is the part of them that answers ProbeUDP, or concerns a session that has ended.
	Confirmations, ProbeReplies int64
	Drops                       Drops
	// Sessions is the current number of sessions.
	Sessions int
}

// Drops counts discarded input by cause.
type Drops struct {
	// Malformed packets could not be parsed, or violated the protocol.
	Malformed int64
	// Unauthenticated packets failed decryption or Config.Authenticate.
	Unauthenticated int64
	// UnknownSession packets named a session that does not exist.
	UnknownSession int64
	// Replayed packets had been received before.
	Replayed int64
	// Undecodable messages had a type outside Config.Types.
	Undecodable int64
}

// Errors of calls and responses.
var (
	ErrUnadvertised  = errors.New("the peer has not advertised the message type")
	ErrUnresponsive  = errors.New("the peer is unresponsive")
	ErrCanceled      = errors.New("the exchange was canceled")
	ErrNoSession     = errors.New("no session with the peer, and no address to dial")
	ErrClosed        = errors.New("the endpoint is closed")
	ErrReset         = errors.New("the session was reset")
	ErrTooLarge      = errors.New("the message is too large")
	ErrSourceAborted = errors.New("the request that supplied the body was aborted")
	ErrProtocol      = errors.New("the peer violated the transport protocol")
)

// BusyError reports that the peer had no capacity for a handshake or for another exchange. A
// rejected handshake is unauthenticated, so the error is only a hint.
type BusyError struct {
	RetryAfter time.Duration
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("the peer is busy; retry after %v", e.RetryAfter)
}
