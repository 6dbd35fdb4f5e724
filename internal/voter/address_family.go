package voter

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
)

// sufficientVoterCount voters take writes while 4 are down.
const sufficientVoterCount = 2*QuorumSize - 1

// isSurplusIPv6Node reports whether record has only an IPv6 address, and every shard has enough voters without it.
// Votes are not relayed, so such a voter is down for every IPv4-only caller. Seats are counted, because they outlast outages.
func (s *Service) isSurplusIPv6Node(record identity.Record) bool {
	if identity.GetFamily(record.Address.Addr()) != identity.FamilyIPv6 {
		return false
	}
	rank := min(s.config.Endpoint.Table.CountIPv6OnlyBefore(record.Key.ID()), QuorumSize-1)
	isIPv4 := func(other seat) bool { return other.isActive() && other.Address.Addr().Is4() }
	return !slices.ContainsFunc(s.member.shards, func(state *shard) bool {
		return len(state.list.listNodes(isIPv4))+rank < sufficientVoterCount
	})
}
