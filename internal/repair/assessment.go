package repair

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

// assessment is the policy's input for one chunk. A scan reuses its memory.
type assessment struct {
	states    []HolderState
	reachable []wire.Contact
	// unprobedCount holders may be missing from reachable.
	unprobedCount int

	keys []identity.PublicKey
	tags []provider.HolderTag
}

// IsMassLoss reports whether this node is replacing the holders of a mass loss, or has done so within
// Config.AbsenceTimeout. It does no I/O.
func (s *Service) IsMassLoss() bool { return s.Store != nil && s.massLosses.hasMassLoss() }

// assessor judges the holders of a storage node's chunks by what the node has observed. It sends nothing.
type assessor struct {
	config     Config
	policy     Policy
	endpoint   *rpc.Endpoint
	store      *store.Store
	presence   *presenceTracker
	coholders  *coholderIndex
	massLosses *massLossDetector
	// optionalRefusalTime is when the network last had no room for an optional replica, or nil.
	optionalRefusalTime atomic.Pointer[time.Time]
}

// listHolderReports returns the input of the mass loss detector.
func (r *assessor) listHolderReports() map[provider.HolderTag]holderReport {
	reports := make(map[provider.HolderTag]holderReport)
	for key, absence := range r.presence.listAbsences() {
		reports[provider.GetHolderTag(key)] = holderReport{absence: absence}
	}
	for _, key := range r.coholders.listAll() {
		tag := provider.GetHolderTag(key)
		report, isProbed := reports[tag]
		if !isProbed {
			report.absence = time.Nanosecond // Neither present nor overdue.
		}
		report.isCoholder = true
		reports[tag] = report
	}
	delete(reports, provider.GetHolderTag(r.endpoint.Self.KeyPair.Public()))
	return reports
}

func (r *assessor) findHolderState(tag provider.HolderTag) (placement.Holder, HolderState) {
	holder, absence := r.presence.findHolder(tag)
	return holder, HolderState{Absence: absence, IsLost: r.massLosses.isLost(tag, absence), IsAlwaysOn: !placement.IsHomeNode(holder.Contact)}
}

// assessHolders fills a with the given holders of a chunk.
func (r *assessor) assessHolders(a *assessment, tags []provider.HolderTag) {
	a.states = a.states[:0]
	a.reachable = a.reachable[:0]
	a.unprobedCount = 0
	for _, tag := range tags {
		holder, state := r.findHolderState(tag)
		a.states = append(a.states, state)
		if holder.State == placement.Unknown {
			a.unprobedCount++
		}
		if holder.State == placement.Verified {
			a.reachable = append(a.reachable, holder.Contact)
		}
	}
}

// assessStoredChunk fills a with this node and its co-holders of key, and reports whether those have been learned.
func (r *assessor) assessStoredChunk(a *assessment, key chunk.Key) (isLearned bool) {
	a.keys, isLearned = r.coholders.appendCoholders(append(a.keys[:0], r.endpoint.Self.KeyPair.Public()), key)
	a.tags = a.tags[:0]
	for _, holder := range a.keys {
		a.tags = append(a.tags, provider.GetHolderTag(holder))
	}
	r.assessHolders(a, a.tags)
	return isLearned
}

// getReplicaCount returns how many replicas a stored chunk should have where nodes have room. A small chunk is
// mostly a manifest, a catalog entry or a whole file, and costs little, so it counts as having no parity.
func (r *assessor) getReplicaCount(key chunk.Key) int {
	if size, _ := r.store.GetSize(key); size < placement.MinLargeChunkSize {
		return r.config.MaxReplicaCount
	}
	return min(max(r.store.GetReplicaCount(key), placement.ReplicaCount), r.config.MaxReplicaCount)
}

// canAddOptionalReplicas keeps the nodes of a small or full network from trying each of their chunks in vain.
func (r *assessor) canAddOptionalReplicas(a *assessment, livePeerCount int) bool {
	if refusalTime := r.optionalRefusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < r.config.getSlowInterval() {
		return false
	}
	// The routing table lists neither this node nor those behind NAT.
	listedHolderCount := 0
	for _, holder := range a.reachable {
		if holder.Via == nil && holder.ID != r.endpoint.Self.ID {
			listedHolderCount++
		}
	}
	return a.unprobedCount == 0 && livePeerCount > listedHolderCount
}

// isOverdue reports whether a stored chunk lacks some of its 5 replicas even if the holders of a mass loss return.
func (r *assessor) isOverdue(key chunk.Key) bool {
	var current assessment
	r.assessStoredChunk(&current, key)
	for index := range current.states {
		current.states[index].IsLost = false
	}
	return r.policy.CountMissing(placement.ReplicaCount, current.states) > 0
}

// lacksHomeNode reports whether a chunk that has its replicas needs one more, on a home node.
func (r *assessor) lacksHomeNode(key chunk.Key, a *assessment) bool {
	return len(a.reachable) >= placement.ReplicaCount && r.policy.LacksHomeNode(a.states) && placement.HasHomeNodes(r.listKnownClosest(key))
}

func (r *assessor) listKnownClosest(key chunk.Key) []wire.Contact {
	return r.endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: routing.NeighborhoodSize})
}

// hasDeparted reports whether a co-holder has long ceased to count, so that it can be forgotten.
func (r *assessor) hasDeparted(key identity.PublicKey) bool {
	holder, absence := r.presence.findHolder(provider.GetHolderTag(key))
	return holder.State == placement.Absent && absence > 2*r.config.AbsenceTimeout
}

// listCoholders returns the nodes that have or may have the chunk, the most recently seen first.
func (r *assessor) listCoholders(v *survey, receipts []identity.Receipt) []identity.PublicKey {
	var present, unreachable []identity.PublicKey
	for _, receipt := range receipts {
		present = append(present, receipt.Signer)
	}
	for _, holder := range v.holders {
		switch {
		case holder.contact.ID == r.endpoint.Self.ID || slices.Contains(present, holder.contact.Key):
		case holder.status == Verified || holder.status == Busy:
			present = append(present, holder.contact.Key)
		case (holder.status == Unreachable || holder.status == Unverified) && !r.hasDeparted(holder.contact.Key):
			unreachable = append(unreachable, holder.contact.Key)
		}
	}
	slices.SortStableFunc(unreachable, r.presence.compareAbsences)
	return append(present, unreachable...)
}

func (r *assessor) listPresentCoholders(key chunk.Key) (present []wire.Contact, isKnown bool) {
	coholders, isKnown := r.coholders.appendCoholders(nil, key)
	for _, coholder := range coholders {
		holder, _ := r.presence.findHolder(provider.GetHolderTag(coholder))
		isKnown = isKnown && holder.State != placement.Unknown
		if holder.State == placement.Verified {
			present = append(present, holder.Contact)
		}
	}
	return present, isKnown
}
