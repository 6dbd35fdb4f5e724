package catalog

import (
	"context"
	"log/slog"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Config holds the parameters of NewService.
type Config struct {
	Network    *identity.Network
	Endpoint   *rpc.Endpoint
	Finder     *lookup.Finder
	Voters     *voter.Service
	Authorizer *identity.Authorizer
	StartFetch func(context.Context, download.Request) <-chan download.Result
	// MergeRevocations adds a peer's revocations to Authorizer, and reports whether the peer answered.
	MergeRevocations func(context.Context, wire.Contact) bool
	// IsTakenDown, if set, reports whether a takedown withholds a block in [start, end) of a chunk.
	IsTakenDown func(key chunk.Key, start, end int) bool
	// A client leaves the other fields nil.
	Store             *store.Store
	Table             *provider.Table
	Refusals          *Refusals
	GetCompleteRegion func() keyspace.Set
	IsJoined          func() bool
	FS                disk.FS
	Directory         string
	Logger            *slog.Logger
}

// Service is a node's part of the catalog. Its only stored state and background work are those of PersistDepartures
// and CopyDepartures.
type Service struct {
	Config
	verifier verifier
	cache    *entryCache
	gate     *rpc.Gate

	departures *departureTracker
	// savedDepartures is the content of the file. PersistDepartures owns it.
	savedDepartures []byte
}

// NewService registers the handlers of a storage node.
func NewService(config Config) *Service {
	s := &Service{Config: config, verifier: newVerifier(config.Network)}
	s.cache = newEntryCache(s.verifier, config.StartFetch)
	if config.Table != nil {
		s.loadDepartures()
		s.gate = rpc.NewGate(maxQueryCount, maxCallerQueryCount)
		rpc.Handle(config.Endpoint, s.handleQuery)
		rpc.Handle(config.Endpoint, s.handleDepartures)
	}
	return s
}
