package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/big"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	comparisonWorkerCount = 8
	// maxQueuedComparisons bounds each queue. The next probe of a co-holder that does not fit queues it again.
	maxQueuedComparisons = 512
	// maxPositionRate holds comparisons to 72 kB/s.
	maxPositionRate = 8000
	// A co-holder that sends no digest is asked for one chunk at a time, at about 200 bytes each way: at
	// maxQueryRate once it has denied a chunk, and otherwise at maxSweepRate.
	maxQueryRate, maxSweepRate = 100, 1
)

var errNoComparison = errors.New("the co-holder has changed its build during a comparison")

// storeVersion changes whenever a store may have lost a replica. Another disk needs a restart, so BootID covers it.
type storeVersion struct{ bootID, removalCount uint64 }

// observation is what one probe has shown of a co-holder.
type observation struct {
	version storeVersion
	// difference is this node's digest of the co-holder, minus the co-holder's digest of this node. A
	// chunk that both add leaves it unchanged.
	difference uint64
}

// pairState decides when to compare with one co-holder. It does no I/O.
type pairState struct {
	// settled is the last observation that a comparison or equal digests have explained, at settledAt.
	settled, latest observation
	settledAt       time.Time
	// freeBytes and sequence are the last values of a co-holder that sends no digest.
	freeBytes, sequence uint64
}

// observeDigest reports whether the pair has to compare. While the co-holder's version stays, a difference is
// no loss: it is an upload in progress, or a missed or false notice. It has to repeat, or to last for maxAge.
func (p *pairState) observeDigest(observed observation, now time.Time, maxAge time.Duration) bool {
	isRepeated := observed == p.latest
	p.latest = observed
	if observed.difference == 0 || observed == p.settled {
		p.settled = observed
		p.settledAt = now
		return false
	}
	return observed.version != p.settled.version || isRepeated || now.Sub(p.settledAt) >= maxAge
}

// observeWithoutDigest reports whether to sweep a co-holder that sends no digest. A loss raises its free
// bytes, unless uploads hide that, and a restart raises the sequence number of its node record.
func (p *pairState) observeWithoutDigest(freeBytes, sequence uint64, now time.Time, maxAge time.Duration) bool {
	if freeBytes > p.freeBytes || sequence != p.sequence {
		p.latest.version.removalCount++
	}
	p.freeBytes = freeBytes
	p.sequence = sequence
	return p.latest != p.settled || now.Sub(p.settledAt) >= maxAge
}

// comparerHost is what a comparer needs of its node.
type comparerHost interface {
	// callHolder sends request on any route to holder.
	callHolder(ctx context.Context, holder identity.PublicKey, request *wire.Repair) (*wire.Holding, error)
	// newProbe returns a request with this node's key and boot ID.
	newProbe() *wire.Repair
	findStoredKey(position uint64) (chunk.Key, bool)
	// recordLosses is called with the positions of the shared chunks that holder lacks.
	recordLosses(holder identity.PublicKey, positions []uint64)
}

// comparer finds the chunks that a co-holder has lost, wherever their keys lie. It is safe for concurrent use.
type comparer struct {
	host   comparerHost
	index  *coholderIndex
	config Config
	// sweeps has the co-holders without a digest that have shown no loss yet, and comparisons all others.
	comparisons, sweeps                         *comparisonQueue
	positionLimiter, queryLimiter, sweepLimiter *rate.Limiter

	mu    sync.Mutex
	pairs map[identity.PublicKey]*pairState
}

// comparison is a queued request to compare with holder.
type comparison struct {
	holder identity.PublicKey
	// hasDigest selects lists of positions over queries. hasLoss means that holder has denied a chunk.
	hasDigest, hasLoss bool
}

// comparisonQueue has at most one job for each co-holder. comparer.mu guards holders, which includes the running jobs.
type comparisonQueue struct {
	jobs    chan comparison
	holders map[identity.PublicKey]bool
}

func newComparisonQueue() *comparisonQueue {
	return &comparisonQueue{jobs: make(chan comparison, maxQueuedComparisons), holders: make(map[identity.PublicKey]bool)}
}

func (q *comparisonQueue) addJobLocked(job comparison) {
	if !q.holders[job.holder] && len(q.jobs) < cap(q.jobs) {
		q.holders[job.holder] = true
		q.jobs <- job
	}
}

func newComparer(host comparerHost, index *coholderIndex, config Config) *comparer {
	return &comparer{
		host: host, index: index, config: config, pairs: make(map[identity.PublicKey]*pairState),
		comparisons: newComparisonQueue(), sweeps: newComparisonQueue(),
		positionLimiter: rate.NewLimiter(maxPositionRate, wire.MaxSharedPositions),
		queryLimiter:    rate.NewLimiter(maxQueryRate, 1),
		sweepLimiter:    rate.NewLimiter(maxSweepRate, 1),
	}
}

