package repair

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// eagerKeeperCount is how many of a key's record keepers report a shortage without delay.
	eagerKeeperCount = 2
	// staggerScans exceeds the difference between two nodes' timers of the same absence.
	staggerScans = 3
	// urgentRetryScans bounds a holder's backoff while a chunk's repair is urgent.
	urgentRetryScans = 4
	// ticksPerScan is the resolution of the absence timers, which has to tell a brief outage from a mass loss.
	ticksPerScan = 4
	// maxReportedKeys bounds the REPAIR requests of one scan to 256 KiB.
	maxReportedKeys = 8192
)

// monitor finds the chunks that lack replicas, both among this node's provider records and among its
// own chunks. One goroutine owns it.
type monitor struct {
	config   Config
	endpoint *rpc.Endpoint
	table    *provider.Table
	random   *lockedRandom
	assessor *assessor
	intake   taskIntake
	reports  reportSender
	// trackHolders precedes each scan.
	trackHolders func() (untracked []identity.PublicKey)

	recorded, stored scanner
	severities       severityTracker
	assessment       assessment
	// unprobed has the positions of changed chunks that could not be assessed fully, since a holder was new.
	unprobed []uint64
}

func newMonitor(s *Service) *monitor {
	schedule := reportSchedule{maxInterval: int(max(s.config.AbsenceTimeout/4/s.config.GetScanInterval(), staggerScans))}
	records := tableKeys{s.Table}
	return &monitor{
		config: s.config, endpoint: s.Endpoint, table: s.Table, random: s.random,
		assessor: s.assessor, intake: s.intake, reports: s.reports, trackHolders: s.prober.trackHolders,
		recorded: scanner{iterateKeys: records.iterateKeys, iterateHeldBy: records.iterateHeldBy, sweepLength: s.config.SweepLength, schedule: schedule},
		stored:   scanner{iterateKeys: newStoreIterator(s.Store), iterateHeldBy: s.coholders.iterateHeldBy, sweepLength: s.config.SweepLength, schedule: schedule},
	}
}

// tableKeys adapts a provider table to a scanner. The table reports its own faults.
type tableKeys struct{ table *provider.Table }

func (t tableKeys) iterateKeys(first uint64) iter.Seq[chunk.Key] {
	return func(yield func(chunk.Key) bool) {
		_ = t.table.Scan(keyspace.Set{{First: first, Last: keyspace.All.Last}}, func(entry *provider.IndexEntry) bool { return yield(entry.Key) })
	}
}

func (t tableKeys) iterateHeldBy(holders holderSet) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		isSelected := func(tag provider.HolderTag) bool { return holders[tag] }
		_ = t.table.GetIndex().ScanHeldBy(keyspace.Set{keyspace.All}, isSelected, func(entry *provider.IndexEntry) bool {
			return yield(keyspace.GetPosition(entry.Key))
		})
	}
}

func (m *monitor) runScans(ctx context.Context) {
	interval := m.config.GetScanInterval()
	maxElapsed := 2*interval/ticksPerScan + probeTimeout
	// After a gap, the states of holders are out of date until each has been probed again.
	var staleUntil time.Time
	for tickedAt, tickCount := time.Now(), 0; m.random.sleepWithJitter(ctx, interval/ticksPerScan); {
		// A longer time is a pause of this node, during which nothing was observed. Only the wall clock shows a suspension.
		elapsed := min(time.Since(tickedAt), maxElapsed)
		hasGap := time.Since(tickedAt.Round(0)) > m.config.UrgentDelay+maxElapsed
		tickedAt = time.Now()
		isConnected := isConnected(m.endpoint)
		if hasGap || !isConnected {
			m.assessor.massLosses.forgetObservations()
			staleUntil = tickedAt.Add(m.config.UrgentDelay / 2)
		}
		if !isConnected {
			continue
		}
		m.assessor.presence.advanceClock(elapsed)
		hasNewLosses := tickedAt.After(staleUntil) && m.assessor.massLosses.observeHolders(m.assessor.listHolderReports())
		if tickCount++; tickCount < ticksPerScan && !hasNewLosses {
			continue
		}
		tickCount = 0
		m.trackHolders()
		worsened := m.severities.findWorsened(m.listSeverities())
		m.scanStoredChunks(worsened)
		m.reports.sendReports(ctx, m.scanRecords(worsened))
	}
}

