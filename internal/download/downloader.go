package download

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// tickInterval is the resolution of hedges and timeouts. An idle downloader does not tick.
	tickInterval = 25 * time.Millisecond
	// Beyond maxPeers, the estimates of peers unused for peerLifetime are dropped.
	maxPeers     = 512
	peerLifetime = 10 * time.Second
)

// Controls replace a mechanism, for comparisons. The zero value is the product.
// journal/download-scheduler.md has what each alternative measured.
type Controls struct {
	// Parallelism is the number of first requests for a chunk. The default is 3.
	Parallelism int
	// HedgeFactor scales the delay before a lookup request is hedged, which is 1.5 RTT.
	HedgeFactor float64
	// DisableStriping fetches each chunk from one holder at a time.
	DisableStriping bool
	// DisableHints makes every fetch do its own lookup.
	DisableHints bool
}

func (c Controls) getParallelism() int { return cmp.Or(c.Parallelism, lookup.Parallelism) }

func (c Controls) getHedgeDelay(roundTrip time.Duration) time.Duration {
	return time.Duration(float64(lookup.GetHedgeDelay(roundTrip)) * cmp.Or(c.HedgeFactor, 1))
}

// Config holds the parameters of NewDownloader.
type Config struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder
	// RateLimit caps the download rate in bytes per second, if it is not 0.
	RateLimit int64
	Controls  Controls
	// OnChunk receives each whole chunk before its caller does. It must not block or keep data.
	OnChunk func(key chunk.Key, data []byte, isHot bool)
	// ConfirmAbsence reports whether key, of which a settled lookup has found no receipt, was never
	// saved. It may block until ctx ends. After false, the fetch looks up and asks again until its timeout.
	ConfirmAbsence func(ctx context.Context, key chunk.Key) bool
}

// stream is the fetches of one Request.Stream, in the order in which they started.
type stream struct {
	id             uint64
	fetches        []*fetch
	requestedBytes int64
	isCrowded      bool
}

// Downloader runs all of a node's fetches, because they share one downlink. It has no goroutine
// of its own: transport callbacks and a timer drive it.
type Downloader struct {
	endpoint *rpc.Endpoint
	finder   *lookup.Finder
	controls Controls
	onChunk  func(key chunk.Key, data []byte, isHot bool)
	workers  sync.WaitGroup

	confirmAbsence func(ctx context.Context, key chunk.Key) bool

	mu          sync.Mutex
	streams     []*stream
	peers       map[identity.NodeID]*peer
	hints       map[chunk.Key]hint
	downlink    downlink
	hedgeBudget float64
	// relayBudgetFullAt is when the budget of relayed blocks will have refilled.
	relayBudgetFullAt time.Time
	// usedRate is the part of the downlink's budget that open requests use.
	usedRate float64
	// isDownlinkFull is as of the last tick.
	isDownlinkFull bool
	// fetchCount is the sequence number of the latest fetch.
	fetchCount uint64
	// dialDelay is transport.Load.DialDelay at the last tick, plus downlink.timeoutMargin.
	dialDelay time.Duration
	timer     *time.Timer
	isClosed  bool
}

// NewDownloader returns an idle downloader.
func NewDownloader(config Config) *Downloader {
	return &Downloader{
		endpoint: config.Endpoint, finder: config.Finder, controls: config.Controls, onChunk: config.OnChunk,
		peers: make(map[identity.NodeID]*peer), hints: make(map[chunk.Key]hint),
		downlink: newDownlink(config.RateLimit, config.Endpoint.Transport.GetStats), confirmAbsence: config.ConfirmAbsence,
	}
}

// StartFetch begins a fetch, and returns the channel that receives its one Result.
func (d *Downloader) StartFetch(ctx context.Context, request Request) <-chan Result {
	result, now := make(chan Result, 1), time.Now()
	request.Timeout = cmp.Or(request.Timeout, DefaultTimeout)
	if request.IsUnordered && request.FollowingBytes < 12*chunk.MaxSize {
		request.Batch = request.Stream
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	err := cmp.Or(request.Validate(), context.Cause(ctx))
	if d.isClosed {
		err = transport.ErrClosed
	}
	if err != nil {
		result <- Result{Err: err, Trace: Trace{Start: now}}
		return result
	}
	d.fetchCount++
	f := &fetch{
		downloader: d, request: request, result: result, trace: Trace{Start: now}, sequence: d.fetchCount, directBlockAt: now,
		isCopy: request.Authorize != nil, search: d.finder.StartSearch(identity.NodeID(request.Key)),
	}
	f.recordProgress(now)
	f.ctx, f.cancel = context.WithCancel(ctx)
	if request.Size != UnknownSize {
		f.assumeSize(request.Size)
	}
	d.applyEarlierLookups(f, now)
	d.addFetch(f, now)
	f.advance(now)
	return result
}

// IsIdle reports whether no fetch is in progress.
func (d *Downloader) IsIdle() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.streams) == 0
}

