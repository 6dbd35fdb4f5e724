package repair

import (
	"context"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/records"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Dependencies are the parts of a node that maintenance uses.
type Dependencies struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder
	Uploader *upload.Uploader
	Random   *rand.Rand
	Logger   *slog.Logger
	// ConfirmTakedown reports whether a takedown explains why holder withholds blocks of key.
	ConfirmTakedown func(ctx context.Context, holder wire.Contact, key chunk.Key, blockIndex int) bool

	// A client has a nil Store, and needs none of the rest.
	Store   *store.Store
	Table   *provider.Table
	Records *records.Service
	// GetDenylistedBlocks returns a bit for each block of key that this node withholds without a takedown.
	// GetAllDenylistedBlocks includes the denylisted blocks that are taken down, since a takedown can be undone.
	GetDenylistedBlocks, GetAllDenylistedBlocks func(key chunk.Key, size int) *big.Int
	// GetUnpromisedBlocks returns the blocks for which this node signs no handoff.
	GetUnpromisedBlocks func(key chunk.Key, size int) *big.Int
	// LeaveSeats returns once other nodes have taken over this node's duties as a voter.
	LeaveSeats func(context.Context) error
	// FetchAuthorization gets the authorization of a damaged replica from its other holders.
	FetchAuthorization func(ctx context.Context, key chunk.Key, size int) (identity.Authorization, error)
	// IsAbandoned reports whether the publisher of authorization is revoked, and the voters deny that key was saved.
	IsAbandoned func(ctx context.Context, key chunk.Key, authorization identity.Authorization) bool
	// MarkSaved tries to write the mark of a chunk that has 5 signers now. If it had fewer before, its upload may
	// have been interrupted, and without a mark no node would accept it after its publisher's revocation.
	// It returns an error only if a retry can succeed.
	MarkSaved func(ctx context.Context, key chunk.Key, authorization identity.Authorization) error
	// FS and Directory locate the state files.
	FS        disk.FS
	Directory string
}

// Stats are a service's backlog, and its counters since its start.
type Stats struct {
	// QueuedChunks wait for repair by this node, and QueuedBytes is the size of their missing replicas.
	QueuedChunks int
	QueuedBytes  int64
	// ExpectedDuration is the time that this node alone would take for the backlog.
	ExpectedDuration time.Duration
	// CreatedReplicas and CreatedBytes count the replicas that this node has made for repair.
	CreatedReplicas, CreatedBytes int64
	ScrubbedChunks                int64
}

// Service assembles the mechanisms of maintenance, and is safe for concurrent use.
type Service struct {
	Dependencies
	config Config
	random *lockedRandom

	// These examine a chunk on request. A client has no others.
	router   *lookup.Router
	locator  holderLocator
	surveyor *surveyor
	restorer healthRestorer

	// These observe the holders of this node's chunks and records.
	presence   *presenceTracker
	coholders  *coholderIndex
	massLosses *massLossDetector
	assessor   *assessor
	watcher    *watcher
	prober     *prober
	scrubber   *scrubber
	saver      *stateSaver

	// These turn a shortage into a task.
	shortages *shortageReporter
	reports   reportSender
	intake    taskIntake
	queue     *queue

	// These answer peers.
	local     *localHolder
	verifier  *replicaVerifier
	rewriters *rewriterAdmission

	// These copy and move replicas.
	budget *budget
	copier *copier
	marks  *markWriter
	drain  *drainer
	mover  *replicaMover
}

