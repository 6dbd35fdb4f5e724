package wire

import (
	"cmp"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Store asks for a replica of the chunk in its body. Receipt answers it.
type Store struct {
	Key           chunk.Key              `cbor:"1,keyasint"`
	Nonce         identity.Nonce         `cbor:"2,keyasint"`
	Authorization identity.Authorization `cbor:"3,keyasint,omitempty"`
	// IsRepair says that the chunk has been saved before, and is not being uploaded.
	IsRepair bool `cbor:"4,keyasint,omitempty"`
	// Serving, if set, makes a node reject the chunk as blocked if its denylist violates the condition.
	Serving *ServingCondition `cbor:"5,keyasint,omitempty"`
	// Priority applies to a repair. Earlier releases omit it.
	Priority Priority `cbor:"8,keyasint,omitempty"`
	// ReplicaCount, if set, is how many replicas the holders are to keep of a large chunk that has too little parity.
	ReplicaCount uint8 `cbor:"9,keyasint,omitempty"`
}

// Priority says how much of a node's space a new replica may use.
type Priority uint8

const (
	// PriorityOptional is that of uploads, of rebalancing, and of the replicas beyond the fifth.
	PriorityOptional Priority = iota + 1
	// PriorityRoutine is that of drains, and of the repair of a fourth or fifth replica.
	PriorityRoutine
	// PriorityUrgent is that of the repair of a chunk with fewer than 3 reachable replicas.
	PriorityUrgent
)

// GetPriority returns the priority of the requested replica, whichever release has sent s.
func (s *Store) GetPriority() Priority {
	if !s.IsRepair {
		return PriorityOptional
	}
	return cmp.Or(s.Priority, PriorityRoutine)
}

// Receipt answers Store and Forward.
type Receipt struct {
	Receipt identity.Receipt `cbor:"1,keyasint"`
}

// Forward asks a holder to send Store to one Target, and to return the Target's answer.
type Forward struct {
	Store Store `cbor:"1,keyasint"`
	// Route is the target, followed by its relay if it has one.
	Route Contacts `cbor:"2,keyasint"`
}

// MergeRevocations carries a page of the sender's identity.RevocationSet as its body. The answer is MergeRevocations
// too, with the lists that the caller lacks. Without IsPaged, as from a5fea08, the body has all of the sender's lists.
type MergeRevocations struct {
	IsPaged bool `cbor:"1,keyasint,omitempty"`
	// KnownIDs are those of all of the sender's lists.
	KnownIDs []uint64 `cbor:"2,keyasint,omitempty"`
	// SavedDigest, in an answer, is that of the set on the sender's disk.
	SavedDigest uint64 `cbor:"3,keyasint,omitempty"`
}

// Type implements Message.
func (*MergeRevocations) Type() transport.MessageType { return TypeMergeRevocations }

// Type implements Message.
func (*Store) Type() transport.MessageType { return TypeStore }

// Type implements Message.
func (*Receipt) Type() transport.MessageType { return TypeReceipt }

// Type implements Message.
func (*Forward) Type() transport.MessageType { return TypeForward }
