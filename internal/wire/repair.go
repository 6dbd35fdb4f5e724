package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// MaxRepairKeys bounds Repair.Keys.
const MaxRepairKeys = 128

// Repair tells a holder that chunks seem to lack replicas. With no fields, it checks that the
// holder is alive and can read its disk. Accept answers it, or Holding if Query is set.
type Repair struct {
	Keys []chunk.Key `cbor:"1,keyasint,omitempty"`
	// ReachableCount is how many holders of each chunk the sender can reach. It sets the priority.
	// 0 marks the request of a user, who is waiting.
	ReachableCount uint8 `cbor:"2,keyasint,omitempty"`
	// TargetCount is how many reachable holders each chunk should have, at most 5.
	TargetCount uint8 `cbor:"3,keyasint,omitempty"`

	// Query asks about one chunk. It is a field, not a message type, so that every relay passes it
	// on. A build that ignores it answers Accept.
	Query *chunk.Key `cbor:"4,keyasint,omitempty"`
	// Holders, if set, says that the holders of Query have changed to these. It is only a hint.
	Holders Contacts `cbor:"5,keyasint,omitempty"`
	// Verify asks the receiver to read its whole replica of Query before it answers.
	Verify bool `cbor:"13,keyasint,omitempty"`
}

// Holding answers Repair.Query. It has the type of Repair, and fields of its own.
type Holding struct {
	// HasReplica is false for a cached copy. IsDamaged means that some of its blocks are unreadable.
	HasReplica bool   `cbor:"6,keyasint,omitempty"`
	Size       uint32 `cbor:"7,keyasint,omitempty"`
	IsDamaged  bool   `cbor:"8,keyasint,omitempty"`
	// Coholders are the other holders that the sender knows, and has not found absent.
	Coholders Contacts `cbor:"9,keyasint,omitempty"`
	// IsQueued means that a repair of the chunk that a user requested is waiting or in progress.
	IsQueued bool `cbor:"10,keyasint,omitempty"`
	// FreeBytes is the sender's room for replicas.
	FreeBytes uint64 `cbor:"11,keyasint,omitempty"`
	// IsCopying means that the sender is sending further replicas of the chunk now.
	IsCopying bool `cbor:"12,keyasint,omitempty"`
	// IsUnread means that the sender had no time for the read that Repair.Verify asks for.
	IsUnread bool `cbor:"14,keyasint,omitempty"`
	// IsRead means that the sender has completed that read without an error. Earlier releases set neither field.
	IsRead bool `cbor:"15,keyasint,omitempty"`
	// DenylistedBlocks answers Repair.Verify. It is a big-endian integer whose bit i is set if the sender's denylist
	// withholds block i, and no takedown does.
	DenylistedBlocks []byte `cbor:"16,keyasint,omitempty"`
	// UnpromisedBlocks is like DenylistedBlocks, for the blocks that fail a ServingCondition. Those include taken-down ones.
	UnpromisedBlocks []byte `cbor:"17,keyasint,omitempty"`
}

// Type implements Message.
func (*Repair) Type() transport.MessageType { return TypeRepair }

// Type implements Message.
func (*Holding) Type() transport.MessageType { return TypeRepair }
