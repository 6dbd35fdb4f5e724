// Package server answers requests. Every handler replies at once, or takes a bounded share of a
// gate and replies from a goroutine, so that overload yields rejections and never silence.
package server

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Ownership tells for which keys this node's answers count toward quorums.
type Ownership interface {
	IsOwner(chunk.Key) bool
	CountMembers() int
}

// Storage is the part of a server that a client lacks.
type Storage struct {
	Store     *store.Store
	Providers *provider.Table
	Ownership Ownership
	Relay     *nat.Relay
}

// Config holds the parameters of New.
type Config struct {
	Endpoint     *rpc.Endpoint
	Authorizer   *identity.Authorizer
	Cache        *cache.Cache
	CacheRecords *hotkey.Records
	// Spreader is nil before version 3.
	Spreader *hotkey.Spreader
	// DisableSpreading stops the node from naming caches, for control runs.
	DisableSpreading bool
	// Storage is nil for a client, which serves only its cache.
	Storage *Storage
	Logger  *slog.Logger
}

// Server holds the state of the request handlers.
type Server struct {
	Config
	readGate, storeGate, recordGate *rpc.Gate
	// stalledReadCount is the number of disk reads that have outlasted diskReadTimeout.
	stalledReadCount atomic.Int32
	servedBytes      atomic.Int64
	copyPriority     copyPriority
	urgency          urgency
	readAhead        readAhead
	arrivals         arrivalTable
	crowd            crowdDetector
	// diskFullAt is when a write within the quota last found the disk full, or nil after a success.
	diskFullAt atomic.Pointer[time.Time]
}

// New registers the handlers with config.Endpoint.
func New(config Config) *Server {
	s := &Server{
		Config:     config,
		readGate:   rpc.NewGate(maxReadBytes, maxCallerReadBytes),
		storeGate:  rpc.NewGate(maxStoreBytes, maxCallerStoreBytes),
		recordGate: rpc.NewGate(maxRecordRequests, maxCallerRecordRequests),
	}
	rpc.Handle(s.Endpoint, s.handlePing)
	rpc.Handle(s.Endpoint, s.handleFindNode)
	rpc.Handle(s.Endpoint, s.handleGet)
	if s.Storage != nil {
		rpc.Handle(s.Endpoint, s.handleStore)
		rpc.Handle(s.Endpoint, s.handleAddProvider)
	}
	return s
}

// GetServedBytes returns the bytes of chunk data that have been queued for readers.
func (s *Server) GetServedBytes() int64 { return s.servedBytes.Load() }

func (s *Server) handlePing(request *rpc.Request, ping *wire.Ping) {
	serial, _ := s.Authorizer.GetRevocations()
	s.Endpoint.AnswerPing(request, ping, serial)
}
