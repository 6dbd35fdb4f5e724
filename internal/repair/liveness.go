package repair

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxClaimQueries is how many recorded holders ProbeChunk asks in turn before it surveys all of them.
const maxClaimQueries = 3

// Liveness says whether a chunk has a replica that repair can copy.
type Liveness int

const (
	// Live means that a holder claims an intact replica, served or withheld.
	Live Liveness = iota
	// Offline means that none does, but that an unreachable or damaged holder may supply the chunk later.
	Offline
	// Unheld means that no node is known to have any part of the chunk.
	Unheld
)

// ProbeChunk usually costs two small requests: one to a provider table, and one to a holder. Any result but
// Live takes a full survey. An error means that the liveness is unknown.
func (s *Service) ProbeChunk(ctx context.Context, key chunk.Key) (Liveness, error) {
	if hasReplica(s.Store, key) && s.local.examineOwnReplica(ctx, key, claimDepth) == Verified || s.surveyor.hasClaimedReplica(ctx, key) {
		return Live, nil
	}
	v, err := s.surveyor.surveyOnce(ctx, key, claimDepth)
	if err == nil && !v.hasLiveHolder() {
		v, err = s.surveyor.surveyChunk(ctx, key, proofDepth) // Only this searches thoroughly for routes, but it also transfers blocks.
	}
	switch {
	case err != nil:
		return Live, err
	case v.hasLiveHolder():
		return Live, nil
	case len(v.listContacts(Unreachable, Damaged)) > 0:
		return Offline, nil
	}
	return Unheld, nil
}

func (v *survey) hasLiveHolder() bool {
	return len(v.listSources())+len(v.listContacts(Unverified, Busy)) > 0
}

func (s *surveyor) hasClaimedReplica(ctx context.Context, key chunk.Key) bool {
	closest, _ := s.locator.finder.EstimateClosest(ctx, identity.NodeID(key)) // After a failure, the survey reports the cause.
	if len(closest) == 0 {
		return false
	}
	recorded, _ := s.locator.listReplicas(ctx, closest[0], key)
	// A holder with an address of its own needs no relay.
	slices.SortStableFunc(recorded, func(a, b wire.Contact) int { return b.Address.Compare(a.Address) })
	return slices.ContainsFunc(recorded[:min(len(recorded), maxClaimQueries)], func(holder wire.Contact) bool {
		result := s.examineHolder(ctx, key, surveyedHolder{contact: holder}, claimDepth)
		return result.claimsReplica && result.status != Damaged
	})
}

// IsFirstHolder reports whether this node is closer to the key of a stored chunk than each of its present
// co-holders. It does no I/O.
func (s *Service) IsFirstHolder(key chunk.Key) bool {
	coholders, _ := s.coholders.appendCoholders(nil, key)
	return !slices.ContainsFunc(coholders, func(coholder identity.PublicKey) bool {
		return !s.presence.isAbsent(coholder) && routing.CompareDistance(identity.NodeID(key), coholder.ID(), s.Endpoint.Self.ID) < 0
	})
}
