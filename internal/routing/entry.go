package routing

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// instant is the time since a table's epoch. 0 means never.
type instant = time.Duration

func (t *Table) getNow() instant { return time.Since(t.epoch) }

func (t *Table) toTime(at instant) time.Time {
	if at == 0 {
		return time.Time{}
	}
	return t.epoch.Add(at)
}

// entry is packed, and stored by value, because a wide table has up to maxEntries of them.
type entry struct {
	id  identity.NodeID
	key identity.PublicKey
	// address is the one that this node dials, and alternate the other one of a dual-stack node.
	address, alternate packedAddress
	uplinkRate         uint32
	space              identity.Space
	version, weight    uint8
	carriers           identity.Carriers
	isAlwaysOn         bool
	// isReportedUnresponsive lasts until a later record arrives, despite any direct contact.
	isReportedUnresponsive bool
	// isAuthentic is set if sequence came from the node itself, or from a verified record.
	isAuthentic bool
	// hasMoved means that the address has changed lately, of which only a signed record convinces other tables.
	hasMoved bool
	// isOutdated is false until a record of the node has been seen.
	isOutdated bool

	// sequence is the highest seen. signed is its record, or nil once that is no longer needed.
	sequence uint64
	signed   identity.SignedRecord
	// handoverSequence is the sequence at which the node drained, or 0. It can arrive before that record. A later
	// record voids it, since the drain may have been canceled.
	handoverSequence uint64
	// roundTrip is the smoothed RTT, or 0 if the node has never been contacted.
	roundTrip      time.Duration
	lastSeenAt     instant // Last direct contact.
	unresponsiveAt instant // 0 while the node is presumed alive.
	// changedAt is when there was last a change to pass on: a record, or isReportedUnresponsive.
	changedAt instant
}

func (e *entry) getAddress() netip.AddrPort { return e.address.unpack() }

func (e *entry) getContact() wire.Contact {
	return wire.Contact{
		Key: e.key, ID: e.id, Address: e.getAddress(), Version: e.version,
		Weight: e.weight, AlwaysOn: e.isAlwaysOn, UplinkRate: e.uplinkRate, Space: e.space, Carriers: e.carriers,
	}
}

// setAlive requires a contact with a valid address.
func (e *entry) setAlive(contact wire.Contact, alternate netip.AddrPort) {
	e.hasMoved = e.hasMoved || e.getAddress().IsValid() && e.getAddress() != contact.Address
	e.id = contact.ID
	e.key = contact.Key
	e.address = packAddress(contact.Address)
	e.alternate = packAddress(alternate)
	e.version = contact.Version
	e.weight = contact.Weight
	e.isAlwaysOn = contact.AlwaysOn
	e.uplinkRate = contact.UplinkRate
	e.space = contact.Space
	e.carriers = contact.Carriers
	e.unresponsiveAt = 0
}

// setRecord requires an authentic record.
func (e *entry) setRecord(signed identity.SignedRecord, sequence uint64, now instant) {
	if sequence != e.sequence || !e.isAuthentic && e.signed != nil && !bytes.Equal(e.signed, signed) {
		e.changedAt, e.isReportedUnresponsive = now, false
	}
	e.signed, e.sequence, e.isAuthentic = signed, sequence, true
}

func (e *entry) isLive() bool { return e.unresponsiveAt == 0 }
