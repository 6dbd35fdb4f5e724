package wire

import (
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// FindNode asks for the nodes closest to Target, and for attached NAT nodes near it.
type FindNode struct {
	Target identity.NodeID `cbor:"1,keyasint"`
	// After, if set, skips nodes that are no farther from Target than this ID is.
	After *identity.NodeID `cbor:"2,keyasint,omitempty"`
	// Providers asks for the replicas and SpillBits that an answer to Get would have.
	Providers bool `cbor:"3,keyasint,omitempty"`
	// Primary asks for the primary candidates for a replica of Target, in place of the 20 closest nodes.
	Primary bool `cbor:"4,keyasint,omitempty"`
}

// Peers answers FindNode, and a Get for a chunk that the sender does not have. Keys 2 and 3 are
// reserved: a legacy reader counts an answer with key 2 as a denial.
type Peers struct {
	Contacts Contacts `cbor:"1,keyasint,omitempty"`
	// SpillBits, if set, says that records may be on any node that shares this many leading bits
	// with the key.
	SpillBits *uint8 `cbor:"4,keyasint,omitempty"`
	// Wide means that the sender's table covers the whole network.
	Wide bool `cbor:"5,keyasint,omitempty"`
	// Full means that the sender has no room for another chunk.
	Full bool `cbor:"6,keyasint,omitempty"`
	// SpareRate is that of Data, in an answer to FindNode from version 2 on. Zero means unknown.
	SpareRate uint32 `cbor:"7,keyasint,omitempty"`
	// Predicted has the likely holders of a chunk of Get.ExpectedSize bytes, best first.
	Predicted Contacts `cbor:"8,keyasint,omitempty"`
	// Space is the sender's, in an answer to FindNode. The caller's session may have an older record.
	Space identity.Space `cbor:"13,keyasint,omitempty"`
	// Distant has large nodes that are far from the target of a FindNode, but have a derived position near it. A
	// node behind NAT has no address, and is followed by its relay.
	Distant Contacts `cbor:"12,keyasint,omitempty"`
}

// Type implements Message.
func (*FindNode) Type() transport.MessageType { return TypeFindNode }

// Type implements Message.
func (*Peers) Type() transport.MessageType { return TypePeers }