// New loads the state of a storage node and registers its REPAIR handler. Nothing is sent until Run.
func New(config Config, dependencies Dependencies) *Service {
	s := &Service{
		Dependencies: dependencies, config: config.WithDefaults(), random: &lockedRandom{source: dependencies.Random},
		locator: holderLocator{endpoint: dependencies.Endpoint, finder: dependencies.Finder},
		router:  lookup.NewRouter(dependencies.Finder),
	}
	s.surveyor = newSurveyor(s.router, s.locator, &replicaProver{
		endpoint: s.Endpoint, random: s.random, slots: semaphore.NewWeighted(maxConcurrentProofs), confirmTakedown: s.ConfirmTakedown,
	})
	s.restorer = healthRestorer{endpoint: s.Endpoint, queryHolder: s.surveyor.queryHolder}
	if !disk.IsAvailable || s.Store == nil {
		return s
	}
	s.presence = newPresenceTracker(s.config)
	s.coholders = newCoholderIndex(func(position uint64) bool {
		_, isStored := s.Store.FindKey(position)
		return isStored
	})
	s.massLosses = newMassLossDetector(s.config.GetPolicy(), nil)
	s.assessor = &assessor{
		config: s.config, policy: s.config.GetPolicy(), endpoint: s.Endpoint, store: s.Store,
		presence: s.presence, coholders: s.coholders, massLosses: s.massLosses,
	}
	s.queue = newQueue()
	s.intake = taskIntake{queue: s.queue, store: s.Store, getReplicaCount: s.assessor.getReplicaCount, onStaleReceipts: s.Records.ReportStaleReceipts}
	s.restorer.enqueueRequest = s.intake.enqueueRequest
	s.reports = reportSender{endpoint: s.Endpoint, router: s.router, enqueueRequest: s.intake.enqueueRequest}
	s.budget = newBudget(func() int64 { return computeRepairRate(s.config.Rate, s.Endpoint) })
	s.rewriters = newRewriterAdmission(func(key chunk.Key) bool { return hasReplica(s.Store, key) }, s.findRewriters)
	s.local = &localHolder{
		store: s.Store, coholders: s.coholders, presence: s.presence, queue: s.queue,
		getDenylistedBlocks: s.GetDenylistedBlocks, getUnpromisedBlocks: s.GetUnpromisedBlocks,
	}
	s.verifier = newReplicaVerifier(s.local)
	s.marks = newMarkWriter(s.markStoredChunk)
	s.scrubber = &scrubber{store: s.Store, interval: s.config.ScrubInterval, logger: s.Logger, waitForTurn: s.Endpoint.Throttle.Wait}
	s.scrubber.cursor.Store(new(store.Location))
	s.saver = &stateSaver{
		config: s.config, fs: s.FS, directory: s.Directory, store: s.Store, logger: s.Logger,
		presence: s.presence, coholders: s.coholders, massLosses: s.massLosses, scrubCursor: &s.scrubber.cursor, hasDeparted: s.assessor.hasDeparted,
	}
	s.saver.loadTimers()
	s.createWatcher()
	s.surveyor.local = s.local
	s.surveyor.isKnownAbsent = s.prober.isKnownAbsent
	s.createCopier()
	s.createDrainer()
	s.mover = &replicaMover{
		config: s.config, endpoint: s.Endpoint, finder: s.Finder, store: s.Store, random: s.random,
		assessor: s.assessor, budget: s.budget, drain: s.drain, queryHolder: s.surveyor.queryHolder,
	}
	if s.Store.GetIndexError() == nil {
		s.saver.loadCoholders()
	}
	rpc.Handle(s.Endpoint, s.handleRepair)
	return s
}

// Run does a storage node's maintenance until ctx ends.
func (s *Service) Run(ctx context.Context) {
	if !s.Store.WaitForIndex(ctx) {
		return
	}
	if !s.saver.hasCoholders.Load() {
		s.saver.loadCoholders()
	}
	if !s.Table.WaitUntilLoaded(ctx) {
		return
	}
	var group sync.WaitGroup
	for _, run := range []func(context.Context){
		s.drain.unretireChunks, s.runWatcher, newMonitor(s).runScans, s.scrubber.runPasses, s.saver.runSaver, s.mover.runRebalancer,
		s.marks.runRetries,
	} {
		group.Go(func() { run(ctx) })
	}
	for range workerCount {
		group.Go(func() { s.copier.runWorker(ctx) })
	}
	for range rewriterSurveyCount {
		group.Go(func() { s.rewriters.runSurveys(ctx) })
	}
	group.Wait()
	_ = s.marks.writes.Wait() // The writes return no error.
}

// GetStats returns a snapshot of a storage node's counters.
func (s *Service) GetStats() Stats {
	stats := Stats{CreatedReplicas: s.copier.createdReplicas.Load(), CreatedBytes: s.copier.createdBytes.Load(), ScrubbedChunks: s.scrubber.readCount.Load()}
	stats.QueuedChunks, stats.QueuedBytes = s.queue.measureBacklog()
	stats.ExpectedDuration = s.budget.estimateDuration(stats.QueuedBytes + int64(stats.QueuedChunks)*proofSurveyBytes)
	return stats
}

// GetAbsence returns the running time for which a holder has failed every probe while this node was
// connected, or 0 if it is present. isKnown is false if it has not been probed, or is outdated.
func (s *Service) GetAbsence(tag provider.HolderTag) (absence time.Duration, isKnown bool) {
	return s.presence.findProbedAbsence(tag)
}

// hasReplica also works in a client, whose replicas are nil.
func hasReplica(replicas *store.Store, key chunk.Key) bool {
	if replicas == nil {
		return false
	}
	_, isStored := replicas.GetSize(key)
	return isStored
}

// getOwnContact returns this node as the planner sees it. Behind NAT, its relay is a placeholder.
func getOwnContact(self *rpc.Self) wire.Contact {
	record, _ := self.GetRecord()
	contact := wire.NewContact(record)
	if !contact.HasRoute() {
		contact.Via = new(wire.Contact)
	}
	return contact
}

// lockedRandom serializes the use of the node's generator.
type lockedRandom struct {
	mu     sync.Mutex
	source *rand.Rand
}

// drawIndex returns a uniform number from 0 to count - 1.
func (r *lockedRandom) drawIndex(count int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.source.IntN(count)
}

// sleepWithJitter keeps the nodes of a network out of phase. It returns false if ctx ends.
func (r *lockedRandom) sleepWithJitter(ctx context.Context, mean time.Duration) bool {
	return rpc.Sleep(ctx, mean*time.Duration(750+r.drawIndex(500))/1000)
}
