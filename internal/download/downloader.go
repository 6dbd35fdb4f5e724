package download

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// tickInterval is the resolution of hedges and timeouts. An idle downloader does not tick.
const tickInterval = 20 * time.Millisecond

// Controls replace a mechanism, for comparisons. The zero value is the product.
type Controls struct {
	// DisableHints makes every fetch do its own lookup, so that a testbed's client acts as many
	// distinct readers. It multiplies the requests for a hot key (journal/hot-keys.md).
	DisableHints bool
}

// Config holds the parameters of NewDownloader.
type Config struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder
	Random   *rand.Rand
	Controls Controls
	// OnChunk receives each whole chunk before its caller does. It must not block or keep data.
	OnChunk func(key chunk.Key, data []byte, isHot bool)
	// ConfirmAbsence reports whether key, of which a settled lookup has found no receipt, was never
	// saved. It may block until ctx ends. After false, the fetch looks up and asks again until its timeout.
	ConfirmAbsence func(ctx context.Context, key chunk.Key) bool
	// ListRecordedReplicas, if set, returns the holders in the node's own provider table. It must not block.
	ListRecordedReplicas func(key chunk.Key) wire.Contacts
}

// Downloader runs all of a node's fetches, because they share one downlink. It is the driver of an
// engine: it has the lock, the timer and the I/O, and makes no decisions.
type Downloader struct {
	config Config
	// ctx ends at Close, which then waits for workers.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	mu      eventQueue
	engine  *engine
	callers map[*fetch]caller
	calls   map[*exchange]*transport.Exchange
	timer   *time.Timer
	// timeoutCounts has every cause.
	timeoutCounts map[TimeoutCause]int64
}

// caller is whoever waits for a fetch.
type caller struct {
	// ctx ends with the fetch, and parentCtx is the caller's own.
	ctx, parentCtx context.Context
	release        func()
	result         chan<- Result
}

// NewDownloader returns an idle downloader.
func NewDownloader(config Config) *Downloader {
	endpoint := config.Endpoint
	d := &Downloader{
		config:        config,
		engine:        newEngine(endpoint.Self.ID, tableDirectory{config.Finder, endpoint.Table, endpoint.Version}, config),
		callers:       make(map[*fetch]caller),
		calls:         make(map[*exchange]*transport.Exchange),
		timeoutCounts: newTimeoutCounts(),
	}
	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	return d
}

// StartFetch begins a fetch, and returns the channel that receives its one Result.
func (d *Downloader) StartFetch(ctx context.Context, request Request) <-chan Result {
	result := make(chan Result, 1)
	d.postEvent(func(now time.Time) {
		if err := cmp.Or(context.Cause(d.ctx), request.Validate(), context.Cause(ctx)); err != nil {
			result <- Result{Err: err, Trace: Trace{Start: now}}
			return
		}
		if d.engine.isIdle() {
			d.engine.resume(now, d.measureHost())
		}
		if d.timer == nil {
			d.timer = time.AfterFunc(tickInterval, func() { d.handleEvent(d.tick) })
		}
		f := d.engine.addFetch(now, request)
		fetchContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(ctx, func() {
			d.handleFetchEvent(f, func(now time.Time) { f.finish(now, nil, context.Cause(ctx)) })
		})
		if request.Salvaged != nil {
			go d.waitForSalvagedBlocks(fetchContext, f, request.Salvaged)
		}
		d.callers[f] = caller{ctx: fetchContext, parentCtx: ctx, result: result, release: func() {
			stop()
			cancel()
		}}
	})
	return result
}

// IsIdle reports whether no fetch is in progress.
func (d *Downloader) IsIdle() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.engine.isIdle()
}

// ListClosest returns the nodes closest to key that a recent fetch looked up, or nil.
func (d *Downloader) ListClosest(key chunk.Key) []wire.Contact {
	d.mu.Lock()
	defer d.mu.Unlock()
	if saved, _ := d.engine.hints.Peek(key); time.Since(saved.foundAt) < closestTTL {
		return slices.Clone(saved.closest)
	}
	return nil
}

