package rebuild

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

// Dependencies are the parts of a storage node that rebuilding uses.
type Dependencies struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder
	Store    *store.Store
	Repair   *repair.Service
	Reader   interface {
		files.Fetcher
		files.ParityFinder
	}
	Random *rand.Rand
	Logger *slog.Logger
	// IsBlockTakenDown reports whether holders withhold the block of key from byte start to byte end.
	IsBlockTakenDown func(key chunk.Key, start, end int) bool
	// IsAuthentic reports whether a publisher, revoked or not, has signed authorization for key.
	IsAuthentic func(key chunk.Key, authorization identity.Authorization) bool
	// FindRecordedAuthorization returns the authorization in the provider records of key, or nil.
	FindRecordedAuthorization func(ctx context.Context, key chunk.Key) identity.Authorization
	// FetchShardMetadata returns the block hashes and the authorization that the holders of shard have.
	FetchShardMetadata func(ctx context.Context, shard parity.Ref) ([]byte, identity.Authorization, error)
	// StoreChunk gives data its replicas, without waiting for voters.
	StoreChunk func(ctx context.Context, data []byte, authorization identity.Authorization) error
}

// Stats are a service's backlog, and its counters since its start.
type Stats struct {
	// WaitingChunks had no live replica when this node last probed them.
	WaitingChunks int
	// ProbedChunks counts probes, and RebuiltChunks the chunks that this node has stored again.
	ProbedChunks, RebuiltChunks int64
}

// Service is safe for concurrent use.
type Service struct {
	Dependencies
	config   repair.Config
	suspects *suspectQueue
	leases   *leaseTable

	probedChunks, rebuiltChunks atomic.Int64
}

// New registers the handler of REBUILD_LEASE. Nothing is sent until Run.
func New(config repair.Config, dependencies Dependencies) *Service {
	config = config.WithDefaults()
	s := &Service{Dependencies: dependencies, config: config, suspects: newSuspectQueue(config), leases: newLeaseTable(getLeaseDuration(config))}
	rpc.Handle(s.Endpoint, s.handleLease)
	return s
}

// Run watches the node's parity lists until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { newWatcher(s).runPasses(ctx) })
	s.runRebuilds(ctx)
	group.Wait()
}

// GetStats returns a snapshot of the counters.
func (s *Service) GetStats() Stats {
	return Stats{WaitingChunks: s.suspects.countSuspects(), ProbedChunks: s.probedChunks.Load(), RebuiltChunks: s.rebuiltChunks.Load()}
}

func (s *Service) probeChunk(ctx context.Context, key chunk.Key) (repair.Liveness, error) {
	s.probedChunks.Add(1)
	return s.Repair.ProbeChunk(ctx, key)
}
