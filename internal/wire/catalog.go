package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// CatalogFilter selects the entries that match all of its fields that are set, in any letter case.
type CatalogFilter struct {
	Publisher string `cbor:"3,keyasint,omitempty"`
	Name      string `cbor:"4,keyasint,omitempty"`
	// Search has words, each of which is the entry's CID or a part of its PUBLISHER/NAME.
	Search string `cbor:"5,keyasint,omitempty"`
}

// CatalogQuery asks for the entries whose keys have a position from First to Last. CatalogPage
// answers it. docs/catalog.md specifies both.
type CatalogQuery struct {
	First uint64 `cbor:"1,keyasint,omitempty"`
	Last  uint64 `cbor:"2,keyasint,omitempty"`
	CatalogFilter
	// IsLatestOnly selects the latest of the page's entries, which have one name.
	IsLatestOnly bool `cbor:"6,keyasint,omitempty"`
}

// CatalogPage has a CatalogPageBody as its body.
type CatalogPage struct {
	// Last is the last position that the page covers.
	Last uint64 `cbor:"1,keyasint,omitempty"`
	// IsComplete means that the sender's table should have every record of the page.
	IsComplete       bool   `cbor:"2,keyasint,omitempty"`
	RevocationDigest uint64 `cbor:"3,keyasint,omitempty"`
	// OfflineTableCount is 0, unless nearly all of the closest nodes to some key of the page are offline.
	// It is nil if the sender has not counted them, as in the second release.
	OfflineTableCount *uint8 `cbor:"4,keyasint,omitempty"`
}

// CatalogPageBody is the body of CatalogPage.
type CatalogPageBody struct {
	// Statements are the entries without their padding.
	Statements [][]byte `cbor:"1,keyasint,omitempty"`
	// Unavailable has the chunks that may be entries, and that the sender could not fetch.
	Unavailable []CatalogChunk `cbor:"2,keyasint,omitempty"`
	// TablePrefixes has the first 32 bits of the IDs of the other nodes that are closest to the page's keys,
	// including those that have recently gone offline. The second release omits it.
	TablePrefixes []uint32 `cbor:"3,keyasint,omitempty"`
}

// CatalogChunk is a chunk that has the size of an entry.
type CatalogChunk struct {
	Key  chunk.Key `cbor:"1,keyasint"`
	Size int       `cbor:"2,keyasint"`
}

// Departures asks for the nodes near the caller that went offline together. The answer has the same type, and
// lists them in its body.
type Departures struct{}

// Type implements Message.
func (*Departures) Type() transport.MessageType { return TypeDepartures }

// Type implements Message.
func (*CatalogQuery) Type() transport.MessageType { return TypeCatalog }

// Type implements Message.
func (*CatalogPage) Type() transport.MessageType { return TypeCatalog }
