package rebuild

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

const (
	maxConcurrentProbes = 32
	// backupPassCount is the number of passes in which a node visits once each list of which it is not the first
	// holder. That one may run a release that does not watch.
	backupPassCount = 8
	// minPassInterval keeps short timers of repair from repeating the probes of chunks that were just found live.
	minPassInterval = 30 * time.Second
	// readDelay precedes each read of a chunk that may be a list.
	readDelay = 50 * time.Millisecond
	// A pass sleeps for stepDelay after each stepLength keys, so that one over 5 million takes 0.1% of a core.
	stepLength, stepDelay = 4096, time.Second
	// maxCachedChunks bounds each of the watcher's caches.
	maxCachedChunks = 1 << 14
)

// watcher probes the chunks that the node's parity lists name. One goroutine owns it.
type watcher struct {
	*Service
	pace    probePace
	limiter *rate.Limiter
	probes  errgroup.Group
	// idleTime is what the last read of the disk owes to its other users.
	idleTime time.Duration
	// otherChunks has the positions of stored chunks that have the size of a list, and are none.
	otherChunks *lru.Cache[uint64, struct{}]
	// otherCopies has the other copy of each stored list, by the latter's position. The zero Ref means that it is unknowable.
	otherCopies *lru.Cache[uint64, parity.Ref]
}

func newWatcher(s *Service) *watcher {
	w := &watcher{Service: s, limiter: rate.NewLimiter(probeRate, probeBurst)}
	w.probes.SetLimit(maxConcurrentProbes)
	w.otherChunks, _ = lru.New[uint64, struct{}](maxCachedChunks) // Only a size below 1 is an error.
	w.otherCopies, _ = lru.New[uint64, parity.Ref](maxCachedChunks)
	return w
}

// runPasses begins at a random key, so that a node that never runs for a whole pass needs no saved cursor.
func (w *watcher) runPasses(ctx context.Context) {
	start := chunk.Key(keyspace.Range{First: w.Random.Uint64()}.GetFirstKey())
	interval := max(w.config.GetScanInterval(), minPassInterval)
	for passIndex := w.Random.Uint64(); w.Endpoint.Throttle.Wait(ctx, interval/2+time.Duration(w.Random.Int64N(int64(interval)))); passIndex++ {
		keyCount := 0
		for key := range w.iterateKeysFrom(start) {
			keyCount++
			if keyCount%stepLength == 0 && !rpc.Sleep(ctx, stepDelay) {
				break
			}
			size, _ := w.Store.GetSize(key)
			position := keyspace.GetPosition(key)
			if !parity.HasListSize(size) || w.otherChunks.Contains(position) {
				continue
			}
			if isBackupTurn := (position+passIndex)%backupPassCount == 0; !isBackupTurn && !w.Repair.IsFirstHolder(key) {
				continue
			}
			if !w.Endpoint.Throttle.Wait(ctx, max(readDelay, w.idleTime)) {
				break
			}
			w.visitChunk(ctx, parity.Ref{Key: key, Size: size})
		}
		_ = w.probes.Wait() // No probe returns an error.
	}
}

// iterateKeysFrom yields the stored keys after start, and then the others.
func (w *watcher) iterateKeysFrom(start chunk.Key) iter.Seq[chunk.Key] {
	return func(yield func(chunk.Key) bool) {
		for key := range w.Store.IterateKeys(start) {
			if !yield(key) {
				return
			}
		}
		for key := range w.Store.IterateKeys(chunk.Key{}) {
			if bytes.Compare(key[:], start[:]) > 0 || !yield(key) {
				return
			}
		}
	}
}

