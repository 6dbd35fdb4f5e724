package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A node offers replicas to others from fullRatio of the space that uploads may use, until it is down to relievedRatio.
	fullRatio, relievedRatio = 0.95, 0.8
	// joinPollInterval is how often a full node looks for new neighbors.
	joinPollInterval = 30 * time.Second
	// A node remembers maxKnownNeighbors neighbors, so that one that returns is not taken for a joiner.
	maxKnownNeighbors = 256
	// minTargetRoom keeps a move from leaving its target full.
	minTargetRoom = 2 * chunk.MaxSize
	// maxMoveFailures end a pass, and so do maxUnmovedCount chunks in a row that stay, which take about 0.3 s of CPU time.
	maxMoveFailures, maxUnmovedCount = 8, 8192
	// A node with room moves only the large chunks that have fewer than minPrimaryCount primary holders.
	// That is below placement.PrimaryCount, so that one node's change of class moves nothing.
	minPrimaryCount = 2
)

// replicaMover makes the optional handoffs of rebalancing and tiering.
type replicaMover struct {
	config      Config
	endpoint    *rpc.Endpoint
	finder      *lookup.Finder
	store       *store.Store
	random      *lockedRandom
	assessor    *assessor
	budget      *budget
	drain       *drainer
	queryHolder func(ctx context.Context, route wire.Contact, query *wire.Repair) (*wire.Holding, error)
}

// runRebalancer makes a pass over the chunks hourly, and when a neighbor of a full node joins.
func (m *replicaMover) runRebalancer(ctx context.Context) {
	dueAt := time.Now().Add(m.config.getSlowInterval())
	knownNeighbors, _ := lru.New[identity.NodeID, struct{}](maxKnownNeighbors) // Only a size below 1 is an error.
	var cursor store.Location
	for m.random.sleepWithJitter(ctx, joinPollInterval) {
		if !m.mayMoveReplicas() {
			continue
		}
		usage := m.store.GetUsage()
		pass := &rebalancePass{replicaMover: m, cursor: &cursor, self: getOwnContact(m.endpoint.Self), freeBytes: make(map[identity.NodeID]int64), full: make(map[identity.NodeID]bool)}
		pass.uploadLimit = m.store.GetUploadLimit()
		pass.isHalfFull = 2*usage.UsedBytes > pass.uploadLimit
		pass.isFull = float64(usage.UsedBytes+chunk.MaxSize) > fullRatio*float64(pass.uploadLimit) || errors.Is(m.store.GetWriteError(), store.ErrDiskFull)
		if pass.isFull {
			pass.targetBytes = int64(relievedRatio * float64(min(usage.UsedBytes+chunk.MaxSize, usage.Quota)))
			for _, neighbor := range m.listNeighbors(ctx) {
				if !knownNeighbors.Contains(neighbor.ID) {
					dueAt = time.Time{}
				}
				knownNeighbors.Add(neighbor.ID, struct{}{})
			}
		}
		switch {
		case time.Now().Before(dueAt):
		case !pass.moveReplicas(ctx) && pass.isFull:
			// Its co-holders will be known after a scan.
			dueAt = time.Now().Add(m.config.GetScanInterval())
		default:
			dueAt = time.Now().Add(m.config.getSlowInterval())
		}
	}
}

// mayMoveReplicas is false during a drain, and while the node leaves the rest of its traffic budget to readers.
func (m *replicaMover) mayMoveReplicas() bool {
	return m.store.GetUsage().Quota >= m.drain.configuredQuota && !m.store.IsPaused()
}

// listNeighbors returns the closest nodes, and the NAT nodes that one of them relays for. No routing table
// has those.
func (m *replicaMover) listNeighbors(ctx context.Context) []wire.Contact {
	self := m.endpoint.Self.ID
	neighbors := m.endpoint.Table.FindClosest(routing.Query{Target: self, Count: 2 * routing.NeighborhoodSize, IncludeUnresponsive: true})
	if len(neighbors) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	var peers wire.Peers
	relay := neighbors[m.random.drawIndex(min(len(neighbors), nat.RelayCount))]
	_ = m.endpoint.Call(ctx, relay, &wire.FindNode{Target: self}, &peers) // The next poll asks another.
	return append(neighbors, slices.DeleteFunc(peers.Contacts, func(contact wire.Contact) bool { return !contact.Attached })...)
}

func containsNode(contacts []wire.Contact, id identity.NodeID) bool {
	return slices.ContainsFunc(contacts, func(contact wire.Contact) bool { return contact.ID == id })
}

