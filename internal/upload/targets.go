package upload

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxRelayTime is the expected second hop from which a NAT node is asked only as a last resort.
	maxRelayTime = 10 * time.Second

	// maxQueryRounds bounds the round trips that a write spends on targets that turn out to be full.
	maxQueryRounds = 3

	// assumedRate stands in for a rate that is unknown. It is worth one copy at a time.
	assumedRate = int64(chunk.MaxSize * time.Second / forwardLeadTime)
)

// estimateSpareRate returns the bytes per second at which contact could pass on a chunk.
func (w *write) estimateSpareRate(contact wire.Contact) int64 {
	rate := assumedRate
	if contact.AlwaysOn {
		rate *= placement.ReplicaCount - 1
	}
	// A node that has reported nothing may be busy, and would then report a quarter of its uplink.
	return cmp.Or(w.neighborhood.SpareRates[contact.ID], int64(contact.UplinkRate/4), rate)
}

// estimateTransferTime returns how long the chunk takes at rate.
func (w *write) estimateTransferTime(rate int64) time.Duration {
	return computeDuration(len(w.job.Data), rate)
}

// estimateCopyTime has a floor, below which round trips matter more than a higher rate.
func (w *write) estimateCopyTime(rate int64) time.Duration {
	return max(w.estimateTransferTime(rate), lateMargin)
}

// estimateRelayRate returns the rate of the hop from target's relay, which is unlimited if a forwarder
// would need no such hop.
func (w *write) estimateRelayRate(target wire.Contact) int64 {
	if target.Via == nil || w.usesForwarding() && target.Version >= 2 && target.Via.Version >= 2 {
		return math.MaxInt64
	}
	return w.estimateSpareRate(*target.Via)
}

// planCopies applies the planner to the holders so far.
func (w *write) planCopies(nodes fartherNodes) placement.Plan {
	input := placement.Input{
		Key: w.job.Key, Size: w.job.Size, Goal: w.getStageGoal(), Group: w.group, Holders: w.listHolders(),
		Reachable: w.neighborhood.Closest, Farther: nodes.farther, Attached: w.rankAttached(), Full: make(map[identity.NodeID]bool),
	}
	input.Distant = slices.DeleteFunc(slices.Concat(nodes.distant, w.neighborhood.Offered), func(contact wire.Contact) bool {
		return contact.ID == w.uploader.endpoint.Self.ID || contact.Via != nil && contact.Via.ID == w.uploader.endpoint.Self.ID
	})
	input.Scale = w.uploader.finder.Map.GetScale()
	maps.Copy(input.Full, w.neighborhood.Full)
	for _, contact := range slices.Concat(input.Attached, input.Distant) {
		if w.estimateTransferTime(w.estimateRelayRate(contact)) > maxRelayTime {
			input.Full[contact.ID] = true
		}
	}
	plan := placement.PlanCopies(input)
	if w.job.PrefersFastNodes {
		isRelayed := func(target wire.Contact) bool { return target.Via != nil }
		relayed := slices.DeleteFunc(slices.Clone(plan.Targets), func(target wire.Contact) bool { return !isRelayed(target) })
		plan.Targets = append(slices.DeleteFunc(plan.Targets, isRelayed), relayed...)
	}
	return plan
}

// chooseTargets plans with the candidates beyond the lookup too, of which only those chosen are contacted.
func (w *write) chooseTargets(ctx context.Context) placement.Plan {
	nodes := w.uploader.listFartherNodes(ctx, &w.job, w.neighborhood.Closest)
	plan := w.planInGroup(nodes)
	for range maxQueryRounds {
		targets := plan.Targets[:min(len(plan.Targets), plan.CopyCount)]
		if !slices.ContainsFunc(targets, w.needsQuery) {
			break
		}
		hasUnusable := w.queryFartherTargets(ctx, targets)
		plan = w.planCopies(nodes)
		if !hasUnusable {
			break
		}
	}
	return plan
}

// planInGroup keeps a new chunk apart from the preceding ones. A repair has no group, so that two holders
// that repair the same chunk choose the same target.
func (w *write) planInGroup(nodes fartherNodes) placement.Plan {
	if w.job.IsRepair || len(w.receipts) > 0 || w.job.Size < placement.MinLargeChunkSize {
		return w.planCopies(nodes)
	}
	u := w.uploader
	u.groupMutex.Lock()
	defer u.groupMutex.Unlock()
	w.group = u.group
	plan := w.planCopies(nodes)
	u.group = u.group.WithChunk(plan.Targets)
	return plan
}

// promoteTarget moves the first target from index on that has room and is preferred to index.
func (r *round) promoteTarget(targets []wire.Contact, index int, isPreferred func(wire.Contact) bool) {
	spare := targets[min(index, len(targets)):]
	if offset := slices.IndexFunc(spare, func(contact wire.Contact) bool { return isPreferred(contact) && !r.plan.IsFull(contact) }); offset > 0 {
		promoted := spare[offset]
		copy(spare[1:], spare[:offset])
		spare[0] = promoted
	}
}

// findFastestForwarder returns the index and rate of the fastest future forwarder, or zeros.
func (w *write) findFastestForwarder(targets []wire.Contact) (bestIndex int, bestRate int64) {
	for index, target := range targets {
		if rate := w.estimateSpareRate(target); rate > bestRate && w.canForward(target) {
			bestIndex, bestRate = index, rate
		}
	}
	return bestIndex, bestRate
}

// promoteFastForwarder adds a much faster forwarder to the first count targets, at least 2, if they
// have no fast one. It displaces the last reachable one, because readers ask the earlier ones first.
func (r *round) promoteFastForwarder(targets []wire.Contact, count int) {
	if len(targets) <= count {
		return
	}
	_, currentRate := r.findFastestForwarder(targets[:count])
	if r.countConcurrentCopies(currentRate) >= count-1 {
		return
	}
	if targets[count-1].Via != nil {
		targets[count-2], targets[count-1] = targets[count-1], targets[count-2]
	}
	r.promoteTarget(targets, count-1, func(contact wire.Contact) bool {
		rate := r.estimateSpareRate(contact)
		return r.canForward(contact) && rate >= 2*currentRate && r.countConcurrentCopies(rate) >= count/2
	})
}

// rankAttached gives each NAT node its fastest relay. Of the closest, those that have a fast one
// come first, in the order of placement.
func (w *write) rankAttached() []wire.Contact {
	attached := slices.Clone(w.neighborhood.Attached)
	for index := range attached {
		for _, relay := range w.neighborhood.Relays[attached[index].ID] {
			route := attached[index]
			route.Via = &relay
			if w.compareRoutes(route, attached[index]) > 0 {
				attached[index] = route
			}
		}
	}
	choiceCount := min(len(attached), placement.AttachedChoiceCount)
	ranked := placement.RankAttached(w.job.Key, w.job.Size, attached[:choiceCount], w.group)
	slices.SortStableFunc(ranked, func(a, b wire.Contact) int {
		return cmp.Compare(w.estimateCopyTime(w.estimateRelayRate(a)), w.estimateCopyTime(w.estimateRelayRate(b)))
	})
	return append(ranked, attached[choiceCount:]...)
}

// compareRoutes breaks ties by the relay's own rate, which applies if no direct session results.
func (w *write) compareRoutes(a, b wire.Contact) int {
	return cmp.Or(cmp.Compare(w.estimateRelayRate(a), w.estimateRelayRate(b)), cmp.Compare(w.estimateSpareRate(*a.Via), w.estimateSpareRate(*b.Via)))
}
