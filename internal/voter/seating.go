package voter

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
)

// domainLevel is a kind of failure domain. A domain's seats beyond preferredCount cost a little, and those
// beyond maxCount more than a seat of a node that is not always on.
type domainLevel struct{ ipv4Bits, ipv6Bits, preferredCount, maxCount int }

// Not-found survives the loss of 4 of 20 voters, and names that of 9. A provider can have adjacent allocations.
var domainLevels = [...]domainLevel{{24, 48, 2, 4}, {16, 32, 4, 9}, {8, 24, 9, 9}}

// seatCost is the part of a node's rank that is worth a change of the list. Lower is better. Safety never depends on it.
type seatCost int

const (
	// costStep exceeds the distance from the shard, which is the lowest part of a cost.
	costStep           seatCost = 8
	crowdedDomainCost           = 2 * costStep
	intermittentCost            = 7 * costStep
	fullDomainCost              = 8 * costStep
	earlierReleaseCost          = 64 * costStep
	vacancyCost                 = 128 * costStep
)

// seating counts the seats of one shard in each failure domain.
type seating struct {
	shardIndex uint8
	seatCounts map[netip.Prefix]int
	// voters are in order of cost.
	voters []ratedPeer
}

type ratedPeer struct {
	peer
	cost seatCost
}

// newSeating gives the cheap seats of a domain to its best-ranked voters. isEarlierRelease may be nil.
func newSeating(shardIndex uint8, voters []peer, isEarlierRelease map[identity.PublicKey]bool) *seating {
	s := &seating{shardIndex: shardIndex, seatCounts: make(map[netip.Prefix]int)}
	for _, voter := range selectBest(slices.Clone(voters), shardIndex, len(voters)) {
		s.add(voter, isEarlierRelease[voter.Key])
	}
	slices.SortStableFunc(s.voters, func(a, b ratedPeer) int { return cmp.Compare(a.cost, b.cost) })
	return s
}

func (l domainLevel) getDomain(p peer) netip.Prefix {
	address, length := p.Address.Addr().Unmap(), l.ipv6Bits
	if address.Is4() {
		length = l.ipv4Bits
	}
	domain, _ := address.Prefix(length) // The zero value stands for no address.
	return domain
}

func getSubnet(p peer) netip.Prefix { return domainLevels[0].getDomain(p) }

// getOwnCost omits the domains. The distance spreads the shards over different always-on nodes, whenever they joined.
func (s *seating) getOwnCost(p peer) seatCost {
	if !p.AlwaysOn {
		return intermittentCost
	}
	return seatCost(bits.Len8(p.Key[0]>>4 ^ s.shardIndex))
}

// getCost returns the cost of a further seat for p. A swap for a cheaper seat lowers the sum of all costs, so swaps end.
func (s *seating) getCost(p peer, isEarlierRelease bool) seatCost {
	cost := s.getOwnCost(p)
	if isEarlierRelease {
		cost += earlierReleaseCost
	}
	for _, level := range domainLevels {
		switch count := s.seatCounts[level.getDomain(p)]; {
		case count >= level.maxCount:
			cost += fullDomainCost
		case count >= level.preferredCount:
			cost += crowdedDomainCost
		}
	}
	return cost
}

// add appends p to voters, whatever its cost.
func (s *seating) add(p peer, isEarlierRelease bool) {
	s.voters = append(s.voters, ratedPeer{p, s.getCost(p, isEarlierRelease)})
	for _, level := range domainLevels {
		if domain := level.getDomain(p); domain.IsValid() {
			s.seatCounts[domain]++
		}
	}
}

// getCostAt returns the cost of the seat at index in the order of cost.
func (s *seating) getCostAt(index int) seatCost {
	if index >= len(s.voters) {
		return vacancyCost
	}
	return s.voters[index].cost
}

// listSurplus returns the voters beyond the seatCount cheapest.
func (s *seating) listSurplus(seatCount int) (surplus []peer) {
	for _, voter := range s.voters[min(seatCount, len(s.voters)):] {
		surplus = append(surplus, voter.peer)
	}
	return surplus
}

// addCheapest adds up to count of candidates, each the cheapest at its turn, and returns them.
func (s *seating) addCheapest(candidates []peer, count int) (added []peer) {
	candidates = selectBest(slices.Clone(candidates), s.shardIndex, len(candidates))
	for len(added) < count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b peer) int { return cmp.Compare(s.getCost(a, false), s.getCost(b, false)) })
		candidates = slices.DeleteFunc(candidates, func(p peer) bool { return p == best })
		s.add(best, false)
		added = append(added, best)
	}
	return added
}
