// Package repair keeps saved chunks alive without a coordinator or their publisher. The owners of
// a key's records watch its holders and tell one of them when replicas are missing; holders copy
// chunks, keep their own records up to date, scrub their disks, and hand chunks off when they
// drain. docs/maintenance.md describes the protocol.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/catchup"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Dependencies are the parts of a node that maintenance uses. A client has only the first two.
type Dependencies struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder

	Uploader *upload.Uploader
	Store    *store.Store
	Table    *provider.Table
	Catchup  *catchup.Service
	Logger   *slog.Logger
}

// Stats are a service's counters since its start.
type Stats struct {
	// QueuedChunks wait for repair by this node.
	QueuedChunks int
	// CreatedReplicas and CreatedBytes count the replicas that this node has made for repair.
	CreatedReplicas, CreatedBytes int64
	ScrubbedChunks                int64
}

// Service is safe for concurrent use.
type Service struct {
	Dependencies
	config Config
	queue  *queue
	// auditDue and drainSlot have capacity 1. drainSlot is full while chunks may be retired.
	auditDue, drainSlot chan struct{}

	createdReplicas, createdBytes, scrubbedChunks atomic.Int64

	mu sync.Mutex
	// removedKeys are chunks whose receipts the next audit has to withdraw.
	removedKeys []chunk.Key
	// unreachableAt is when a check last failed to reach each holder.
	unreachableAt map[identity.NodeID]time.Time
}

// New registers the REPAIR handler of a storage node. Nothing is sent until Run.
func New(config Config, dependencies Dependencies) *Service {
	dependencies.Logger = cmp.Or(dependencies.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		Dependencies: dependencies, config: config.WithDefaults(), queue: newQueue(),
		auditDue: make(chan struct{}, 1), drainSlot: make(chan struct{}, 1), unreachableAt: make(map[identity.NodeID]time.Time),
	}
	if s.Store != nil {
		rpc.Handle(s.Endpoint, s.handleRepair)
	}
	return s
}

// Run does a storage node's maintenance until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, run := range []func(context.Context){s.runMonitor, s.runWorker, s.runAuditor, s.runScrubber} {
		group.Go(func() { run(ctx) })
	}
	group.Wait()
}

// GetStats returns a snapshot of the counters.
func (s *Service) GetStats() Stats {
	return Stats{
		QueuedChunks: s.queue.Len(), CreatedReplicas: s.createdReplicas.Load(),
		CreatedBytes: s.createdBytes.Load(), ScrubbedChunks: s.scrubbedChunks.Load(),
	}
}

// ReportRemoved schedules the withdrawal of a chunk that the store no longer has.
func (s *Service) ReportRemoved(key chunk.Key) {
	s.addRemovedKey(key)
	rpc.Signal(s.auditDue)
}

// reportStaleReceipt schedules an audit for a key of which a peer claims to have this node's receipt.
// The claim is unproved, and each key can cost a lookup and an exchange with 20 owners.
func (s *Service) reportStaleReceipt(key chunk.Key) {
	const maxReportedKeys = 8
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.removedKeys) < maxReportedKeys {
		s.removedKeys = append(s.removedKeys, key)
	}
	rpc.Signal(s.auditDue)
}

func (s *Service) addRemovedKey(key chunk.Key) {
	// An audit covers whole ranges, so a sample of the keys leads it to all of them.
	const maxRemovedKeys = 1024
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.removedKeys) < maxRemovedKeys {
		s.removedKeys = append(s.removedKeys, key)
	} else {
		s.removedKeys[rand.N(maxRemovedKeys)] = key
	}
}
