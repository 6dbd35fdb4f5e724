package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// missingDelay lets a chunk's holders appear before its whole group is fetched in their stead.
	missingDelay = time.Second
	// minSearchTime is how long the search for parity may last although the fetch has failed.
	minSearchTime = 5 * time.Second
	// SearchRetryDelay precedes the repetition of a search that has failed, and doubles each time up to minSearchTime.
	SearchRetryDelay = time.Second
	// maxExtrapolation bounds a fetch's estimated remaining time, as a multiple of how long it has been
	// late. A busy holder that has sent nothing for a second is not one that will take minutes.
	maxExtrapolation = 8
)

// recovery decides when to reconstruct the extent of one fetch, for every kind of reader.
//
// That needs the same range of every other member of a group, from the download's output, the cache or
// the network. A chunk that is missing is reconstructed at any cost, and one that is late if that is
// faster and within the parityBudget.
type recovery struct {
	resolver *Resolver
	fetch
	// isDenied means that the chunk was never saved, or that the network has given it up.
	isDenied atomic.Bool
	// hasTimedOut means that the fetch has ended with download.ErrTimeout.
	hasTimedOut atomic.Bool
	hasGroup    bool
	// partial, unless it is zero, has the verified blocks that reconstructBlocks has obtained.
	partial sparseExtent
	// isInDoubt means that the latest search has met a failure that can have hidden a group.
	isInDoubt bool
	// The fetch lacked lateBlockCount blocks when it became late, at lateAt.
	lateAt         time.Time
	lateBlockCount int
	// lateCtx ends once the chunk counts as missing.
	lateCtx context.Context
}

// run returns the verified extent, or nil.
func (c *recovery) run(ctx context.Context) []byte {
	if !waitFor(ctx, c.late.done) {
		return nil
	}
	c.lateAt = time.Now()
	c.lateBlockCount = c.countMissingBlocks()
	lateCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.lateCtx = lateCtx
	go func() {
		defer cancel()
		c.waitUntilMissing(lateCtx)
	}()
	// A scope's manifest is late when it is hot, and a search would add to the load of the same nodes.
	if c.Link.CID != c.Scope && (c.awaited == nil || waitFor(lateCtx, c.awaited.done)) {
		if data := c.attempt(ctx, false); data != nil {
			return data
		}
	}
	if !waitFor(ctx, lateCtx.Done()) {
		return nil
	}
	for delay := SearchRetryDelay; ; delay = min(2*delay, minSearchTime) {
		isLastAttempt := c.failed.isSet()
		if data := c.attempt(ctx, true); data != nil || isLastAttempt {
			return data
		}
		// A search that the fetch's failure has ended is not repeated, so that the error is at most minSearchTime late.
		if !c.hasGroup && (!c.isInDoubt || c.failed.isSet()) {
			return nil
		}
		if !c.waitForRetry(ctx, delay) {
			return nil
		}
	}
}

