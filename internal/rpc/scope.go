package rpc

import (
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// scope is how far an address is meaningful.
type scope uint8

const (
	scopeNone scope = iota
	scopeHost
	scopePrivate
	scopePublic
)

var (
	carrierNATRange = netip.MustParsePrefix("100.64.0.0/10")
	reservedRanges  = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("240.0.0.0/4")}
)

func getScope(address netip.Addr) scope {
	address = address.Unmap()
	switch {
	case address.IsLoopback():
		return scopeHost
	case !address.IsGlobalUnicast() || slices.ContainsFunc(reservedRanges, func(p netip.Prefix) bool { return p.Contains(address) }):
		return scopeNone
	case address.IsPrivate() || carrierNATRange.Contains(address):
		return scopePrivate
	default:
		return scopePublic
	}
}

// IsDialable reports whether an address learned from the peer at source may be dialed: a public
// peer cannot direct this node at a private network, nor a private peer at this host.
func IsDialable(address netip.AddrPort, source netip.Addr) bool {
	addressScope := getScope(address.Addr())
	return address.Port() != 0 && addressScope != scopeNone && addressScope >= getScope(source)
}

// IsRecordDialable is IsDialable for the one or two addresses of record.
func IsRecordDialable(record *identity.Record, source netip.Addr) bool {
	return IsDialable(record.Address, source) && (!record.Alternate.IsValid() || IsDialable(record.Alternate, source))
}

// ImportContacts prepares, in place, a list received on session: it erases addresses that must
// not be dialed, and routes attached nodes through the sender. Every received list passes here.
func ImportContacts(contacts wire.Contacts, session transport.Session) wire.Contacts {
	var sender *wire.Contact
	for index := range contacts {
		contact := &contacts[index]
		if contact.Attached || !IsDialable(contact.Address, session.Address.Addr()) {
			contact.Address = netip.AddrPort{}
		}
		if contact.Attached {
			if sender == nil {
				sender = new(GetContact(session))
			}
			contact.Via = sender
		}
	}
	return contacts
}
