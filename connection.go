package lumen

import (
	"context"
	"maps"
	"time"

	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/control"
)

// The methods of the control socket that are no part of a [backend.Backend].
const (
	methodStatus      = "status"
	methodPeers       = "peers"
	methodDrain       = "drain"
	methodCancelDrain = "cancel_drain"
)

func (n *Node) buildHandlers() map[string]control.Handler {
	handlers := backend.NewHandlers(n.node, n.network)
	maps.Copy(handlers, map[string]control.Handler{
		methodStatus: control.NewHandler(func(context.Context, any, []byte) (Status, error) { return n.GetStatus(), nil }),
		methodPeers:  control.NewHandler(func(context.Context, any, []byte) ([]Peer, error) { return n.ListPeers(), nil }),
		methodDrain: control.NewHandler(func(ctx context.Context, keptBytes int64, _ []byte) (any, error) {
			return nil, n.Drain(ctx, keptBytes)
		}),
		methodCancelDrain: control.NewHandler(func(ctx context.Context, _ any, _ []byte) (any, error) {
			return nil, n.node.CancelDrain(ctx)
		}),
	})
	return handlers
}

// NodeConnection reaches a node in another process, through a Unix socket in its data directory
// that only the node's user can open. It is safe for concurrent use, and needs no closing.
type NodeConnection struct {
	backend backend.Remote
}

// ConnectNode finds the node that runs in dataDirectory. The error wraps [ErrNoNode] if none responds.
func ConnectNode(ctx context.Context, dataDirectory string) (*NodeConnection, error) {
	remote, err := backend.Connect(ctx, dataDirectory)
	if err != nil {
		return nil, err
	}
	return &NodeConnection{backend: remote}, nil
}

// Network returns the node's network.
func (c *NodeConnection) Network() *Network { return c.backend.Network }

// HasRevocations reports whether the node knows every revocation and cutoff of network. Its clients
// apply only those that it knows.
func (c *NodeConnection) HasRevocations(ctx context.Context, network *Network) bool {
	return c.backend.HasRevocations(ctx, network)
}

// NewClient returns a client that uses the node's peers, cache and bandwidth caps. timeout is as
// in [ClientOptions].
func (c *NodeConnection) NewClient(timeout time.Duration) *Client {
	return c.NewClientWithOptions(ClientOptions{Timeout: timeout})
}

// NewClientWithOptions is like [NodeConnection.NewClient]. Of options, only Timeout and MemoryLimit apply.
func (c *NodeConnection) NewClientWithOptions(options ClientOptions) *Client {
	remote := c.backend
	remote.Client = remote.WithTimeout(options.Timeout)
	return newClientWithOptions(remote.Network, remote, options)
}

// GetStatus calls [Node.GetStatus].
func (c *NodeConnection) GetStatus(ctx context.Context) (Status, error) {
	return backend.Call[Status](ctx, c.backend.Client, methodStatus, nil, nil)
}

// ListPeers calls [Node.ListPeers].
func (c *NodeConnection) ListPeers(ctx context.Context) ([]Peer, error) {
	return backend.Call[[]Peer](ctx, c.backend.Client, methodPeers, nil, nil)
}

// Drain calls [Node.Drain].
func (c *NodeConnection) Drain(ctx context.Context, keptBytes int64) error {
	return c.backend.Call(ctx, methodDrain, keptBytes, nil, new(any))
}

// CancelDrain lets a drained node accept chunks again.
func (c *NodeConnection) CancelDrain(ctx context.Context) error {
	return c.backend.Call(ctx, methodCancelDrain, nil, nil, new(any))
}

// HasCatalog is false for a node of an earlier release. Its clients cannot list, resolve or record
// entries: use [NewClient] instead.
func (c *NodeConnection) HasCatalog(ctx context.Context) bool {
	return c.backend.CheckCatalog(ctx) == nil
}
