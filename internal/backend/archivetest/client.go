package archivetest

import (
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
)

// Client is a public client, with its Backend and a Checker that has a cache of its own.
type Client struct {
	*lumen.Client
	Backend backend.Backend
	Checker *audit.Checker
}

// NewClient returns a client of local, which is an emulated node or a wrapper that injects faults.
func NewClient(network *lumen.Network, local backend.Backend, timeout time.Duration) *Client {
	memory := files.NewMemory(files.DefaultMemoryLimit)
	return &Client{
		Client:  backend.NewPublicClient(network, local, timeout).(*lumen.Client),
		Backend: local,
		Checker: &audit.Checker{
			Backend: local, Network: network, Resolver: memory.NewResolver(local, timeout), Memory: memory,
			Catalog: catalog.Client{Backend: local, Network: network.ID, Timeout: timeout}, Timeout: timeout,
		},
	}
}
