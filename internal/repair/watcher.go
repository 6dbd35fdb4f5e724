package repair

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// alertFanOut is how many co-holders hear of a loss from each node that finds it. They find their own
	// share of it, and pass it on, which reaches the pairs that seldom probe.
	alertFanOut = 12
	// maxPendingMessages bounds both the alerts and the doubts that wait for batchDelay.
	maxPendingMessages = 4096
	batchDelay         = 2 * time.Second
	// These bound the lists of positions that a node compares with its store at once.
	maxAnsweredLists, maxCallerLists = 32, 16
)

var errNoAnswer = errors.New("the holder has not answered on any route")

// watcher exchanges, with the co-holders of this node's chunks, who has which chunk. It is safe for concurrent use.
type watcher struct {
	config   Config
	endpoint *rpc.Endpoint
	router   *lookup.Router
	store    *store.Store
	index    *coholderIndex
	presence *presenceTracker
	comparer *comparer
	// onShortage is called with each stored chunk that has lost a holder, and onStaleReceipts with the
	// positions of chunks that a peer expects this node to store.
	onShortage      func(chunk.Key)
	onStaleReceipts func(positions ...uint64)

	bootID       uint64
	removalCount atomic.Uint64
	listGate     *rpc.Gate
	alerts       *batchQueue[alert]
	doubts       *batchQueue[doubt]
}

// alert asks receiver to probe suspect. successor is zero, or the node that has taken the address of suspect.
type alert struct{ receiver, suspect, successor identity.PublicKey }

func (s *Service) createWatcher() {
	s.shortages = newShortageReporter(s)
	s.watcher = &watcher{
		config: s.config, endpoint: s.Endpoint, router: s.router, store: s.Store, index: s.coholders, presence: s.presence,
		onShortage: s.shortages.reportLoss, onStaleReceipts: s.Records.ReportStaleReceipts,
		// An injected generator repeats its numbers after a restart.
		bootID:   rand.Uint64() | 1,
		listGate: rpc.NewGate(maxAnsweredLists, maxCallerLists),
		alerts:   newBatchQueue[alert](maxPendingMessages), doubts: newBatchQueue[doubt](maxPendingMessages),
	}
	s.watcher.comparer = newComparer(s.watcher, s.coholders, s.config)
	s.prober = &prober{
		watcher: s.watcher, table: s.Table,
		getOwnContact:   func() wire.Contact { return getOwnContact(s.Endpoint.Self) },
		sleepWithJitter: s.random.sleepWithJitter, drawIndex: s.random.drawIndex,
	}
}

// runWatcher does all the work of noticing lost replicas, until ctx ends.
func (s *Service) runWatcher(ctx context.Context) {
	w, throttle := s.watcher, s.Endpoint.Throttle
	learner := &learner{watcher: w, table: s.Table, findHolders: s.locator.findRecordedHolders}
	var group sync.WaitGroup
	group.Go(func() { s.prober.runProbes(ctx) })
	group.Go(func() { w.comparer.runComparisons(ctx, throttle.Wait) })
	group.Go(func() { w.alerts.consumeBatches(ctx, throttle, batchDelay, w.sendAlerts) })
	group.Go(func() { w.doubts.consumeBatches(ctx, throttle, batchDelay, w.resolveDoubts) })
	group.Go(func() { s.shortages.runReports(ctx) })
	// The first round reads only the node's own table. The second waits for no writer, only for the node to join.
	learner.learnChunks(ctx)
	for delay := s.config.getProbeTick(); s.random.sleepWithJitter(ctx, delay); delay = s.config.GetScanInterval() {
		learner.learnChunks(ctx)
	}
	group.Wait()
}

// ReportLost says that the store no longer has key, and has not handed it off. It does not block.
func (s *Service) ReportLost(key chunk.Key) {
	s.Records.ReportRemoved(key)
	for _, coholder := range s.watcher.removeChunk(key) {
		s.watcher.alerts.addItems(alert{receiver: coholder, suspect: s.Endpoint.Self.KeyPair.Public()})
	}
}

// removeChunk must follow each removal from the store. It returns the chunk's co-holders.
func (w *watcher) removeChunk(key chunk.Key) []identity.PublicKey {
	defer w.removalCount.Add(1)
	return w.index.removeChunk(key)
}

func (w *watcher) findStoredKey(position uint64) (chunk.Key, bool) {
	return w.store.FindKey(position)
}

func (w *watcher) newProbe() *wire.Repair {
	return &wire.Repair{Sender: new(w.endpoint.Self.KeyPair.Public()), SenderBootID: w.bootID}
}

// callResult is the outcome of a REPAIR request.
type callResult struct {
	// route is the one on which the holder has accepted the request, or the zero Contact.
	route wire.Contact
	// answer is nil for an ACCEPT.
	answer *wire.Holding
	// isOutdated means that the holder, or one of its relays, takes no such request.
	isOutdated bool
}

