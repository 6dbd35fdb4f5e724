package hotkey

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A cache of a large crowd reports its spare uplink to the caches that have none, and they name it to
// their readers. Without that, a late copy is listed by too few nodes to get any load.
const (
	spareReportInterval = 300 * time.Millisecond
	spareReportLifetime = 2 * spareReportInterval
	// A report goes to reportedCacheCount caches, and to one of the nodes that readers ask first.
	reportedCacheCount = 4
	// A node reports while its backlog is under maxIdleDelay, and minSpareRatio of its uplink is unused.
	maxIdleDelay  = 30 * time.Millisecond
	minSpareRatio = 0.25
	// maxSpareRate bounds a report, in bytes per second. It is also assumed for an unmeasured uplink.
	maxSpareRate = 100e6 / 8
	// A report of maxSpareRate multiplies the weight of a record by 1 + spareWeight.
	spareWeight = 32
)

// computeSpareRate returns the bytes per second to report for load, or 0 if there are too few.
func computeSpareRate(load transport.Load) uint32 {
	uplinkRate := cmp.Or(load.UplinkRate, maxSpareRate)
	spareRate := uplinkRate - load.SendRate
	if load.ReadDelay > maxIdleDelay || float64(spareRate) < minSpareRatio*float64(uplinkRate) {
		return 0
	}
	return uint32(min(spareRate, maxSpareRate))
}

// reportSpareRateLocked sends a report for a cached chunk of size bytes, if one is due.
func (s *Spreader) reportSpareRateLocked(request *rpc.Request, key chunk.Key, size int, load transport.Load, now time.Time) {
	if size <= maxInlineSize || s.Store == nil || now.Sub(s.reportedAt) < spareReportInterval {
		return
	}
	report := &wire.AddProvider{Key: key, SpareRate: computeSpareRate(load)}
	if report.SpareRate == 0 || s.Records.CountAlwaysOn(key) < promptCopyCount {
		return
	}
	s.reportedAt = now
	// A report that fails is replaced by the next.
	for _, target := range s.Records.sampleLoaded(key, reportedCacheCount) {
		request.Go(func() { s.Announcer.sendRecord(context.Background(), target, report) })
	}
	request.Go(func() { s.Announcer.sendToFirstAsked(report) })
}

// sendToFirstAsked sends record to a random one of the nodes that readers ask first.
func (a *Announcer) sendToFirstAsked(record *wire.AddProvider) {
	ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
	defer cancel()
	if closest, err := a.listClosest(ctx, record.Key); err == nil && len(closest) > 0 {
		ranked := a.Finder.Rank(record.Key, closest[:min(len(closest), routing.NeighborhoodSize)])
		a.sendRecord(ctx, ranked[rand.IntN(min(firstAskedCount, len(ranked)))], record)
	}
}

// getSpareRate returns the reported rate, or 0 once the report has expired.
func (r record) getSpareRate(now time.Time) int {
	if now.Sub(r.reportedAt) > spareReportLifetime {
		return 0
	}
	return r.spareRate
}

// SumSpareRates returns the bytes per second that the caches of key have just reported as unused.
func (r *Records) SumSpareRates(key chunk.Key) (totalRate int) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, listed := range r.listLocked(key, now) {
		totalRate += listed.getSpareRate(now)
	}
	return totalRate
}

// sampleLoaded returns up to count random always-on caches of key that report no spare rate.
func (r *Records) sampleLoaded(key chunk.Key, count int) (contacts wire.Contacts) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, listed := range r.listLocked(key, now) {
		if listed.contact.AlwaysOn && listed.getSpareRate(now) == 0 {
			contacts = append(contacts, listed.contact)
		}
	}
	return shuffleContacts(contacts)[:min(count, len(contacts))]
}
