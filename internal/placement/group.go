package placement

import (
	"net/netip"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxGroupReplicas is the number of replicas of one parity group that are not primary.
const maxGroupReplicas = (parity.MaxMemberCount + parity.MaxParityCount) * (ReplicaCount - PrimaryCount)

// groupDomain is the subnet of a directly reachable node, or else the node itself.
type groupDomain struct {
	subnet netip.Prefix
	node   identity.NodeID
}

func getGroupDomain(contact *wire.Contact) groupDomain {
	if subnet := subnetLevel.getDomain(contact); subnet.IsValid() {
		return groupDomain{subnet: subnet}
	}
	return groupDomain{node: contact.ID}
}

// Group has the failure domains of a writer's latest large chunks, which include the earlier chunks of
// the next one's parity group. It covers only the replicas after the primary ones: readers must be
// able to predict those from the key alone. The zero value is empty, and a Group is immutable.
type Group struct{ domains []groupDomain }

// WithChunk returns g with one more chunk, whose holders are in the order of Plan.Targets.
func (g Group) WithChunk(holders []wire.Contact) Group {
	holders = holders[min(len(holders), PrimaryCount):min(len(holders), ReplicaCount)]
	domains := make([]groupDomain, 0, maxGroupReplicas)
	for index := range holders {
		domains = append(domains, getGroupDomain(&holders[index]))
	}
	return Group{append(domains, g.domains[:min(len(g.domains), maxGroupReplicas-len(domains))]...)}
}

// countReplicas is added to a node's variate. Every domain thus gets a replica before another of equal
// weight gets a second, and shares still follow the weights.
func (g Group) countReplicas(contact *wire.Contact) (count float64) {
	if len(g.domains) == 0 {
		return 0
	}
	domain := getGroupDomain(contact)
	for _, other := range g.domains {
		if other == domain {
			count++
		}
	}
	return count
}