// ListHolders returns the nodes that have recently served key directly, nearest first.
func (d *Downloader) ListHolders(key chunk.Key) []wire.Contact {
	d.mu.Lock()
	defer d.mu.Unlock()
	saved, _ := d.engine.hints.Peek(key)
	if time.Since(saved.savedAt) >= hintTTL {
		return nil
	}
	holders := slices.DeleteFunc(slices.Clone(saved.serving), func(holder wire.Contact) bool { return holder.Via != nil })
	slices.SortFunc(holders, func(a, b wire.Contact) int {
		return cmp.Compare(d.engine.ensurePath(a).roundTrip, d.engine.ensurePath(b).roundTrip)
	})
	return holders
}

// IsHot reports whether the latest fetch of key met a crowd.
func (d *Downloader) IsHot(key chunk.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	saved, _ := d.engine.hints.Peek(key)
	return saved.isHot
}

// SuggestHolders makes the next fetch of key ask holders before any lookup.
func (d *Downloader) SuggestHolders(key chunk.Key, holders []wire.Contact) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.engine.holderHints.addHints([]wire.HolderHint{{KeyPrefix: wire.GetKeyPrefix(key), Holders: holders}})
}

// ForgetPaths discards what the downloader has measured of other nodes, for the testbed.
func (d *Downloader) ForgetPaths() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.engine.paths.Purge()
}

// Close fails all fetches with transport.ErrClosed.
func (d *Downloader) Close() {
	d.handleEvent(func(now time.Time) {
		d.cancel(transport.ErrClosed)
		clear(d.engine.leaders) // No follower takes over.
		for _, f := range d.engine.listFetches() {
			f.finish(now, nil, transport.ErrClosed)
		}
	})
	d.workers.Wait()
}

// handleEvent passes one event to the engine under the lock, and performs the resulting actions.
func (d *Downloader) handleEvent(apply func(now time.Time)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.applyEventLocked(apply)
}

// postEvent is handleEvent for a caller that need not wait for the lock. Events keep their order.
func (d *Downloader) postEvent(apply func(now time.Time)) {
	d.mu.post(func() { d.applyEventLocked(apply) })
}

func (d *Downloader) applyEventLocked(apply func(now time.Time)) {
	now := time.Now()
	apply(now)
	actions := d.engine.step(now)
	for _, a := range actions {
		a.perform(d)
	}
	clear(actions)
	if d.timer != nil && d.engine.isIdle() {
		d.timer.Stop()
		d.timer = nil
	}
}

// handleFetchEvent is handleEvent for an event that is void once f has ended.
func (d *Downloader) handleFetchEvent(f *fetch, apply func(now time.Time)) {
	d.handleEvent(func(now time.Time) {
		if f.phase != phaseDone {
			apply(now)
			f.advance(now)
		}
	})
}

func (d *Downloader) tick(now time.Time) {
	if d.timer != nil {
		d.engine.tick(now, d.measureHost())
		d.timer.Reset(tickInterval + d.engine.host.timeoutMargin/4)
	}
}

func (d *Downloader) measureHost() hostState {
	endpoint := d.config.Endpoint
	d.engine.dials.DialBudget = endpoint.Transport.GetDialBudget()
	margin := endpoint.GetTimeoutMargin()
	return hostState{
		roundTrip:     endpoint.Table.EstimateRoundTrip(endpoint.Self.ID), // It has no entry, so this is the typical RTT.
		timeoutMargin: margin,
		dialDelay:     endpoint.Transport.GetLoad().DialDelay + margin,
		arrivals:      d.countArrivals(),
		rateLimit:     endpoint.Transport.DownloadCap.GetRate(),
		capDebt:       endpoint.Transport.DownloadCap.GetDebt(),
	}
}

// countArrivals also updates rampUp.pairRate.
func (d *Downloader) countArrivals() arrivals {
	stats := d.config.Endpoint.Transport.GetStats()
	d.engine.downlink.rampUp.pairRate = transport.PayloadRatio * stats.PeakPairRate
	return arrivals{byteCount: stats.ReceivedBytes, packetCount: stats.ReceivedPackets, missedCount: stats.MissedPackets, lastAt: stats.ReceivedAt}
}