func (m *monitor) listSeverities() map[provider.HolderTag]int {
	severities := make(map[provider.HolderTag]int)
	for _, tag := range m.assessor.presence.listUnverified() {
		if _, state := m.assessor.findHolderState(tag); m.assessor.policy.getSeverity(state) > 0 {
			severities[tag] = m.assessor.policy.getSeverity(state)
		}
	}
	return severities
}

// scanStoredChunks is the holder's side. It needs no provider table, and since every holder queues a
// shortage in the end, those that finish their own share take over that of the slower ones.
func (m *monitor) scanStoredChunks(worsened holderSet) {
	livePeerCount := m.endpoint.Table.CountLive()
	// This spares a network of servers a search of the routing table for each chunk.
	hasHomeNodes := placement.HasHomeNodes(m.assessor.listKnownClosest(chunk.Key(m.endpoint.Self.ID)))
	changed, isComplete := m.assessor.coholders.takeChangedPositions()
	changed = append(changed, m.unprobed...)
	slices.Sort(changed)
	changed = slices.Compact(changed)
	m.unprobed = nil
	m.stored.scanKeys(scanChanges{holders: worsened, positions: changed, isIncomplete: !isComplete}, func(key chunk.Key) {
		if !m.assessor.assessStoredChunk(&m.assessment, key) {
			return
		}
		if position := keyspace.GetPosition(key); m.assessment.unprobedCount > 0 && len(m.unprobed) < maxChangedPositions {
			if _, isChanged := slices.BinarySearch(changed, position); isChanged {
				m.unprobed = append(m.unprobed, position)
			}
		}
		m.scheduleRepair(key, livePeerCount, hasHomeNodes)
	})
}

// scheduleRepair follows the assessment of a stored chunk.
func (m *monitor) scheduleRepair(key chunk.Key, livePeerCount int, hasHomeNodes bool) {
	a, schedule := &m.assessment, &m.stored.schedule
	requiredCount := m.assessor.policy.CountMissing(placement.ReplicaCount, a.states)
	missingCount := requiredCount
	if m.assessor.canAddOptionalReplicas(a, livePeerCount) {
		missingCount = m.assessor.policy.CountMissing(m.assessor.getReplicaCount(key), a.states)
	}
	targetCount := len(a.reachable) + missingCount
	if missingCount == 0 {
		if needsSpread := m.seemsConcentrated(key, a.reachable) || hasHomeNodes && m.assessor.lacksHomeNode(key, a); !needsSpread {
			return
		}
		targetCount = placement.ReplicaCount
	}
	getDelay := func() int { return m.computeHolderDelay(key, a, requiredCount == 0 && missingCount > 0) }
	if _, isDue := schedule.observeShortage(key, missingCount, getDelay); isDue {
		schedule.recordReport(key)
		if len(a.reachable) < placement.UrgentReplicaCount {
			schedule.limitDelay(key, urgentRetryScans)
		}
		m.intake.enqueueChunk(key, len(a.reachable), targetCount)
	}
}

// computeHolderDelay returns the scans for which this holder leaves a shortage to others.
func (m *monitor) computeHolderDelay(key chunk.Key, a *assessment, lacksOnlyOptional bool) int {
	if slices.ContainsFunc(a.states, func(state HolderState) bool { return state.IsLost }) {
		// Not every holder has seen the mass loss. Those that have take their chunks in random order.
		return 0
	}
	ranked := placement.RankForSize(key, chunk.MaxSize, a.reachable)
	rank := slices.IndexFunc(ranked, func(holder wire.Contact) bool { return holder.ID == m.endpoint.Self.ID })
	if lacksOnlyOptional {
		return staggerScans * rank // No record keeper reports these.
	}
	return staggerScans * (rank + 1)
}

func (m *monitor) seemsConcentrated(key chunk.Key, reachable []wire.Contact) bool {
	return len(reachable) >= placement.ReplicaCount && placement.SharesDomains(reachable) &&
		placement.IsConcentrated(reachable, m.assessor.listKnownClosest(key))
}

