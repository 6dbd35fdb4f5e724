package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// MaxRepairKeys bounds Repair.Keys.
const MaxRepairKeys = 128

// Repair tells a holder that chunks seem to lack replicas. With no keys, it checks that the
// holder is alive. Accept answers it.
type Repair struct {
	Keys []chunk.Key `cbor:"1,keyasint,omitempty"`
	// ReachableCount is how many holders of each chunk the sender can reach. It sets the priority.
	ReachableCount uint8 `cbor:"2,keyasint,omitempty"`
	// TargetCount is how many reachable holders each chunk should have, at most 5.
	TargetCount uint8 `cbor:"3,keyasint,omitempty"`
}

// Type implements Message.
func (*Repair) Type() transport.MessageType { return TypeRepair }
