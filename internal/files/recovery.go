package files

import (
	"cmp"
	"context"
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
)

// recovery decides when to reconstruct the extent of one fetch.
//
// Reconstruction needs the same range of every other member of a group. A download reads those from
// its output, and pays only for parity, so it reconstructs a chunk that is merely late. Anyone else
// pays up to 60 times the range, which would add to an overload, and so waits until it is missing.
type recovery struct {
	resolver *Resolver
	fetch
	// isDenied means that the chunk was never saved, or that the network has given it up.
	isDenied atomic.Bool
	hasGroup bool
}

// run returns the verified extent, or nil.
func (c *recovery) run(ctx context.Context) []byte {
	if c.output != nil && waitFor(ctx, c.late.done) {
		if data := c.attempt(ctx, false); data != nil {
			return data
		}
	}
	if !waitFor(ctx, c.missing.done) {
		return nil
	}
	delayCtx, cancel := context.WithTimeout(ctx, missingDelay)
	defer cancel()
	isLastAttempt := waitFor(delayCtx, c.failed.done)
	if data := c.attempt(ctx, true); data != nil || isLastAttempt || !c.hasGroup {
		return data
	}
	// Other members may have been missing only for a moment.
	waitFor(ctx, c.failed.done)
	return c.attempt(ctx, true)
}

// waitFor reports whether done was closed while ctx was active.
func waitFor(ctx context.Context, done <-chan struct{}) bool {
	receive(ctx, done)
	return ctx.Err() == nil
}

// attempt tries each distinct group that claims to have the chunk.
func (c *recovery) attempt(ctx context.Context, isMissing bool) []byte {
	searchCtx, cancel := c.limitSearch(ctx)
	defer cancel()
	target := parity.Ref{Key: c.link.CID.Key, Size: c.link.Size}
	var tried []parity.Group
	for _, list := range c.resolver.findParityLists(searchCtx, c.scope, isMissing && !c.isDenied.Load()) {
		if c.link.CID == c.scope {
			return c.getManifestCopy(list)
		}
		group, index := c.resolver.findGroup(searchCtx, list, target)
		if index < 0 || index >= len(group.Members) || slices.ContainsFunc(tried, group.Equal) {
			continue
		}
		tried = append(tried, group)
		c.hasGroup = true
		if data, err := c.reconstruct(ctx, group, index, isMissing); err == nil {
			return data
		}
	}
	return nil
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

func (c *recovery) reconstruct(ctx context.Context, group parity.Group, index int, isMissing bool) ([]byte, error) {
	r := c.resolver.newReconstruction(c.scope, group, index)
	if c.output != nil {
		if err := c.output.waitForGroup(ctx, group); err != nil {
			return nil, err
		}
		r.output = c.output
		r.isLocalOnly = !isMissing
	}
	data := make([]byte, c.length)
	required := c.copyVerifiedEnds(data)
	return data, r.fillVerified(ctx, c.extent, required, data)
}

// copyVerifiedEnds copies the blocks that have arrived at both ends of the extent to data, and returns
// the extent between them.
func (c *recovery) copyVerifiedEnds(data []byte) extent {
	if c.blocks == nil {
		return c.extent
	}
	start, end := c.offset, c.offset+c.length
	for end > start && c.blocks.IsVerified((end-1)/chunk.BlockSize) {
		end = (end - 1) / chunk.BlockSize * chunk.BlockSize
	}
	for start < end && c.blocks.IsVerified(start/chunk.BlockSize) {
		start = min(start+chunk.BlockSize, end)
	}
	copy(data, c.request.Buffer[:start-c.offset])
	copy(data[end-c.offset:], c.request.Buffer[end-c.offset:])
	return extent{link: c.link, offset: start, length: end - start}
}