func (w *watcher) tryRoutes(ctx context.Context, holder wire.Contact, isThorough bool, request *wire.Repair) (result callResult) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	w.router.TryRoutes(ctx, holder, isThorough, func(route wire.Contact) bool {
		holding := new(wire.Holding)
		response, err := w.endpoint.CallWithBody(ctx, route, wire.Encode(request), holding, 0)
		isAccepted := response.Type == wire.TypeAccept
		switch {
		case err == nil:
			result = callResult{route: route, answer: holding}
		// Only the first release ignores a probe's query. Its relay may not have recognized it.
		case errors.Is(err, rpc.ErrOutdated), isAccepted && request.Sender != nil && request.Query != nil:
			result.isOutdated = true
			return route.Via == nil
		case isAccepted:
			result = callResult{route: route}
		}
		return result.route.HasRoute()
	})
	return result
}

// findRoute returns the route of the last probe of holder, or a contact without one.
func (w *watcher) findRoute(holder identity.PublicKey) wire.Contact {
	if tracked, _ := w.presence.findHolder(provider.GetHolderTag(holder)); tracked.State == placement.Verified {
		return tracked.Contact
	}
	return newContact(holder)
}

func (w *watcher) callHolder(ctx context.Context, holder identity.PublicKey, request *wire.Repair) (*wire.Holding, error) {
	if answer := w.tryRoutes(ctx, w.findRoute(holder), false, request).answer; answer != nil {
		return answer, nil
	}
	return nil, errNoAnswer
}

// answerProbe answers a request that has a Sender. The chunks in its list that this node stores gain the
// sender as a co-holder, which restores an index that a crash or a missed notice has left incomplete.
func (w *watcher) answerProbe(request *rpc.Request, message *wire.Repair) {
	sender := *message.Sender
	w.presence.observeProbe(sender, message.SenderBootID)
	if len(message.Shared) == 0 {
		request.Reply(w.describeStore(sender))
		return
	}
	if len(message.Shared) > wire.MaxSharedPositions {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("%d positions exceed the limit of %d", len(message.Shared), wire.MaxSharedPositions)))
		return
	}
	release := w.listGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		var missingBits big.Int
		var missing []uint64
		for index, position := range message.Shared {
			if _, isStored := w.findStoredKey(position); isStored {
				w.addCoholders(position, false, sender)
			} else {
				missingBits.SetBit(&missingBits, index, 1)
				missing = append(missing, position)
			}
		}
		answer := w.describeStore(sender)
		answer.Missing = missingBits.Bytes()
		request.Reply(answer)
		w.onStaleReceipts(missing...)
	})
}

func (w *watcher) describeStore(coholder identity.PublicKey) *wire.Holding {
	return &wire.Holding{
		BootID: w.bootID, RemovalCount: w.removalCount.Load(), SharedDigest: w.index.findNode(coholder).digest,
		CoholderCount: uint32(w.presence.getCoholderCount()),
	}
}

// recordLosses implements comparerHost.
func (w *watcher) recordLosses(holder identity.PublicKey, positions []uint64) {
	for _, position := range positions {
		w.index.removeCoholder(position, holder)
	}
	w.reportShortages(slices.Values(positions), alert{suspect: holder})
}

// expireHolder treats the replicas of an absent holder as lost.
func (w *watcher) expireHolder(holder, successor identity.PublicKey) {
	w.presence.expireHolder(holder)
	w.reportShortages(w.index.iterateShared(holder), alert{suspect: holder, successor: successor})
}

// reportShortages starts the repair of the chunks at positions, and sends template to alertFanOut of their co-holders.
func (w *watcher) reportShortages(positions iter.Seq[uint64], template alert) {
	receivers := make(map[identity.PublicKey]bool)
	var coholders []identity.PublicKey
	for position := range positions {
		key, isStored := w.findStoredKey(position)
		if !isStored {
			continue
		}
		w.onShortage(key)
		coholders, _ = w.index.appendCoholders(coholders[:0], key)
		for _, coholder := range coholders {
			if len(receivers) < alertFanOut && !w.presence.isAbsent(coholder) {
				receivers[coholder] = true
			}
		}
	}
	for receiver := range receivers {
		template.receiver = receiver
		w.alerts.addItems(template)
	}
}

func (w *watcher) sendAlerts(ctx context.Context, alerts []alert) {
	runLimited(ctx, w.endpoint.Throttle, alerts, func(pending alert) {
		request := &wire.Repair{Suspect: &pending.suspect}
		if pending.successor != (identity.PublicKey{}) {
			request.Successor = &pending.successor
		}
		if !w.presence.isAbsent(pending.receiver) {
			w.tryRoutes(ctx, w.findRoute(pending.receiver), false, request)
		}
	})
}
