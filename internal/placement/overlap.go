package placement

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

// overlap orders candidates by the risk of failing together with a holder, lowest first.
type overlap int8

const (
	noOverlap overlap = iota
	subnetOverlap
	// unknownOverlap is that of a further node behind NAT, whose subnet is unknown.
	unknownOverlap
	hostOverlap
)

func getHostTag(contact *wire.Contact) wire.HostTag {
	if contact.Via != nil {
		return contact.HostTag
	}
	return wire.NewHostTag(contact.Address.Addr())
}

// compareDomains returns the overlap of two nodes. Of one behind NAT only the host is known, and not even that
// if its relay runs an earlier release.
func compareDomains(a, b *wire.Contact) overlap {
	if a.Via != nil || b.Via != nil {
		switch first, second := getHostTag(a), getHostTag(b); {
		case first != 0 && first == second:
			return hostOverlap
		case a.Via != nil && b.Via != nil && min(first, second) == 0:
			return unknownOverlap
		}
		return noOverlap
	}
	switch subnet := subnetLevel.getDomain(a); {
	case !subnet.IsValid() || subnet != subnetLevel.getDomain(b):
		return noOverlap
	case hostLevel.getDomain(a) == hostLevel.getDomain(b):
		return hostOverlap
	}
	return subnetOverlap
}

// computeOverlap returns the greatest overlap of contact with another of holders.
func computeOverlap(contact *wire.Contact, holders []wire.Contact) (greatest overlap) {
	for index := range holders {
		if holder := &holders[index]; holder.ID != contact.ID {
			greatest = max(greatest, compareDomains(contact, holder))
		}
	}
	return greatest
}

// SharesHost reports whether another of holders is on the host of contact.
func SharesHost(contact wire.Contact, holders []wire.Contact) bool {
	return computeOverlap(&contact, holders) == hostOverlap
}

// selectNewHosts returns the first of targets on each host that none of holders is on.
func selectNewHosts(targets, holders []wire.Contact) (selected []wire.Contact) {
	for _, target := range targets {
		if !SharesHost(target, holders) && !SharesHost(target, selected) {
			selected = append(selected, target)
		}
	}
	return selected
}

// HasFewHosts reports whether so many of closest share hosts that a writer has to look for others beyond them.
func HasFewHosts(closest []wire.Contact) bool {
	var hosts [2 * ReplicaCount]wire.HostTag
	count := 0
	for index := 0; index < len(closest) && count < len(hosts); index++ {
		if tag := getHostTag(&closest[index]); !slices.Contains(hosts[:count], tag) {
			hosts[count] = tag
			count++
		}
	}
	return count < len(hosts)
}
