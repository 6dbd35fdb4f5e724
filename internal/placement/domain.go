package placement

import (
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// minDomainCount is the number of hosts, and of subnets, that a chunk's replicas should span, so that
// it still has two after the loss of one.
const minDomainCount = 3

// domainLevel is a kind of failure domain, given by its prefix lengths.
type domainLevel struct{ ipv4Bits, ipv6Bits int }

var (
	hostLevel   = domainLevel{32, 64}
	subnetLevel = domainLevel{24, 48}
	// allocationLevel is about what a registry assigns to one provider at a time.
	allocationLevel = domainLevel{16, 32}
)

// getDomain returns an invalid prefix for a node behind NAT, whose address is not published.
func (l domainLevel) getDomain(contact *wire.Contact) netip.Prefix {
	address, bits := contact.Address.Addr(), l.ipv6Bits
	if address.Is4() {
		bits = l.ipv4Bits
	}
	domain, _ := address.Prefix(bits)
	return domain
}

// listDomains returns the distinct valid domains of contacts, and how many contacts have none.
func (l domainLevel) listDomains(contacts []wire.Contact) (domains []netip.Prefix, unknownCount int) {
	for index := range contacts {
		domain := l.getDomain(&contacts[index])
		if !domain.IsValid() {
			unknownCount++
		} else if !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains, unknownCount
}

// countMissingDomains returns how many more domains the holders should span. A network that has few
// among the 20 closest nodes, such as one on a single host, is not expected to have more.
func (l domainLevel) countMissingDomains(holders, closest []wire.Contact) int {
	used, unknownCount := l.listDomains(holders)
	if len(used)+unknownCount >= minDomainCount {
		return 0
	}
	available, _ := l.listDomains(slices.Concat(holders, closest[:min(len(closest), routing.NeighborhoodSize)]))
	return max(min(len(available), len(holders), minDomainCount)-len(used)-unknownCount, 0)
}

// IsHomeNode reports whether contact is of the kind that does not fail together with a hosting provider.
func IsHomeNode(contact wire.Contact) bool { return contact.Via != nil || !contact.AlwaysOn }

// HasHomeNodes reports whether a third of the 20 first of closest are home nodes. Fewer could not take their share of
// every chunk.
func HasHomeNodes(closest []wire.Contact) bool {
	closest = closest[:min(len(closest), routing.NeighborhoodSize)]
	homeCount := 0
	for _, contact := range closest {
		if IsHomeNode(contact) {
			homeCount++
		}
	}
	return homeCount > 0 && 3*homeCount >= len(closest)
}

// SharesDomains reports whether holders span so few subnets that IsConcentrated may be true.
func SharesDomains(holders []wire.Contact) bool {
	used, unknownCount := subnetLevel.listDomains(holders)
	return len(used)+unknownCount < min(len(holders), minDomainCount)
}

// IsConcentrated reports whether holders share hosts or subnets so that they span fewer than 3,
// although the nodes closest to the key offer more.
func IsConcentrated(holders, closest []wire.Contact) bool {
	return subnetLevel.countMissingDomains(holders, closest) > 0 || hostLevel.countMissingDomains(holders, closest) > 0
}
