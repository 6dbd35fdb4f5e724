package upload

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// attachedChoiceCount is how many of the closest NAT nodes compete for a chunk's NAT replica.
const attachedChoiceCount = 8

func isAlwaysOn(contact wire.Contact) bool { return contact.AlwaysOn }

func (w *write) isUnusable(contact wire.Contact) bool {
	_, hasFailed := w.failures[contact.ID]
	return hasFailed || w.job.Exclude != nil && w.job.Exclude(contact.ID) ||
		slices.ContainsFunc(w.holders, func(holder wire.Contact) bool { return holder.ID == contact.ID })
}

// countAlwaysOn counts those of contacts that are always on and have room.
func (w *write) countAlwaysOn(contacts []wire.Contact) (count int) {
	for _, contact := range contacts {
		if contact.AlwaysOn && !w.neighborhood.Full[contact.ID] {
			count++
		}
	}
	return count
}

// lacksAlwaysOnTargets reports whether a wider lookup is worth its cost: the neighborhood has too
// few always-on nodes, and the network has more.
func (w *write) lacksAlwaysOnTargets() bool {
	count := w.countAlwaysOn(w.neighborhood.Closest)
	return count < placement.AlwaysOnCount &&
		count < w.countAlwaysOn(w.uploader.endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(w.job.Key), Count: lookup.MaxWidth}))
}

// rankTargets orders the nodes still to be asked: the ranked 20 closest with a NAT node as the
// fifth holder, then the other NAT nodes, then the farther nodes. Farther always-on nodes are
// ranked too where the 20 closest have too few.
func (w *write) rankTargets() []wire.Contact {
	closest, attached, rank := w.neighborhood.Closest, w.neighborhood.Attached, w.uploader.finder.Rank
	nearCount, choiceCount := min(len(closest), routing.NeighborhoodSize), min(len(attached), attachedChoiceCount)
	var near, full, far []wire.Contact
	for index, contact := range closest {
		switch isNear := index < nearCount; {
		case isNear && w.neighborhood.Full[contact.ID]:
			// A full node is asked last, not never: it signs if it has the chunk already.
			full = append(full, contact)
		case isNear || contact.AlwaysOn && !w.neighborhood.Full[contact.ID] && w.countAlwaysOn(near) < placement.AlwaysOnCount:
			near = append(near, contact)
		default:
			far = append(far, contact)
		}
	}
	targets := slices.DeleteFunc(rank(w.job.Key, near), w.isUnusable)
	attached = slices.DeleteFunc(append(rank(w.job.Key, attached[:choiceCount]), attached[choiceCount:]...), w.isUnusable)
	if natIndex := placement.ReplicaCount - 1 - len(w.receipts); len(attached) > 0 && natIndex >= 0 && natIndex <= len(targets) {
		targets, attached = slices.Insert(targets, natIndex, attached[0]), attached[1:]
	}
	return slices.Concat(targets, attached, slices.DeleteFunc(slices.Concat(full, far), w.isUnusable))
}

// promoteAlwaysOn replaces an always-on node that failed: it moves the first such node from index
// on to index, the last position that will be asked if no other fails.
func promoteAlwaysOn(targets []wire.Contact, index int) {
	spare := targets[min(index, len(targets)):]
	if offset := slices.IndexFunc(spare, isAlwaysOn); offset > 0 {
		promoted := spare[offset]
		copy(spare[1:], spare[:offset])
		spare[0] = promoted
	}
}