// rebalancePass moves replicas only from a node that today's placement would not choose to one that
// it would. Readers therefore guess better after each move, and no replica moves back.
type rebalancePass struct {
	*replicaMover
	// cursor is where a pass that has reached maxUnmovedCount has stopped.
	cursor             *store.Location
	self               wire.Contact
	isFull, isHalfFull bool
	targetBytes        int64
	uploadLimit        int64
	// attached has the neighbors behind NAT, and this node if it is one.
	attached []wire.Contact
	// freeBytes has the room of each node that was asked, and full those with too little.
	freeBytes map[identity.NodeID]int64
	full      map[identity.NodeID]bool
}

// moveReplicas hands chunks off until the store uses targetBytes. It returns false if it has skipped
// a chunk whose co-holders have not been learned or probed.
func (p *rebalancePass) moveReplicas(ctx context.Context) (isComplete bool) {
	if p.isFull {
		neighborhood, _ := p.finder.FindClosest(ctx, p.self.ID, routing.NeighborhoodSize) // Without one, nothing moves behind NAT.
		p.attached = neighborhood.Attached
	}
	if p.self.Via != nil {
		p.attached = append(p.attached, p.self)
	}
	isComplete = true
	start, failureCount, unmovedCount := *p.cursor, 0, 0
	*p.cursor = store.Location{}
	for location := range p.store.IterateLocations(start) {
		key := location.Key
		unmovedCount++
		if unmovedCount > maxUnmovedCount {
			*p.cursor = location
			break
		}
		isInterrupted := p.store.IsPaused() || ctx.Err() != nil
		if isInterrupted || failureCount == maxMoveFailures || p.store.GetUsage().UsedBytes <= p.targetBytes {
			break
		}
		coholders, isKnown := p.assessor.listPresentCoholders(key)
		isComplete = isComplete && isKnown
		size, _ := p.store.GetSize(key)
		job := p.assessor.newMoveJob(key, size, coholders, placement.LowDemand) // A fast node would evict the replica again.
		if p.store.GetUsage().UsedBytes > p.uploadLimit {
			job.Goal.Count = placement.ReplicaCount // Optional replicas give way until the repair reserve is free again.
		}
		if !isKnown || !p.shouldMove(ctx, job, coholders) {
			continue
		}
		if err := p.moveReplica(ctx, job); err == nil {
			unmovedCount = 0
		} else if !upload.IsDenylistRefusal(err) {
			failureCount++
		}
	}
	return isComplete
}

// newMoveJob returns a handoff that is optional, and so must not make a copy on a co-holder's host.
func (r *assessor) newMoveJob(key chunk.Key, size int, coholders []wire.Contact, demand placement.Demand) upload.Job {
	goal := r.getHandoffGoal(key)
	goal.Demand = demand
	goal.RequiresNewHost = !placement.SharesHost(getOwnContact(r.endpoint.Self), coholders)
	return upload.Job{Key: key, Size: size, Goal: goal, YieldsReserve: true}
}

// shouldMove sends a request only to learn the room of a target, once in a pass.
func (p *rebalancePass) shouldMove(ctx context.Context, job upload.Job, coholders []wire.Contact) bool {
	if len(coholders) < placement.ReplicaCount-1 || !p.isFull && job.Size < placement.MinLargeChunkSize {
		return false
	}
	if p.isHalfFull && p.isLastOfTooMany(job, coholders) {
		return true
	}
	input := p.buildInput(job, coholders)
	input.IgnoresSpace = true
	ideal := placement.PlanCopies(input)
	input.IgnoresSpace = false
	preferred := ideal.Targets[:min(len(ideal.Targets), job.Goal.Count)]
	if !p.isFull {
		if !p.isSlowestOfSlowHolders(ideal, coholders) {
			return false
		}
		preferred = slices.DeleteFunc(ideal.Targets, func(target wire.Contact) bool { return !ideal.IsPrimary(target) })
	}
	if containsNode(preferred, p.self.ID) || placement.IsConcentrated(coholders, input.Reachable) {
		return false
	}
	input.Full = p.full
	input.Holders = p.assessor.listHoldersWithoutSelf(coholders)
	for {
		plan := placement.PlanCopies(input)
		if plan.CopyCount == 0 {
			return true
		}
		if len(plan.Targets) == 0 || p.full[plan.Targets[0].ID] || !containsNode(preferred, plan.Targets[0].ID) {
			return false
		}
		// Where all nodes are nearly full, a move would relieve nobody.
		if p.isFull && job.Size >= placement.MinLargeChunkSize && plan.Targets[0].Space.GetFreeRatio() < 1-relievedRatio {
			return false
		}
		if p.reserveRoom(ctx, plan.Targets[0], job.Size) {
			return true
		}
	}
}

