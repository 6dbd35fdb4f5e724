package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// CatalogFilter selects the entries that match all of its fields that are set, in any spelling.
type CatalogFilter struct {
	Publisher string `cbor:"1,keyasint,omitempty"`
	Name      string `cbor:"2,keyasint,omitempty"`
	// Search has words, each of which is the entry's CID or a part of its PUBLISHER/NAME.
	Search string `cbor:"3,keyasint,omitempty"`
}

// ListEntryChunks asks a node for the chunks with the size of a catalog entry whose keys have a position from
// First on. EntryChunks answers it.
type ListEntryChunks struct {
	First uint64 `cbor:"1,keyasint,omitempty"`
	// Shard is the one that the caller rebuilds.
	Shard uint8 `cbor:"2,keyasint,omitempty"`
	// IsStored selects the node's replicas instead of its provider records.
	IsStored bool `cbor:"3,keyasint,omitempty"`
}

// EntryChunks has a CBOR array of EntryChunk as its body.
type EntryChunks struct {
	// Last is the last position that the answer covers.
	Last uint64 `cbor:"1,keyasint,omitempty"`
}

// EntryChunk is a chunk that has the size of a catalog entry.
type EntryChunk struct {
	_    struct{} `cbor:",toarray"`
	Key  chunk.Key
	Size int
	// IsUnrelated means that the sender has read its replica, and that it is no entry of the shard.
	IsUnrelated bool
	// Data is the sender's replica, if that is an entry of the shard.
	Data []byte
}

// Type implements Message.
func (*ListEntryChunks) Type() transport.MessageType { return TypeEntryChunks }

// Type implements Message.
func (*EntryChunks) Type() transport.MessageType { return TypeEntryChunks }

// CatalogQuery is the request with which earlier releases list provider tables. It is always rejected.
type CatalogQuery struct{}

// Type implements Message.
func (*CatalogQuery) Type() transport.MessageType { return TypeCatalog }