// waitForRetry waits for delay after a search that has failed. A group that has failed is costly, so it gets one more
// attempt when the fetch fails: other members may have been missing only for a moment.
func (c *recovery) waitForRetry(ctx context.Context, delay time.Duration) bool {
	var retry <-chan time.Time
	if !c.hasGroup {
		retry = time.After(delay)
	}
	select {
	case <-retry:
	case <-c.failed.done:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (c *recovery) waitUntilMissing(ctx context.Context) {
	waitFor(ctx, c.missing.done)
	ctx, cancel := context.WithTimeout(ctx, missingDelay)
	defer cancel()
	waitFor(ctx, c.failed.done)
}

// waitFor reports whether done was closed while ctx was active.
func waitFor[Element any](ctx context.Context, channel <-chan Element) bool {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// attempt tries each distinct group that claims to have the chunk.
func (c *recovery) attempt(ctx context.Context, isMissing bool) []byte {
	searchCtx, cancel := c.limitSearch(ctx)
	defer cancel()
	scan := c.resolver.NewListScan(c.Scope, isMissing && !c.isDenied.Load())
	scan.NotBefore = c.lateAt
	if !isMissing {
		scan.NotBefore = time.Now().Add(-emptySearchTTL)
	}
	defer func() { c.isInDoubt = !scan.isConclusive() }()
	if c.Link.CID == c.Scope {
		for _, list := range scan.FindLists(searchCtx) {
			return c.getManifestCopy(list)
		}
		return nil
	}
	var failedGroups []parity.Group
	for group, index := range scan.findGroups(searchCtx, c.findRequiredExtent()) {
		if index >= len(group.Members) {
			continue
		}
		c.hasGroup = true
		if data, err := c.reconstruct(ctx, group, index); err == nil {
			return data
		}
		failedGroups = append(failedGroups, group)
	}
	if !isMissing || len(failedGroups) == 0 {
		return nil
	}
	return c.reconstructBlocks(ctx, failedGroups)
}

// reconstructBlocks adds to c.partial what groups can supply, and returns the extent if that completes it.
func (c *recovery) reconstructBlocks(ctx context.Context, groups []parity.Group) []byte {
	if ctx.Err() != nil {
		return nil
	}
	if c.partial.data == nil {
		c.partial = newSparseExtent(c.Extent)
	}
	received, isTracked := c.getReceivedBlocks()
	if isTracked {
		c.partial.copyFrom(received)
	}
	p := c.resolver.newPartialReconstruction(ctx, c.Extent, groups, c.output)
	// If the group's metadata is available after a timeout, an outage may have ended for the chunk's holders too.
	needsRefetch := c.hasTimedOut.Load() && p.hashes != nil
	// A resumed fetch does not report the blocks that it reuses.
	p.fillBlocks(ctx, c.partial, isTracked && !c.request.IsResumed && !needsRefetch)
	if !c.partial.isComplete() {
		return nil
	}
	return c.partial.data
}

func (c *recovery) getManifestCopy(list *parity.List) []byte {
	if c.request.Contradicts(len(list.Manifest)) {
		return nil
	}
	return list.Manifest
}

// limitSearch keeps a search that nobody answers from prolonging the fetch's timeout.
func (c *recovery) limitSearch(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(min(cmp.Or(c.request.Timeout, minSearchTime), minSearchTime), func() {
		waitFor(ctx, c.failed.done)
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func (c *recovery) reconstruct(ctx context.Context, group parity.Group, index int) ([]byte, error) {
	r := c.resolver.newReconstruction(c.Scope, group, index)
	if c.output != nil {
		prefetch := parityPrefetch{resolver: c.resolver, group: group, streamID: r.streamID}
		defer prefetch.releaseOutside(Extent{})
		err := c.output.waitForGroup(ctx, group, func(state groupState) {
			prefetch.update(ctx, c.findRequiredExtent(), state.countPrefetchedRows(len(group.Parity)))
		})
		if err != nil {
			return nil, err
		}
		r.output = c.output
	}
	c.waitUntilWorthwhile(c.lateCtx, r)
	for {
		// A member that the download is still fetching is an erasure only until it has arrived.
		advancing := c.output.listAdvancing(group, c.Link)
		data, err := c.fillExtent(ctx, r)
		if !errors.Is(err, parity.ErrTooManyErasures) {
			return data, err
		}
		if waitForAnyChunk(ctx, advancing, (*OutputChunk).isSupplied) {
			continue
		}
		// A member with a damaged block counts as advancing until its timeout, and its other blocks may suffice.
		if slices.ContainsFunc(advancing, (*OutputChunk).isAdvancing) {
			if data := c.reconstructBlocks(ctx, []parity.Group{group}); data != nil {
				return data, nil
			}
		}
		if !waitForAnyChunk(ctx, advancing, (*OutputChunk).isAdvancing) {
			return data, err
		}
	}
}

func (c *recovery) fillExtent(ctx context.Context, r *reconstruction) ([]byte, error) {
	required, data := c.findRequiredExtent(), make([]byte, c.Length)
	if required.Length < c.Length {
		start, end := required.Offset-c.Offset, required.Offset+required.Length-c.Offset
		copy(data, c.request.Buffer[:start])
		copy(data[end:], c.request.Buffer[end:])
	}
	return data, r.fillVerified(ctx, c.Extent, required, data)
}

// waitUntilWorthwhile returns once r needs only parity, or the other members would arrive sooner than
// the rest of the chunk even one after another. The fetch of the parity stands for theirs, so in an
// overload, which slows that too, it fetches no member.
func (c *recovery) waitUntilWorthwhile(ctx context.Context, r *reconstruction) {
	ticker := time.NewTicker(groupPollInterval)
	defer ticker.Stop()
	budget := &c.resolver.memory.parityBudget
	var secondsPerByte float64
	for isMeasured := false; ctx.Err() == nil; waitFor(ctx, ticker.C) {
		required := c.findRequiredExtent()
		switch remoteBytes := r.countRemoteBytes(required); {
		case remoteBytes == 0:
			return
		case !isMeasured && budget.trySpend(required.Length):
			secondsPerByte = r.measureParityFetch(ctx, required)
			isMeasured = true
		case isMeasured && float64(remoteBytes)*secondsPerByte < c.estimateRemainingSeconds() && budget.trySpend(remoteBytes):
			return
		}
	}
}

// estimateRemainingSeconds extrapolates what the holders have sent since the fetch became late.
func (c *recovery) estimateRemainingSeconds() float64 {
	missingCount := c.countMissingBlocks()
	return time.Since(c.lateAt).Seconds() * min(float64(missingCount)/float64(c.lateBlockCount-missingCount), maxExtrapolation)
}

func (c *recovery) countMissingBlocks() (count int) {
	for index := c.Offset / chunk.BlockSize; index < chunk.CountBlocks(c.Offset+c.Length); index++ {
		if !c.blocks.IsVerified(index) {
			count++
		}
	}
	return count
}

// findRequiredExtent returns the extent less the blocks that have arrived at both of its ends.
func (c *recovery) findRequiredExtent() Extent {
	start, end := c.Offset, c.Offset+c.Length
	for end > start && c.blocks.IsVerified((end-1)/chunk.BlockSize) {
		end = (end - 1) / chunk.BlockSize * chunk.BlockSize
	}
	for start < end && c.blocks.IsVerified(start/chunk.BlockSize) {
		start = min(start+chunk.BlockSize, end)
	}
	return Extent{Link: c.Link, Offset: start, Length: end - start}
}