// Close fails all fetches with transport.ErrClosed.
func (d *Downloader) Close() {
	d.mu.Lock()
	d.isClosed = true
	for _, f := range d.listFetches() {
		f.finish(time.Now(), nil, transport.ErrClosed)
	}
	d.mu.Unlock()
	d.workers.Wait()
}

func (d *Downloader) addFetch(f *fetch, now time.Time) {
	if len(d.streams) == 0 {
		d.downlink.resume(now)
		d.hedgeBudget, d.usedRate = initialHedgeBudget, 0
		d.updateDelays()
		if d.timer == nil {
			d.timer = time.AfterFunc(tickInterval, d.tick)
		}
		d.timer.Reset(tickInterval)
	}
	index := slices.IndexFunc(d.streams, func(s *stream) bool { return s.id == f.request.Stream })
	if index < 0 {
		// A new stream starts level with the least served one, not with credit for the past.
		added := &stream{id: f.request.Stream}
		if len(d.streams) > 0 {
			added.requestedBytes = d.streams[0].requestedBytes
		}
		index, d.streams = 0, slices.Insert(d.streams, 0, added)
	}
	f.stream = d.streams[index]
	f.stream.fetches = append(f.stream.fetches, f)
}

func (d *Downloader) removeFetch(f *fetch) {
	f.stream.fetches = slices.DeleteFunc(f.stream.fetches, func(other *fetch) bool { return other == f })
	d.streams = slices.DeleteFunc(d.streams, func(s *stream) bool { return len(s.fetches) == 0 })
	if len(d.streams) == 0 {
		d.timer.Stop()
	}
}

func (d *Downloader) listFetches() []*fetch {
	var fetches []*fetch
	for _, stream := range d.streams {
		fetches = append(fetches, stream.fetches...)
	}
	return fetches
}

func (d *Downloader) ensurePeer(id identity.NodeID) *peer {
	if known := d.peers[id]; known != nil {
		return known
	}
	now := time.Now()
	if len(d.peers) >= maxPeers && len(d.peers)%64 == 0 {
		maps.DeleteFunc(d.peers, func(_ identity.NodeID, p *peer) bool { return now.Sub(p.usedAt) > peerLifetime })
	}
	added := &peer{roundTrip: d.endpoint.Table.EstimateRoundTrip(id), usedAt: now}
	d.peers[id] = added
	return added
}

// handleEvent runs handle under the lock if f is still in progress, then acts on the new state.
func (d *Downloader) handleEvent(f *fetch, handle func(now time.Time)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if !f.isDone {
		handle(now)
	}
	if !f.isDone {
		f.advance(now)
	}
	d.assignRanges(now)
}

// updateDelays rations probes while dials are queued or suspended, or the process is short of CPU.
func (d *Downloader) updateDelays() {
	d.downlink.timeoutMargin = d.endpoint.Transport.GetTimeoutMargin()
	d.dialDelay = d.endpoint.Transport.GetLoad().DialDelay + d.downlink.timeoutMargin
}

func (d *Downloader) tick() {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.updateDelays()
	d.isDownlinkFull = now.Sub(d.downlink.fullAt) < 2*sampleInterval
	for _, stream := range d.streams {
		isEndgame, remainingTime := stream.isEndgame(), stream.estimateRemainingTime(d.downlink.capacity)
		for _, f := range stream.fetches {
			f.reviewPieces(now, isEndgame)
			f.reviewLag(now, remainingTime)
		}
		stream.reviewCrowding()
		d.reviewStarvation(stream, now, remainingTime)
	}
	for _, f := range d.listFetches() {
		if err := context.Cause(f.ctx); err != nil {
			f.finish(now, nil, err)
		} else {
			f.advance(now)
		}
	}
	d.assignRanges(now)
	if len(d.streams) > 0 {
		d.timer.Reset(tickInterval + d.downlink.timeoutMargin/4)
	}
}
