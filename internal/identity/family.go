package identity

import "net/netip"

// Families is a set of IP address families. The empty set means that they are unknown.
type Families uint8

// Address families.
const (
	FamilyIPv4 Families = 1 << iota
	FamilyIPv6
)

// GetFamily returns the family of address, or the empty set if it is invalid.
func GetFamily(address netip.Addr) Families {
	switch {
	case address.Unmap().Is4():
		return FamilyIPv4
	case address.Is6():
		return FamilyIPv6
	}
	return 0
}

// Contains reports whether address is valid, and a node with these families may be able to send to it.
func (f Families) Contains(address netip.Addr) bool {
	return address.IsValid() && (f == 0 || address.IsLoopback() || f&GetFamily(address) != 0)
}

// IsSingle reports whether f is known to have only one family.
func (f Families) IsSingle() bool { return f == FamilyIPv4 || f == FamilyIPv6 }
