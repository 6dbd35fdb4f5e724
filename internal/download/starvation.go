package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// starvationDelay lets the holders' rates be measured before they count as too slow.
	starvationDelay    = 700 * time.Millisecond
	starvationInterval = 300 * time.Millisecond
	minStarvedTime     = 1200 * time.Millisecond
	// shutOutRejectionCount rejections before the first block are starvation at any chunk size.
	shutOutRejectionCount = 3
	// pullerTimeout is how long a node may be silent after a report before the next node is asked.
	pullerTimeout = 600 * time.Millisecond
	// After declineLifetime a reader returns to a closer node. Readers that were refused at different
	// times would otherwise stay with different nodes, none of which has enough reports to pull.
	declineLifetime = 2 * time.Second
	// A fetch is a bottleneck only if its holders need bottleneckRatio of the time of the slowest.
	bottleneckRatio = 0.6
)

// estimateRemainingTime returns the seconds that the sources of f need for blockCount blocks.
func (f *fetch) estimateRemainingTime(blockCount int) float64 {
	rate := minPeerRate
	for _, s := range f.sources {
		if s.state == sourceConfirmed {
			rate += s.peer.getRate()
		}
	}
	return float64(blockCount*chunk.BlockSize) / rate
}

func (f *fetch) estimateHolderTime() float64 {
	if f.assembly == nil {
		return 0
	}
	return f.estimateRemainingTime(f.assembly.getMissing().count())
}

// reviewStarvation finds the fetches whose holders delay a stream that needs streamTime seconds on
// the downlink. Their range requests say so, which directs new copies to the chunks that lack them.
func (d *Downloader) reviewStarvation(s *stream, now time.Time, streamTime float64) {
	if d.endpoint.Version < 3 {
		return
	}
	longestTime, isDownlinkIdle := 0.0, now.Sub(d.downlink.fullAt) > starvationInterval
	for _, f := range s.fetches {
		longestTime = max(longestTime, f.estimateHolderTime())
	}
	for _, f := range s.fetches {
		holderTime := f.estimateHolderTime()
		isCritical := holderTime > criticalRatio*streamTime
		f.isBottleneck = holderTime >= bottleneckRatio*longestTime && (isCritical || isDownlinkIdle)
		isSlow := isCritical && holderTime > minStarvedTime.Seconds() && f.trace.FirstHolder != 0 && now.Sub(f.trace.Start) > starvationDelay
		isShutOut := f.trace.FirstBlock == 0 && f.trace.RejectionCount >= shutOutRejectionCount
		if (isSlow || isShutOut) && !f.isCopy && d.dialDelay == 0 {
			f.reportStarvation(now)
		}
	}
}

// reportStarvation asks the closest always-on node of version 3 that does not refuse to pull a
// copy. All readers choose the same node, so that their reports add up and only one copy is taken
// from the slow holders. The answer also names the caches that the node knows.
func (f *fetch) reportStarvation(now time.Time) {
	puller, elapsed := f.puller, now.Sub(f.starvedAt)
	switch {
	case puller != nil && puller.state == sourceConfirmed:
		return // It pushes further copies if it is overloaded.
	case puller != nil && puller.pieceCount > 0:
		if min(elapsed, now.Sub(puller.peer.heardAt)) < pullerTimeout {
			return
		}
		puller.declinedAt = now
	case elapsed < starvationInterval && (puller == nil || puller.mayPull(now)):
		return
	}
	f.puller, f.starvedAt = f.choosePuller(now), now
	if s := f.puller; s != nil && s.state != sourceConfirmed && s.pieceCount == 0 && !now.Before(s.peer.retryAt) {
		s.state = sourceUnconfirmed
		f.startPiece(s, wire.Get{Key: f.request.Key, Providers: true, Starved: true}, now, 0)
	}
}

// choosePuller returns nil if no node near the key can be asked.
func (f *fetch) choosePuller(now time.Time) *source {
	query := routing.Query{Target: identity.NodeID(f.request.Key), Count: lookup.MaxWidth}
	for _, contact := range f.downloader.endpoint.Table.FindClosest(query) {
		if s := f.findSource(contact); contact.Version >= 3 && contact.AlwaysOn && (s == nil || s.mayPull(now)) {
			return f.ensureSource(contact)
		}
	}
	return nil
}

// mayPull is false while s has declined recently, or has still not answered since then.
func (s *source) mayPull(now time.Time) bool {
	hasDeclined := now.Sub(s.declinedAt) < declineLifetime || !s.declinedAt.IsZero() && s.state == sourceUnconfirmed && s.pieceCount > 0
	return !hasDeclined && !s.isReplica && s.state != sourceUnreachable && s.state != sourceLiar
}
