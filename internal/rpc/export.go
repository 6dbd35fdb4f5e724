package rpc

import (
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// GetFamilies returns the address families in which the caller can send. A storage node that states
// none is taken to have all, because it admits a peer to its table only at the record's first address.
func (r *Request) GetFamilies() identity.Families {
	record := &getIdentity(r.Session).record
	if record.Families == 0 && record.Weight > 0 {
		return 0
	}
	return record.Families | identity.GetFamily(r.Session.Address.Addr())
}

// ExportContacts prepares, in place, a list for a single-stack caller. A node whose address is of the
// other family gets its alternate address, or else a route through this node.
func (r *Request) ExportContacts(contacts wire.Contacts) wire.Contacts {
	families := r.GetFamilies()
	for index := range contacts {
		contact := &contacts[index]
		if !contact.Address.IsValid() || families.Contains(contact.Address.Addr()) {
			continue
		}
		if address, isKnown := r.endpoint.Table.FindAddress(contact.ID, families); isKnown {
			own, _ := r.endpoint.Self.GetRecord()
			contact.Address = address
			contact.Attached = !address.IsValid() && own.Weight > 0 // A client does not relay.
		}
	}
	return contacts
}
