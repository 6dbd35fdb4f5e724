package repair

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

// assessment is the policy's input for one chunk. A scan reuses its memory.
type assessment struct {
	states    []HolderState
	reachable []wire.Contact
	// hasUnprobedHolder means that reachable may be incomplete.
	hasUnprobedHolder bool

	keys []identity.PublicKey
	tags []provider.HolderTag
}

// IsMassLoss reports whether this node is replacing the holders of a mass loss, or has done so within
// Config.AbsenceTimeout. It does no I/O.
func (s *Service) IsMassLoss() bool { return s.Store != nil && s.massLosses.hasMassLoss() }

// listHolderReports returns the input of the mass loss detector.
func (s *Service) listHolderReports() map[provider.HolderTag]holderReport {
	reports := make(map[provider.HolderTag]holderReport)
	for key, absence := range s.presence.listAbsences() {
		reports[provider.GetHolderTag(key)] = holderReport{absence: absence}
	}
	for _, key := range s.coholders.listAll() {
		tag := provider.GetHolderTag(key)
		report, isProbed := reports[tag]
		if !isProbed {
			report.absence = time.Nanosecond // Neither present nor overdue.
		}
		report.isCoholder = true
		reports[tag] = report
	}
	delete(reports, provider.GetHolderTag(s.Endpoint.Self.KeyPair.Public()))
	return reports
}

func (s *Service) findHolderState(tag provider.HolderTag) (placement.Holder, HolderState) {
	holder, absence := s.presence.findHolder(tag)
	return holder, HolderState{Absence: absence, IsLost: s.massLosses.isLost(tag, absence), IsAlwaysOn: !placement.IsHomeNode(holder.Contact)}
}

// assessHolders fills a with the given holders of a chunk.
func (s *Service) assessHolders(a *assessment, tags []provider.HolderTag) {
	a.states = a.states[:0]
	a.reachable = a.reachable[:0]
	a.hasUnprobedHolder = false
	for _, tag := range tags {
		holder, state := s.findHolderState(tag)
		a.states = append(a.states, state)
		a.hasUnprobedHolder = a.hasUnprobedHolder || holder.State == placement.Unknown
		if holder.State == placement.Verified {
			a.reachable = append(a.reachable, holder.Contact)
		}
	}
}

// assessStoredChunk fills a with this node and its co-holders of key, and reports whether those have been learned.
func (s *Service) assessStoredChunk(a *assessment, key chunk.Key) (isLearned bool) {
	a.keys, isLearned = s.coholders.appendCoholders(append(a.keys[:0], s.Endpoint.Self.KeyPair.Public()), key)
	a.tags = a.tags[:0]
	for _, holder := range a.keys {
		a.tags = append(a.tags, provider.GetHolderTag(holder))
	}
	s.assessHolders(a, a.tags)
	return isLearned
}

// getReplicaCount returns how many replicas a stored chunk should have where nodes have room. A small chunk is
// mostly a manifest, a catalog entry or a whole file, and costs little, so it counts as having no parity.
func (s *Service) getReplicaCount(key chunk.Key) int {
	if size, _ := s.Store.GetSize(key); size < placement.MinLargeChunkSize {
		return s.config.MaxReplicaCount
	}
	return min(max(s.Store.GetReplicaCount(key), placement.ReplicaCount), s.config.MaxReplicaCount)
}

// canAddOptionalReplicas keeps the nodes of a small or full network from trying each of their chunks in vain.
func (s *Service) canAddOptionalReplicas(a *assessment, livePeerCount int) bool {
	if refusalTime := s.optionalRefusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < s.config.getSlowInterval() {
		return false
	}
	// The routing table lists neither this node nor those behind NAT.
	listedHolderCount := 0
	for _, holder := range a.reachable {
		if holder.Via == nil && holder.ID != s.Endpoint.Self.ID {
			listedHolderCount++
		}
	}
	return !a.hasUnprobedHolder && livePeerCount > listedHolderCount
}

// isOverdue reports whether a stored chunk lacks some of its 5 replicas even if the holders of a mass loss return.
func (s *Service) isOverdue(key chunk.Key) bool {
	var current assessment
	s.assessStoredChunk(&current, key)
	for index := range current.states {
		current.states[index].IsLost = false
	}
	return s.policy.CountMissing(placement.ReplicaCount, current.states) > 0
}

// lacksHomeNode reports whether a chunk that has its replicas needs one more, on a home node.
func (s *Service) lacksHomeNode(key chunk.Key, a *assessment) bool {
	return len(a.reachable) >= placement.ReplicaCount && s.policy.LacksHomeNode(a.states) && placement.HasHomeNodes(s.listKnownClosest(key))
}