// isLastOfTooMany reports whether a large chunk has too many surplus replicas, and this node is the one to drop its own.
func (p *rebalancePass) isLastOfTooMany(job upload.Job, coholders []wire.Contact) bool {
	if job.Size < placement.MinLargeChunkSize || len(coholders) < p.assessor.getReplicaCount(job.Key)+placement.MaxSurplusCount {
		return false
	}
	var holders []wire.Contact
	for _, holder := range p.assessor.listHoldersWithoutSelf(coholders) {
		holders = append(holders, holder.Contact)
	}
	ranked := placement.RankForSize(job.Key, job.Size, holders)
	return ranked[len(ranked)-1].ID == p.self.ID && !placement.SharesDomains(coholders)
}

// isSlowestOfSlowHolders reports whether a chunk lacks primary holders, and this node is the one to make room.
func (p *rebalancePass) isSlowestOfSlowHolders(plan placement.Plan, coholders []wire.Contact) bool {
	primaryCount := 0
	for _, coholder := range coholders {
		if coholder.Via != nil {
			continue
		}
		// The route of a probe may lack the node's rate and weight.
		known, isKnown := p.endpoint.Table.Find(coholder.ID)
		if plan.IsPrimary(known.Contact) || !isKnown {
			primaryCount++
		} else if cmp.Or(cmp.Compare(known.UplinkRate, p.self.UplinkRate), slices.Compare(known.ID[:], p.self.ID[:])) < 0 {
			return false
		}
	}
	return primaryCount < minPrimaryCount && p.self.Via == nil && !plan.IsPrimary(p.self)
}

// buildInput returns what a writer of the chunk would give the planner today.
func (p *rebalancePass) buildInput(job upload.Job, coholders []wire.Contact) placement.Input {
	target := identity.NodeID(job.Key)
	compareDistances := func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) }
	input := placement.Input{Key: job.Key, Size: job.Size, Goal: job.Goal}
	input.Reachable = p.endpoint.Table.FindClosest(routing.Query{Target: target, Count: placement.SearchWidth})
	input.Distant = p.finder.Map.ListDistant(job.Key, input.Reachable)
	input.Scale = p.finder.Map.GetScale()
	if p.self.Via == nil {
		index, _ := slices.BinarySearchFunc(input.Reachable, p.self, compareDistances)
		input.Reachable = slices.Insert(input.Reachable, index, p.self)
	}
	// Only the holder behind NAT, if the chunk has one, may move a replica to another such node.
	input.Attached = slices.DeleteFunc(slices.Clone(coholders), func(coholder wire.Contact) bool { return coholder.Via == nil })
	if p.self.Via != nil || len(input.Attached) == 0 {
		slices.SortFunc(p.attached, compareDistances)
		input.Attached = placement.RankAttached(job.Key, job.Size, p.attached[:min(len(p.attached), placement.AttachedChoiceCount)], placement.Group{})
	}
	return input
}

// reserveRoom counts size bytes against target, or marks it as full.
func (p *rebalancePass) reserveRoom(ctx context.Context, target wire.Contact, size int) bool {
	if _, isAsked := p.freeBytes[target.ID]; !isAsked {
		ctx, cancel := context.WithTimeout(ctx, listTimeout)
		defer cancel()
		if holding, _ := p.queryHolder(ctx, target, &wire.Repair{Query: new(chunk.Key)}); holding != nil {
			p.freeBytes[target.ID] = int64(holding.GetFreeBytes(wire.PriorityOptional))
		}
	}
	p.freeBytes[target.ID] -= int64(size)
	p.full[target.ID] = p.freeBytes[target.ID] < minTargetRoom
	return !p.full[target.ID]
}

func (m *replicaMover) moveReplica(ctx context.Context, job upload.Job) error {
	if !m.endpoint.Throttle.Wait(ctx, 0) {
		return context.Cause(ctx)
	}
	if err := m.budget.acquireBytes(ctx, proofSurveyBytes+int64(job.Size)); err != nil {
		return err
	}
	return m.drain.handOffBetweenDrains(ctx, job)
}
