package wire

import (
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
)

// Reason says why a request was rejected. An unknown reason counts as ReasonBusy.
type Reason uint8

// Rejection reasons.
const (
	ReasonBusy         Reason = iota // CPU, disk or uplink is overloaded.
	ReasonFull                       // No room for the chunk or record.
	ReasonUnauthorized               // The publisher's authorization is missing, invalid or revoked.
	ReasonInvalid                    // The request is malformed.
	ReasonNoRoute                    // The node cannot reach the target of a relayed request.
	ReasonUnsupported                // The node does not offer this service.
	ReasonDamaged                    // The replica lacks the first requested block, or its block hashes.
	ReasonBlocked                    // A requested block has been taken down, or is on the node's denylist.
)

var reasonNames = [...]string{"busy", "full", "unauthorized", "invalid request", "no route", "unsupported", "damaged replica", "blocked"}

func (r Reason) String() string {
	if int(r) >= len(reasonNames) {
		r = ReasonBusy
	}
	return reasonNames[r]
}

// Reject can answer any request. It is also the error that the caller gets.
type Reject struct {
	Reason       Reason `cbor:"1,keyasint,omitempty"`
	RetryAfterMs uint32 `cbor:"2,keyasint,omitempty"`
	// Alternatives are other providers of the requested chunk.
	Alternatives Contacts `cbor:"3,keyasint,omitempty"`
	Detail       string   `cbor:"4,keyasint,omitempty"`
	// Hot means that demand for the requested chunk exceeds what its providers can serve.
	Hot bool `cbor:"5,keyasint,omitempty"`
	// LoadReport is set in an answer to Get.
	LoadReport
	// Closer are nodes close to the requested key, from a node that cannot answer a Get with Peers.
	Closer Contacts `cbor:"6,keyasint,omitempty"`
	// Authorization is that of a chunk whose blocks are withheld, if the Get has asked for it.
	Authorization []byte `cbor:"7,keyasint,omitempty"`
	// IsTargetOutdated means that a relay has not passed the request on, because its target is outdated.
	IsTargetOutdated bool `cbor:"8,keyasint,omitempty"`
	// QueuePosition, if not 0, is the caller's position among those that wait for the sender's uplink, from 1 to
	// MaxQueuePosition. The caller keeps it by asking again after RetryAfterMs.
	QueuePosition uint32 `cbor:"9,keyasint,omitempty"`
}

// MaxQueuePosition is the highest valid Reject.QueuePosition.
const MaxQueuePosition = 4096

// NewBusy returns a rejection that asks the caller to retry after the given time.
func NewBusy(retryAfter time.Duration) *Reject {
	return &Reject{Reason: ReasonBusy, RetryAfterMs: uint32(min(retryAfter, time.Hour).Milliseconds())}
}

// NewReject returns a rejection that explains itself with cause.
func NewReject(reason Reason, cause error) *Reject {
	return &Reject{Reason: reason, Detail: cause.Error()}
}

// Type implements Message.
func (*Reject) Type() transport.MessageType { return TypeReject }

// IsBusy reports whether the same request may succeed after GetRetryAfter.
func (r *Reject) IsBusy() bool { return r.Reason == ReasonBusy || int(r.Reason) >= len(reasonNames) }

// GetRetryAfter returns the requested delay, clamped so that a peer can cause neither a request
// loop nor a long wait.
func (r *Reject) GetRetryAfter() time.Duration {
	return min(max(time.Duration(r.RetryAfterMs)*time.Millisecond, 50*time.Millisecond), 5*time.Second)
}

func (r *Reject) Error() string {
	if r.Detail == "" {
		return "rejected: " + r.Reason.String()
	}
	// The detail comes from a peer: quoting keeps control characters out of terminals and logs.
	return fmt.Sprintf("rejected: %s: %.200q", r.Reason, r.Detail)
}
