package placement

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// State is what is known about one node's replica of a chunk.
type State uint8

const (
	// Unknown means that the node is alive, but has neither shown nor denied a replica.
	Unknown State = iota
	// Verified means that the node has just proved its replica, or signed a fresh receipt.
	Verified
	// Absent means that the node is of no use now: it is unreachable, leaving, or has refused.
	Absent
)

// Holder is a node that has, or was expected to have, a replica.
type Holder struct {
	Contact wire.Contact
	State   State
}

// Demand is how much a large chunk is expected to be read, which decides its claim on the space of fast nodes.
type Demand uint8

const (
	// UnknownDemand is that of a repair. Its first primary replica may use the reserved space of fast nodes.
	UnknownDemand Demand = iota
	// HighDemand is that of a chunk that is new or being read. All of its primary replicas may.
	HighDemand
	// LowDemand is that of a replica that leaves a fast node to make room.
	LowDemand
)

// Goal says when a chunk has enough replicas.
type Goal struct {
	Count  int
	Demand Demand
	// CountsUnknown lets Unknown holders count, so that background repair does not answer an
	// overload with copies. Whoever acknowledges or deletes a replica must not set it.
	CountsUnknown bool
	// Spreads asks for further copies of a chunk that IsConcentrated.
	Spreads bool
	// RequiresHomeNode asks for a further copy, on a node that is not always-on, of a chunk that has Count replicas.
	RequiresHomeNode bool
	// RequiresNewHost leaves out the targets on the host of a holder or of an earlier target, also if all others are full.
	RequiresNewHost bool
}

// Input describes one chunk and the nodes that could take it.
type Input struct {
	Key     chunk.Key
	Size    int
	Goal    Goal
	Holders []Holder
	Group   Group
	// Reachable starts with the 20 directly reachable nodes closest to Key. Farther ones follow in
	// order of distance.
	Reachable []wire.Contact
	// Farther continues Reachable with nodes that are targets only if they are primary, or on a further host.
	Farther []wire.Contact
	// Attached are nodes behind NAT, in order of preference.
	Attached []wire.Contact
	// Distant has a node once for each of its derived positions among the 20 closest nodes, and then farther nodes
	// with room if those have little.
	Distant []wire.Contact
	// remoteCount, if known, is the number of those farther nodes.
	remoteCount int
	Scale       Scale
	// IgnoresSpace gives the order by speed alone, on which nodes agree whatever they know of each other's fill.
	IgnoresSpace bool
	// Full has the nodes that report no room. They are asked last, not never: one may have the chunk.
	Full map[identity.NodeID]bool
}

// listCounted returns the holders that count toward the goal.
func (i *Input) listCounted() (counted []wire.Contact) {
	for _, holder := range i.Holders {
		if holder.State == Verified || holder.State == Unknown && i.Goal.CountsUnknown {
			counted = append(counted, holder.Contact)
		}
	}
	return counted
}

func (i *Input) isFull(contact *wire.Contact) bool {
	space := contact.Space
	if i.Size >= MinLargeChunkSize && space.IsFull() && !i.IgnoresSpace {
		return true
	}
	// Full is about a chunk of the largest size, of which a node also keeps room for an urgent repair.
	freeBytes := space.GetCapacity() * space.GetFreeRatio()
	fitsSmallerChunk := freeBytes < 2*chunk.MaxSize && freeBytes > float64(2*i.Size+chunk.BlockSize) || i.Size < MinLargeChunkSize && space.HasSmallRoom()
	return i.Full[contact.ID] && !fitsSmallerChunk
}

// Plan lists the copies that reach a Goal.
type Plan struct {
	CopyCount int
	// Targets has the CopyCount nodes to ask, and then their substitutes. It is empty if CopyCount is 0.
	Targets []wire.Contact
	weights weighting
	full    []identity.NodeID
}

// IsFull reports whether target is among the last resorts.
func (p Plan) IsFull(target wire.Contact) bool { return slices.Contains(p.full, target.ID) }

// IsPrimary reports whether contact counts toward the chunk's PrimaryCount.
func (p Plan) IsPrimary(contact wire.Contact) bool {
	return contact.Via == nil && p.weights.isPrimary(&contact)
}

// SeparateTargets reorders targets so that the first count overlap with holders, and with each other, as
// little as possible. The order of Targets assumes that each of the first CopyCount succeeds.
func (p Plan) SeparateTargets(holders, targets []wire.Contact, count int) {
	for index := range min(count, len(targets)) {
		chosen, best := slices.Concat(holders, targets[:index]), index
		least := computeOverlap(&targets[index], chosen)
		if targets[index].Via != nil && least < hostOverlap {
			continue
		}
		for other := index + 1; other < len(targets) && least > noOverlap; other++ {
			current := computeOverlap(&targets[other], chosen)
			if targets[other].Via != nil {
				current = max(current, unknownOverlap)
			}
			if current < least && !p.IsFull(targets[other]) {
				best, least = other, current
			}
		}
		promoted := targets[best]
		copy(targets[index+1:], targets[index:best])
		targets[index] = promoted
	}
}

// PlanCopies is the planner of uploads, repairs, checks and drains. It completes the holders that
// exist toward 3 primary nodes, another directly reachable one and one behind NAT, in distinct
// failure domains.
func PlanCopies(input Input) Plan {
	counted := input.listCounted()
	if copyCount := input.Goal.Count - len(counted); copyCount > 0 {
		plan := buildPlan(&input, counted, copyCount)
		if input.Goal.RequiresNewHost {
			plan.Targets = selectNewHosts(plan.Targets, counted)
		}
		return plan
	}
	if input.Goal.RequiresHomeNode && !slices.ContainsFunc(counted, IsHomeNode) {
		plan := buildPlan(&input, counted, 1)
		plan.Targets = slices.DeleteFunc(plan.Targets, func(target wire.Contact) bool { return !IsHomeNode(target) })
		return plan
	}
	if !input.Goal.Spreads {
		return Plan{}
	}
	for _, level := range []domainLevel{subnetLevel, hostLevel} {
		if copyCount := level.countMissingDomains(counted, input.Reachable); copyCount > 0 {
			used, _ := level.listDomains(counted)
			// One copy at a time, since a substitute may share the domain of an earlier target.
			plan := buildPlan(&input, counted, 1)
			plan.Targets = slices.DeleteFunc(plan.Targets, func(target wire.Contact) bool {
				return slices.Contains(used, level.getDomain(&target))
			})
			return plan
		}
	}
	return Plan{}
}
