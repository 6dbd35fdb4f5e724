package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// starvationDelay lets the holders' rates be measured before they are found wanting.
	starvationDelay     = 700 * time.Millisecond
	starvationInterval  = 300 * time.Millisecond
	minStarvedTime      = 1200 * time.Millisecond
	starvationPeerCount = 2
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

// reportStarvation tells the closest always-on nodes of version 3 that the holders would delay the stream,
// which needs streamTime seconds on the downlink. They answer with the caches that they know, and
// become caches if other readers say the same. All readers choose the same nodes, so that the
// reports add up.
func (f *fetch) reportStarvation(now time.Time, streamTime float64) {
	d := f.downloader
	if d.endpoint.Version < 3 || f.trace.FirstHolder == 0 && f.trace.RejectionCount == 0 || f.assembly == nil || now.Before(f.starvedAt.Add(starvationInterval)) ||
		now.Sub(f.trace.Start) < starvationDelay || d.dialDelay > 0 ||
		f.estimateRemainingTime(f.assembly.getMissing().count()) < max(minStarvedTime.Seconds(), criticalRatio*streamTime) {
		return
	}
	f.starvedAt = now
	closest := d.endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(f.request.Key), Count: lookup.MaxWidth})
	candidates := slices.DeleteFunc(closest, func(contact wire.Contact) bool {
		if contact.Version < 3 || !contact.AlwaysOn {
			return true
		}
		s := f.findSource(contact)
		return s != nil && (s.isReplica || s.state != sourceDenied && s.state != sourceUnconfirmed || s.pieceCount > 0)
	})
	if len(candidates) == 0 {
		return
	}
	// The first nodes may be busy or unable to cache, so the choice widens while starvation lasts.
	s := f.ensureSource(candidates[f.starvationCount%min(len(candidates), starvationPeerCount+f.starvationCount/3)])
	f.starvationCount++
	s.state = sourceUnconfirmed
	f.startPiece(s, wire.Get{Key: f.request.Key, Providers: true, Starved: true}, now, 0)
}
