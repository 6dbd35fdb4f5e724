// Package server answers requests. Every handler replies at once, or takes a bounded share of a
// gate and replies from a goroutine, so that overload yields rejections and never an unanswered request.
package server

import (
	"log/slog"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// Storage is the part of a server that a client lacks.
type Storage struct {
	StoreConfig
	RecordConfig
	Relay *nat.Relay
	Map   *placement.Map
}

// Config holds the parameters of New.
type Config struct {
	Endpoint   *rpc.Endpoint
	Authorizer *identity.Authorizer
	ReadConfig
	// Storage is nil for a client, which serves only its cache.
	Storage *Storage
	Logger  *slog.Logger
}

// Server holds the state of the request handlers.
type Server struct {
	Config
	readState
	storeState
	recordState
}

// New registers the handlers with config.Endpoint.
func New(config Config) *Server {
	s := &Server{Config: config}
	rpc.Handle(s.Endpoint, s.handlePing)
	rpc.Handle(s.Endpoint, s.handleFindNode)
	s.registerReadHandlers()
	if disk.IsAvailable && s.Storage != nil {
		s.registerStoreHandlers()
		s.registerRecordHandlers()
	}
	return s
}
