package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// MaxRepairKeys bounds Repair.Keys.
	MaxRepairKeys = 128
	// MaxSharedPositions bounds Repair.Shared, which has to fit in the header of a RELAY.
	MaxSharedPositions = 768
)

// Repair tells a holder that chunks seem to lack replicas. With no fields, it checks that the
// holder is alive and can read its disk. Accept answers it, or Holding if Query or Sender is set.
type Repair struct {
	Keys []chunk.Key `cbor:"1,keyasint,omitempty"`
	// ReachableCount is how many holders of each chunk the sender can reach. It sets the priority.
	// 0 marks the request of a user, who is waiting.
	ReachableCount uint8 `cbor:"2,keyasint,omitempty"`
	// TargetCount is how many reachable holders each chunk should have. The receiver caps it at the chunk's own count.
	TargetCount uint8 `cbor:"3,keyasint,omitempty"`

	// Query asks about one chunk. It is a field, not a message type, so that every relay passes it
	// on. A build that ignores it answers Accept.
	Query *chunk.Key `cbor:"4,keyasint,omitempty"`
	// Holders, if set, says that the holders of Query have changed to these. It is only a hint.
	Holders Contacts `cbor:"5,keyasint,omitempty"`
	// Verify asks the receiver to read its whole replica of Query before it answers.
	Verify bool `cbor:"13,keyasint,omitempty"`

	// Sender makes the request a probe, and names its origin, which a relay would hide. A receiver that
	// answers with a BootID ignores Query.
	Sender *identity.PublicKey `cbor:"18,keyasint,omitempty"`
	// SenderBootID is the Holding.BootID of Sender.
	SenderBootID uint64 `cbor:"19,keyasint,omitempty"`
	// Shared has the positions of chunks that Sender stores, and expects the receiver to store.
	Shared []uint64 `cbor:"20,keyasint,omitempty"`
	// Suspect is a node that seems to have lost replicas. The receiver probes it if they share chunks.
	Suspect *identity.PublicKey `cbor:"21,keyasint,omitempty"`
	// Successor is a node that has answered at the address of Suspect.
	Successor *identity.PublicKey `cbor:"27,keyasint,omitempty"`
}

// Holding answers Repair.Query and Repair.Sender. It has the type of Repair, and fields of its own.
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
	// ReserveBytes is the part of FreeBytes that only repairs can use.
	ReserveBytes uint64 `cbor:"30,keyasint,omitempty"`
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

	// BootID is drawn at each start, and is never 0. It and the following fields answer Repair.Sender.
	BootID uint64 `cbor:"22,keyasint,omitempty"`
	// RemovalCount is the number of replicas that have left the store since that start.
	RemovalCount uint64 `cbor:"23,keyasint,omitempty"`
	// SharedDigest is the sum, modulo 2^64, of the positions of the stored chunks that have Repair.Sender as a co-holder.
	SharedDigest uint64 `cbor:"24,keyasint,omitempty"`
	// CoholderCount is the number of nodes with which the sender shares chunks. They divide its probe rate.
	CoholderCount uint32 `cbor:"25,keyasint,omitempty"`
	// Missing is a big-endian integer whose bit i is set if the sender stores no chunk at Repair.Shared[i].
	Missing []byte `cbor:"26,keyasint,omitempty"`
}

// GetFreeBytes returns an upper bound of the sender's room for replicas of priority.
func (h *Holding) GetFreeBytes(priority Priority) uint64 {
	if priority > PriorityOptional {
		return h.FreeBytes
	}
	return h.FreeBytes - min(h.ReserveBytes, h.FreeBytes)
}

// Type implements Message.
func (*Repair) Type() transport.MessageType { return TypeRepair }

// Type implements Message.
func (*Holding) Type() transport.MessageType { return TypeRepair }