// shortage is what the chunks of one REPAIR request have in common.
type shortage struct {
	source                      provider.HolderTag
	reachableCount, targetCount int
}

type report struct {
	key chunk.Key
	shortage
	// contact is that of the source, and may have no route.
	contact wire.Contact
}

// newReport chooses the source by the placement order, which puts fast always-on holders first, and
// differs from key to key.
func newReport(key chunk.Key, reachable []wire.Contact, missingCount, attemptCount int) report {
	source := placement.RankForSize(key, chunk.MaxSize, reachable)[attemptCount%len(reachable)]
	return report{key, shortage{provider.GetHolderTag(source.Key), len(reachable), len(reachable) + missingCount}, source}
}

func compareUrgency(a, b report) int { return a.reachableCount - b.reachableCount }

// scanRecords is the record keeper's side. It notices withdrawals, and serves holders that do not
// watch each other. It returns the reports that are due, most urgent first.
func (m *monitor) scanRecords(worsened holderSet) (reports []report) {
	self, schedule := m.endpoint.Self.ID, &m.recorded.schedule
	neighbors := m.endpoint.Table.FindClosest(routing.Query{Target: self, Count: 4 * routing.NeighborhoodSize})
	m.recorded.scanKeys(scanChanges{holders: worsened}, func(key chunk.Key) {
		a := &m.assessment
		a.tags = m.table.GetIndex().AppendHolderTags(a.tags[:0], key)
		m.assessor.assessHolders(a, a.tags)
		missingCount := m.assessor.policy.CountMissing(placement.ReplicaCount, a.states)
		if missingCount == 0 || len(a.reachable) == 0 {
			return
		}
		attemptCount, isDue := schedule.observeShortage(key, missingCount, func() int { return computeKeeperDelay(key, self, neighbors) })
		if isDue {
			reports = append(reports, newReport(key, a.reachable, missingCount, attemptCount))
		}
		if len(reports) == 2*maxReportedKeys {
			reports = selectMostUrgent(reports)
		}
	})
	reports = selectMostUrgent(reports)
	for _, due := range reports {
		schedule.recordReport(due.key)
	}
	return reports
}

func selectMostUrgent(reports []report) []report {
	slices.SortStableFunc(reports, compareUrgency)
	return reports[:min(len(reports), maxReportedKeys)]
}

// computeKeeperDelay returns the scans for which a keeper leaves a shortage to closer ones.
func computeKeeperDelay(key chunk.Key, self identity.NodeID, neighbors []wire.Contact) int {
	rank := 0
	for _, neighbor := range neighbors {
		if routing.CompareDistance(identity.NodeID(key), neighbor.ID, self) < 0 {
			rank++
		}
	}
	if rank < eagerKeeperCount {
		return 0
	}
	return staggerScans + min(rank, routing.NeighborhoodSize)
}

// reportSender asks holders to repair chunks.
type reportSender struct {
	endpoint *rpc.Endpoint
	router   *lookup.Router
	// enqueueRequest takes the requests whose source is this node.
	enqueueRequest func(*wire.Repair)
}

func (r reportSender) sendReports(ctx context.Context, reports []report) {
	var firstReports []report
	keys := make(map[shortage][]chunk.Key)
	for _, due := range reports {
		if keys[due.shortage] == nil {
			firstReports = append(firstReports, due)
		}
		keys[due.shortage] = append(keys[due.shortage], due.key)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for _, first := range firstReports {
		for batch := range slices.Chunk(keys[first.shortage], wire.MaxRepairKeys) {
			request := &wire.Repair{Keys: batch, ReachableCount: uint8(first.reachableCount), TargetCount: uint8(first.targetCount)}
			if first.contact.ID == r.endpoint.Self.ID {
				r.enqueueRequest(request)
				continue
			}
			group.Go(func() error {
				r.router.TryRoutes(ctx, first.contact, false, func(route wire.Contact) bool {
					return r.endpoint.Call(ctx, route, request, &wire.Accept{}) == nil
				})
				return nil
			})
		}
	}
	_ = group.Wait() // The next report is the retry.
}
