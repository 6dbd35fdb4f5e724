package wire

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// SyncTable asks for the receiver's routing table: all of it, or its changes. Table answers it.
type SyncTable struct {
	// Cursor, if not 0, asks for the changes since the Table that carried it.
	Cursor uint64 `cbor:"1,keyasint,omitempty"`
	// MaxAgeMs, if not 0 and Cursor is, asks for the changes of the last so many milliseconds.
	MaxAgeMs uint32 `cbor:"2,keyasint,omitempty"`
	// Known has the concatenated tags of recent records that the sender has. They are left out.
	Known []byte `cbor:"3,keyasint,omitempty"`
	// First, if set, asks for a part of the whole table, from that position on. Released builds send all of theirs.
	First *uint64 `cbor:"4,keyasint,omitempty"`
	// IsCompact allows a Snapshot in place of the changed Records.
	IsCompact bool `cbor:"5,keyasint,omitempty"`
}

// RecordTagSize is the size of a RecordTag.
const RecordTagSize = 4

// RecordTag is the start of a record's signature, which nobody but its signer can predict.
type RecordTag [RecordTagSize]byte

// GetRecordTag requires a record that decodes.
func GetRecordTag(signed identity.SignedRecord) RecordTag {
	return RecordTag(signed[len(identity.PublicKey{}):])
}

// Table answers SyncTable. Its body is TableChanges, or empty if there are none.
type Table struct {
	// Cursor is opaque, and means something only to the sender.
	Cursor uint64 `cbor:"1,keyasint"`
	// LiveCount is the number of live nodes in the sender's table.
	LiveCount uint32 `cbor:"2,keyasint"`
	// Next is the SyncTable.First of the following part, or 0 after the last.
	Next uint64 `cbor:"3,keyasint,omitempty"`
}

// TableChanges has either a Snapshot, or the nodes that have signed a new record and those that their
// neighbors have found unresponsive. With SyncTable.IsCompact, most of the former are in Snapshot.
type TableChanges struct {
	Records      []identity.SignedRecord `cbor:"1,keyasint,omitempty"`
	Unresponsive []UnresponsiveNode      `cbor:"2,keyasint,omitempty"`
	Snapshot     []SnapshotPage          `cbor:"3,keyasint,omitempty"`
}

// SnapshotPage has up to MaxContacts live nodes of a whole table, and the sequence number of each.
// It is a third of the size of their records, whose signatures a receiver has no time to check.
type SnapshotPage struct {
	_         struct{} `cbor:",toarray"`
	Contacts  Contacts
	Sequences []uint64
	// Alternates is empty, or has the identity.Record.Alternate of each contact.
	Alternates []netip.AddrPort `cbor:"-"`
}

// tableBody carries the Alternates and the annotations of each page separately, since released builds
// require pages of two elements.
type tableBody struct {
	TableChanges
	Alternates  [][]netip.AddrPort `cbor:"4,keyasint,omitempty"`
	UplinkRates [][]byte           `cbor:"5,keyasint,omitempty"`
	Spaces      [][]byte           `cbor:"11,keyasint,omitempty"`
}

// UnresponsiveNode is an unsigned report, which any later record of the node refutes.
type UnresponsiveNode struct {
	_ struct{} `cbor:",toarray"`
	// Position is the first 64 bits of the node's ID.
	Position uint64
	Sequence uint64
}

// EncodeBody returns c as the body of Table.
func (c *TableChanges) EncodeBody() []byte {
	if len(c.Records)+len(c.Unresponsive)+len(c.Snapshot) == 0 {
		return nil
	}
	content := tableBody{TableChanges: *c}
	for _, page := range c.Snapshot {
		content.Alternates = append(content.Alternates, page.Alternates)
		content.UplinkRates = append(content.UplinkRates, page.Contacts.encodeUplinkRates())
		content.Spaces = append(content.Spaces, encodeField(page.Contacts, getSpaceField))
	}
	if len(slices.Concat(content.Spaces...)) == 0 {
		content.Spaces = nil
	}
	if len(slices.Concat(content.UplinkRates...)) == 0 {
		content.UplinkRates = nil
	}
	body, err := cbor.Marshal(content)
	if err != nil {
		panic(fmt.Sprintf("encode TABLE: %v", err))
	}
	return body
}

// DecodeBody parses the body of Table.
func (c *TableChanges) DecodeBody(body []byte) error {
	if len(body) == 0 {
		return nil
	}
	var content tableBody
	if err := cbor.Unmarshal(body, &content); err != nil {
		return err
	}
	*c = content.TableChanges
	for index := range min(len(c.Snapshot), len(content.Alternates)) {
		c.Snapshot[index].Alternates = content.Alternates[index]
	}
	for index := range min(len(c.Snapshot), len(content.UplinkRates)) {
		c.Snapshot[index].Contacts.decodeUplinkRates(content.UplinkRates[index])
	}
	for index := range min(len(c.Snapshot), len(content.Spaces)) {
		decodeField(c.Snapshot[index].Contacts, getSpaceField, content.Spaces[index])
	}
	return nil
}

// Type implements Message.
func (*SyncTable) Type() transport.MessageType { return TypeSyncTable }

// Type implements Message.
func (*Table) Type() transport.MessageType { return TypeTable }
