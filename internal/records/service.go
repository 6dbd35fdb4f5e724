package records

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

// Config holds the parameters of New.
type Config struct {
	Endpoint   *rpc.Endpoint
	Finder     *lookup.Finder
	Authorizer *identity.Authorizer
	Table      *provider.Table
	Store      *store.Store
	// LegacyPath is the file that Table.ImportLegacy reads at each start.
	LegacyPath string
	// IsJoined reports whether the routing table has the node's neighbors.
	IsJoined func() bool
	// AreVotersReachable reports whether all but 4 voters of the node's shard answer.
	AreVotersReachable func(context.Context) bool
	// GetAbsence returns the running time for which this node has failed to reach a holder.
	GetAbsence func(provider.HolderTag) (absence time.Duration, isKnown bool)
	// AbsenceTimeout is the absence after which repair replaces a holder.
	AbsenceTimeout time.Duration
	// AuditInterval is how often the node compares its chunks with every table that should list them.
	AuditInterval time.Duration
	Random        *rand.Rand
	Logger        *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	Config
	startTime               time.Time
	replica                 *reconcile.Replica
	auditDue, withdrawalDue chan struct{}
	claimDue                chan struct{}
	auditSlot               *semaphore.Weighted
	isLeaving               atomic.Bool
	// handoverSequence is the sequence number of the node's record when it announced its handover, or 0.
	handoverSequence atomic.Uint64
	// updateHandoverAnnouncement owns both schedules. retractions is nil until a drain is canceled.
	announcements, retractions announcementSchedule
	// hasFullNeighbors tells runHandover that a sample of the closest tables was all full.
	hasFullNeighbors atomic.Bool
	hasRemovedChunks atomic.Bool
	isCaughtUp       atomic.Bool
	hasAudited       atomic.Bool

	mu sync.Mutex // Guards Random and the fields below.
	// copied has the keys that this node is close to, and whose records it has copied.
	copied keyspace.Set
	// suspect has the keys of which tables may have a receipt that the next audit must withdraw.
	suspect keyspace.Set
	// claimed is like suspect, for the unproved claims of peers.
	claimed keyspace.Set
	absent  map[provider.HolderTag]absentHolder
}

// New registers the handlers of a storage node. Nothing is sent until Run.
func New(config Config) *Service {
	s := &Service{
		Config: config, startTime: time.Now(),
		auditDue: make(chan struct{}, 1), withdrawalDue: make(chan struct{}, 1), auditSlot: semaphore.NewWeighted(1),
		claimDue: make(chan struct{}, 1),
		absent:   make(map[provider.HolderTag]absentHolder),
		replica:  &reconcile.Replica{Table: config.Table, Authorizer: config.Authorizer, Network: config.Endpoint.Self.Network},
	}
	s.replica.IsUnreachable = func(holder provider.HolderTag) bool {
		absence, _ := s.GetAbsence(holder)
		return absence > 0
	}
	s.replica.Register(s.Endpoint)
	rpc.Handle(s.Endpoint, s.handleNeighbor)
	s.setLeaving(s.Store.IsDrained())
	return s
}

// Run maintains the records until ctx ends.
func (s *Service) Run(ctx context.Context) {
	if !s.Table.WaitUntilLoaded(ctx) {
		return
	}
	if err := s.Table.ImportLegacy(ctx, s.LegacyPath); err != nil && ctx.Err() == nil {
		s.Logger.Warn("cannot import provider records; they will be copied from neighbors", "file", s.LegacyPath, "error", err)
	}
	var group sync.WaitGroup
	for _, run := range []func(context.Context){s.runCopier, s.runAuditor, s.runSpotChecks, s.runHandover, s.runExpiry} {
		group.Go(func() { run(ctx) })
	}
	group.Wait()
}

// IsCaughtUp reports whether a directly reachable node has copied its neighbors' records since its start.
func (s *Service) IsCaughtUp() bool { return s.isCaughtUp.Load() || s.isLeaving.Load() }

// isReachable reports whether anyone can dial this node, without which nobody asks for its records.
func (s *Service) isReachable() bool {
	record, _ := s.Endpoint.Self.GetRecord()
	return record.Address.IsValid()
}

// forkRandom returns a generator for one goroutine.
func (s *Service) forkRandom() *rand.Rand {
	s.mu.Lock()
	defer s.mu.Unlock()
	return rand.New(rand.NewPCG(s.Random.Uint64(), s.Random.Uint64()))
}

// addJitter keeps the nodes of a network out of phase.
func (s *Service) addJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(s.forkRandom().Int64N(int64(mean)))
}
