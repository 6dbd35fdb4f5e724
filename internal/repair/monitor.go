package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// The eagerRankCount closest owners of a key report it on every scan. The others stand in for
	// owners that lack the records, and report it on one scan in lazyScanRatio.
	eagerRankCount, lazyScanRatio = 2, 8
	// A withdrawal reaches all owners at once, and has no timer to stagger them by rank. A lazy owner
	// reports it only if it saw the shortage lazyScanDelay scans earlier, after which the eager
	// owners have acted. Otherwise two holders would copy the chunk concurrently.
	lazyScanDelay = 3
	// maxReports bounds the REPAIR requests of one scan.
	maxReports = 64
)

// runMonitor is the owner's side of repair.
func (s *Service) runMonitor(ctx context.Context) {
	tracker, interval := s.loadHolderTracker(), s.config.GetScanInterval()
	phase := rand.N(lazyScanRatio)
	for scannedAt := time.Now(); rpc.Sleep(ctx, interval*3/4+rand.N(interval/2)); phase = (phase + 1) % lazyScanRatio {
		// A longer gap is a pause of this node, during which nothing was observed.
		elapsed := min(time.Since(scannedAt), 2*interval+probeTimeout)
		scannedAt = time.Now()
		if !s.isConnected(interval) {
			continue
		}
		err := tracker.trackNewHolders(keyspace.Set{keyspace.All})
		if tracker.probeHolders(ctx, elapsed); ctx.Err() != nil {
			return
		}
		reports, scanErr := tracker.findShortages(keyspace.Set{keyspace.All}, phase)
		s.sendReports(ctx, reports)
		if err = errors.Join(err, scanErr, tracker.save()); err == nil && rand.N(pruneInterval) < interval {
			err = s.pruneRecords()
		}
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot maintain provider records", "error", err)
		}
	}
}

// isConnected reports whether any peer has been heard within maxAge or a minute.
func (s *Service) isConnected(maxAge time.Duration) bool {
	isHeard := func(peer routing.Peer) bool {
		return peer.IsLive() && time.Since(peer.HeardAt) < max(maxAge, time.Minute)
	}
	return len(s.Endpoint.Table.Sample(1, isHeard)) > 0
}

func (t *holderTracker) trackNewHolders(owned keyspace.Set) error {
	now, samples := time.Now(), make(map[provider.HolderTag]chunk.Key)
	err := t.Table.Scan(owned, func(entry *provider.IndexEntry) bool {
		for _, tag := range entry.Holders {
			if h := t.holders[tag]; h != nil {
				h.listedAt = now
			} else if len(t.holders)+len(samples) < maxHolders {
				samples[tag] = entry.Key
			}
		}
		return true
	})
	for tag, key := range samples {
		for _, signer := range t.Table.Find(key).Holders {
			if provider.GetHolderTag(signer) == tag {
				t.track(signer)
			}
		}
	}
	return err
}

// shortage is what the chunks of one REPAIR request have in common.
type shortage struct {
	holder                      *holder
	reachableCount, targetCount int
}

// findShortages applies the policy to every owned key. phase is the scan's index modulo lazyScanRatio.
func (t *holderTracker) findShortages(owned keyspace.Set, phase int) (map[shortage]*keySample, error) {
	if phase == 0 {
		t.withdrawn = keySample{}
	}
	self := t.Endpoint.Self.ID
	neighbors := t.Endpoint.Table.FindClosest(routing.Query{Target: self, Count: 4 * routing.NeighborhoodSize})
	reports := make(map[shortage]*keySample)
	var absences []time.Duration
	var reachable []*holder
	err := t.Table.Scan(owned, func(entry *provider.IndexEntry) bool {
		absences, reachable = absences[:0], reachable[:0]
		for _, tag := range entry.Holders {
			var absence time.Duration
			if h := t.holders[tag]; h != nil {
				if absence = h.absence; absence == 0 {
					reachable = append(reachable, h)
				}
			}
			absences = append(absences, absence)
		}
		if len(reachable) == 0 || t.config.CountMissing(absences, 0) == 0 {
			return true
		}
		key, rank := identity.NodeID(entry.Key), 0
		for _, neighbor := range neighbors {
			if routing.CompareDistance(key, neighbor.ID, self) < 0 {
				rank++
			}
		}
		missingCount := t.config.CountMissing(absences, min(rank, routing.NeighborhoodSize))
		if missingCount == 0 || (rank >= eagerRankCount && !t.admitLazyReport(entry, phase)) {
			return true
		}
		// The eager owners agree on the closest holder. The others ask the rest, in case it fails to act.
		slices.SortFunc(reachable, func(a, b *holder) int { return routing.CompareDistance(key, a.id, b.id) })
		found := shortage{reachable[rank/eagerRankCount%len(reachable)], len(reachable), len(reachable) + missingCount}
		if reports[found] == nil && len(reports) < 4*maxReports {
			reports[found] = new(keySample)
		}
		if reports[found] != nil {
			reports[found].add(entry.Key)
		}
		return true
	})
	return reports, err
}

// admitLazyReport reports whether a lazy owner passes on the shortage of entry in this phase.
func (t *holderTracker) admitLazyReport(entry *provider.IndexEntry, phase int) bool {
	hasWithdrawal := len(entry.Holders) < placement.ReplicaCount
	if phase == 0 && hasWithdrawal {
		t.withdrawn.add(entry.Key)
	}
	return phase == lazyScanDelay && (!hasWithdrawal || slices.Contains(t.withdrawn.keys, entry.Key))
}

func (s *Service) sendReports(ctx context.Context, reports map[shortage]*keySample) {
	var shortages []shortage
	for found := range reports {
		shortages = append(shortages, found)
	}
	slices.SortFunc(shortages, func(a, b shortage) int { return a.reachableCount - b.reachableCount })
	for _, found := range shortages[:min(len(shortages), maxReports)] {
		request := &wire.Repair{Keys: reports[found].keys, ReachableCount: uint8(found.reachableCount), TargetCount: uint8(found.targetCount)}
		if found.holder.id == s.Endpoint.Self.ID {
			s.enqueue(request)
		} else if found.holder.route.HasRoute() {
			_ = s.Endpoint.Call(ctx, found.holder.route, request, &wire.Accept{}) // The next scan is the retry.
		}
	}
}
