package repair

import (
	"context"
	"slices"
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

const (
	// maxPendingLosses bounds the losses that wait for batchDelay. The next scan finds those that do not fit.
	maxPendingLosses = 32 << 10
	// maxLossReports is how many holders in turn are asked to replace a lost replica, a third of a scan interval apart.
	maxLossReports = 4
)

// loss is a chunk that has lost a replica.
type loss struct {
	key chunk.Key
	// isWithdrawal means that the provider table has shown it, and not a co-holder.
	isWithdrawal bool
	attemptCount uint8
}

// shortageReporter starts the repair of lost replicas. Unlike an absence, a loss is final, so it need not wait
// for a scan. All who notice one ask the same holder, which therefore copies the chunk once.
type shortageReporter struct {
	endpoint     *rpc.Endpoint
	store        *store.Store
	table        *provider.Table
	assessor     *assessor
	intake       taskIntake
	reports      reportSender
	scanInterval time.Duration
	losses       *batchQueue[loss]
}

func newShortageReporter(s *Service) *shortageReporter {
	return &shortageReporter{
		endpoint: s.Endpoint, store: s.Store, table: s.Table, assessor: s.assessor, intake: s.intake, reports: s.reports,
		scanInterval: s.config.GetScanInterval(), losses: newBatchQueue[loss](maxPendingLosses),
	}
}

// ReportWithdrawal says that the provider table has lost a holder of key. It does not block.
func (s *Service) ReportWithdrawal(key chunk.Key) {
	s.shortages.losses.addItems(loss{key: key, isWithdrawal: true})
}

func (r *shortageReporter) reportLoss(key chunk.Key) { r.losses.addItems(loss{key: key}) }

// runReports waits batchDelay, so that one report covers the withdrawals of one audit, and the receipts that replace them.
func (r *shortageReporter) runReports(ctx context.Context) {
	r.losses.consumeBatches(ctx, r.endpoint.Throttle, batchDelay, r.sendBatch)
}

func (r *shortageReporter) sendBatch(ctx context.Context, losses []loss) {
	self := r.endpoint.Self
	neighbors := r.endpoint.Table.FindClosest(routing.Query{Target: self.ID, Count: 4 * routing.NeighborhoodSize})
	livePeerCount := r.endpoint.Table.CountLive()
	var reports []report
	var retries []loss
	for _, lost := range losses {
		var holders []identity.PublicKey
		switch {
		case lost.isWithdrawal && computeKeeperDelay(lost.key, self.ID, neighbors) == 0:
			holders = r.table.Find(lost.key).Holders
		case !lost.isWithdrawal && hasReplica(r.store, lost.key):
			holders, _ = r.assessor.coholders.appendCoholders([]identity.PublicKey{self.KeyPair.Public()}, lost.key)
		}
		if candidates, missingCount := r.assessHolders(holders); missingCount > 0 && len(candidates) > 0 {
			reports = append(reports, newReport(lost.key, candidates, missingCount, int(lost.attemptCount)))
		} else if lost.isWithdrawal || !r.replaceOptionalReplicas(lost, livePeerCount) {
			continue
		}
		lost.attemptCount++
		if !lost.isWithdrawal && lost.attemptCount < maxLossReports {
			retries = append(retries, lost)
		}
	}
	slices.SortFunc(reports, compareUrgency)
	r.reports.sendReports(ctx, reports)
	time.AfterFunc(r.scanInterval/3, func() { r.losses.addItems(retries...) })
}

// replaceOptionalReplicas reports whether a stored chunk lacks replicas beyond the fifth. A report cannot ask for
// those, so the holder that it would go to queues the chunk itself.
func (r *shortageReporter) replaceOptionalReplicas(lost loss, livePeerCount int) (isShort bool) {
	var current assessment
	if !r.assessor.assessStoredChunk(&current, lost.key) || len(current.reachable) == 0 || !r.assessor.canAddOptionalReplicas(&current, livePeerCount) {
		return false
	}
	missingCount := r.assessor.policy.CountMissing(r.assessor.getReplicaCount(lost.key), current.states)
	if missingCount == 0 {
		return false
	}
	if due := newReport(lost.key, current.reachable, missingCount, int(lost.attemptCount)); due.contact.ID == r.endpoint.Self.ID {
		r.intake.enqueueChunk(lost.key, due.reachableCount, due.targetCount)
	}
	return true
}

// assessHolders is assessor.assessHolders that presumes a holder to be present until its first probe.
func (r *shortageReporter) assessHolders(keys []identity.PublicKey) (candidates []wire.Contact, missingCount int) {
	var states []HolderState
	for _, key := range keys {
		holder, state := r.assessor.findHolderState(provider.GetHolderTag(key))
		if holder.State == placement.Unknown {
			holder.Contact = newContact(key)
			state.Absence = 0
			if known, isKnown := r.endpoint.Table.Find(key.ID()); isKnown {
				holder.Contact = known.Contact
			}
		}
		if holder.State != placement.Absent {
			candidates = append(candidates, holder.Contact)
		}
		states = append(states, state)
	}
	return candidates, r.assessor.policy.CountMissing(placement.ReplicaCount, states)
}