// observeAnswer takes the answer of holder to a probe whose query named a shared chunk. sequence is that of
// its node record, or 0.
func (c *comparer) observeAnswer(holder identity.PublicKey, answer *wire.Holding, sequence uint64) {
	ownDigest := c.index.findNode(holder).digest
	c.mu.Lock()
	defer c.mu.Unlock()
	pair := c.pairs[holder]
	if pair == nil {
		pair = new(pairState)
		c.pairs[holder] = pair
	}
	switch {
	case answer.BootID != 0:
		observed := observation{storeVersion{answer.BootID, answer.RemovalCount}, ownDigest - answer.SharedDigest}
		if pair.observeDigest(observed, time.Now(), c.config.getSlowInterval()) {
			c.comparisons.addJobLocked(comparison{holder: holder, hasDigest: true})
		}
	case !answer.HasReplica:
		c.comparisons.addJobLocked(comparison{holder: holder, hasLoss: true})
	case pair.observeWithoutDigest(answer.FreeBytes, sequence, time.Now(), c.config.AbsenceTimeout):
		c.sweeps.addJobLocked(comparison{holder: holder})
	}
}

// runComparisons works on the queues until ctx ends. A sweep takes minutes, so it has its own worker.
// waitForTurn is rpc.Throttle.Wait.
func (c *comparer) runComparisons(ctx context.Context, waitForTurn func(context.Context, time.Duration) bool) {
	var workers sync.WaitGroup
	for _, queue := range append(slices.Repeat([]*comparisonQueue{c.comparisons}, comparisonWorkerCount), c.sweeps) {
		workers.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case job := <-queue.jobs:
					if waitForTurn(ctx, 0) {
						c.runComparison(ctx, queue, job)
					}
				}
			}
		})
	}
	workers.Wait()
}

// runComparison leaves the pair unsettled after a failure, so that its next probe is the retry.
func (c *comparer) runComparison(ctx context.Context, queue *comparisonQueue, job comparison) {
	c.mu.Lock()
	pair := cmp.Or(c.pairs[job.holder], new(pairState))
	explained := pair.latest
	c.mu.Unlock()
	var err error
	if job.hasDigest {
		var lostSum uint64
		lostSum, err = c.comparePositions(ctx, job.holder)
		explained.difference -= lostSum
	} else {
		err = c.queryEachChunk(ctx, job)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(queue.holders, job.holder)
	if err == nil {
		pair.settled = explained
		pair.settledAt = time.Now()
	} else if job.hasLoss {
		pair.settledAt = time.Time{}
	}
}

// comparePositions sends holder the positions that the two should share. It returns the sum of those that holder lacks.
func (c *comparer) comparePositions(ctx context.Context, holder identity.PublicKey) (lostSum uint64, err error) {
	request := c.host.newProbe()
	for position := range c.index.iterateShared(holder) {
		request.Shared = append(request.Shared, position)
		if len(request.Shared) < wire.MaxSharedPositions {
			continue
		}
		if err := c.comparePage(ctx, holder, request, &lostSum); err != nil {
			return 0, err
		}
		request.Shared = request.Shared[:0]
	}
	if len(request.Shared) > 0 {
		err = c.comparePage(ctx, holder, request, &lostSum)
	}
	return lostSum, err
}

func (c *comparer) comparePage(ctx context.Context, holder identity.PublicKey, request *wire.Repair, lostSum *uint64) error {
	if err := c.positionLimiter.WaitN(ctx, len(request.Shared)); err != nil {
		return err
	}
	answer, err := c.host.callHolder(ctx, holder, request)
	if err != nil {
		return err
	}
	if answer.BootID == 0 {
		return errNoComparison
	}
	missing := new(big.Int).SetBytes(answer.Missing)
	var lost []uint64
	for index, position := range request.Shared {
		if missing.Bit(index) == 1 {
			lost = append(lost, position)
			*lostSum += position
		}
	}
	if len(lost) > 0 {
		c.host.recordLosses(holder, lost)
	}
	return nil
}

// queryEachChunk is the comparison with a co-holder that sends no digest.
func (c *comparer) queryEachChunk(ctx context.Context, job comparison) error {
	// Such a holder withdraws its receipts of the chunks in a report that it lacks.
	report := &wire.Repair{ReachableCount: placement.ReplicaCount, TargetCount: placement.ReplicaCount}
	for position := range c.index.iterateShared(job.holder) {
		limiter := c.sweepLimiter
		if job.hasLoss || len(report.Keys) > 0 {
			limiter = c.queryLimiter
		}
		if err := limiter.Wait(ctx); err != nil {
			return err
		}
		key, isLost, err := c.queryChunk(ctx, job.holder, position)
		if err != nil {
			return err
		}
		if isLost {
			c.host.recordLosses(job.holder, []uint64{position})
		}
		if isLost && len(report.Keys) < wire.MaxRepairKeys {
			report.Keys = append(report.Keys, key)
		}
	}
	if len(report.Keys) > 0 {
		_, _ = c.host.callHolder(ctx, job.holder, report) // A stale receipt costs a reader only a request.
	}
	return nil
}

// queryChunk asks holder whether it has the chunk at position.
func (c *comparer) queryChunk(ctx context.Context, holder identity.PublicKey, position uint64) (key chunk.Key, isLost bool, err error) {
	key, isStored := c.host.findStoredKey(position)
	if !isStored {
		return key, false, nil
	}
	answer, err := c.host.callHolder(ctx, holder, &wire.Repair{Query: &key})
	return key, err == nil && !answer.HasReplica, err
}

// forgetFormerCoholders bounds the pairs by the index.
func (c *comparer) forgetFormerCoholders() {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.pairs, func(holder identity.PublicKey, _ *pairState) bool { return c.index.findNode(holder).sharedCount == 0 })
}