func (w *watcher) visitChunk(ctx context.Context, own parity.Ref) {
	startTime := time.Now()
	list, err := w.readOwnList(own)
	w.idleTime = store.ComputeIdleTime(time.Since(startTime))
	if errors.Is(err, errNoList) {
		w.otherChunks.Add(keyspace.GetPosition(own.Key), struct{}{})
	}
	if err != nil {
		return // The store reports its own faults.
	}
	w.startProbe(ctx, target{Ref: parity.Ref{Key: chunk.Sum(list.Manifest), Size: len(list.Manifest)}, kind: manifestTarget, source: own})
	if other := w.findOtherCopy(ctx, own, list); other.Size > 0 {
		w.startProbe(ctx, target{Ref: other, kind: listTarget, source: own})
	}
	added, inherited := list.SplitInherited()
	w.probeGroups(ctx, added.Groups)
	for _, index := range w.Random.Perm(len(added.Pages)) {
		w.visitPage(ctx, added.Pages[index], w.probeGroups)
	}
	w.probeInheritedGroup(ctx, inherited)
}

// probeInheritedGroup probes one random group. The holders of an earlier edition's list watch them all, and doing
// so for each edition would take time quadratic in their number.
func (w *watcher) probeInheritedGroup(ctx context.Context, inherited parity.List) {
	probeOne := func(ctx context.Context, groups []parity.Group) {
		if len(groups) > 0 {
			w.probeGroups(ctx, groups[w.Random.IntN(len(groups)):][:1])
		}
	}
	if len(inherited.Pages) > 0 && w.Random.IntN(inherited.CountGroups()) >= len(inherited.Groups) {
		w.visitPage(ctx, inherited.Pages[w.Random.IntN(len(inherited.Pages))], probeOne)
	} else {
		probeOne(ctx, inherited.Groups)
	}
}

// findOtherCopy prefers the provider records, because computing the copy's key takes a search for its nonce.
func (w *watcher) findOtherCopy(ctx context.Context, own parity.Ref, list *parity.List) parity.Ref {
	position := keyspace.GetPosition(own.Key)
	if other, isKnown := w.otherCopies.Get(position); isKnown || !w.waitForProbeTurn(ctx) {
		return other
	}
	candidates, err := w.Reader.FindParityLists(ctx, parity.Query{Manifest: chunk.Sum(list.Manifest), Known: []parity.Ref{own}})
	if err != nil {
		return parity.Ref{}
	}
	var other parity.Ref
	if candidates = slices.DeleteFunc(candidates, func(ref parity.Ref) bool { return ref.Size != own.Size }); len(candidates) == 1 {
		other = candidates[0]
	} else if data, err := encodeOtherCopy(list, own.Key); err == nil {
		other = parity.Ref{Key: chunk.Sum(data), Size: len(data)}
	}
	w.otherCopies.Add(position, other)
	return other
}

func (w *watcher) visitPage(ctx context.Context, copies [parity.CopyCount]parity.Ref, probeGroups func(context.Context, []parity.Group)) {
	for index, ref := range copies {
		w.startProbe(ctx, target{Ref: ref, kind: pageTarget, source: copies[(index+1)%len(copies)]})
	}
	for _, ref := range copies {
		if page, err := w.fetchList(ctx, ref); err == nil {
			probeGroups(ctx, page.Groups)
			return
		}
	}
}

func (w *watcher) probeGroups(ctx context.Context, groups []parity.Group) {
	for _, index := range w.Random.Perm(len(groups)) {
		for _, probed := range listGroupTargets(groups[index]) {
			w.startProbe(ctx, probed)
		}
	}
}

// waitForProbeTurn returns false if ctx ends.
func (w *watcher) waitForProbeTurn(ctx context.Context) bool {
	w.limiter.SetLimit(max(w.pace.updateRate(w.Repair.IsMassLoss(), time.Now()), computeMinRate(w.Store.GetUsage().ChunkCount)))
	return w.limiter.Wait(ctx) == nil && w.Endpoint.Throttle.Wait(ctx, 0)
}

func (w *watcher) startProbe(ctx context.Context, probed target) {
	if w.suspects.hasSuspect(probed.Key) || !w.waitForProbeTurn(ctx) {
		return
	}
	w.probes.Go(func() error {
		if liveness, err := w.probeChunk(ctx, probed.Key); err == nil && liveness != repair.Live {
			w.suspects.addSuspect(probed, liveness, time.Now())
		}
		return nil
	})
}
