package lumen

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/repair"
)

// The methods of the control socket.
const (
	methodNetwork       = "network"
	methodStatus        = "status"
	methodPeers         = "peers"
	methodDrain         = "drain"
	methodCancelDrain   = "cancel_drain"
	methodCheck         = "check"
	methodRepair        = "repair"
	methodSpace         = "space"
	methodParity        = "parity"
	methodSave          = "save"
	methodRestore       = "restore"
	methodRevocations   = "revocations"
	methodRevocationSet = "revocation_set"

	methodRecordedAuthorization = "recorded_authorization"
)

func (n *Node) buildHandlers() map[string]control.Handler {
	return n.addCatalogHandlers(map[string]control.Handler{
		methodNetwork: control.NewHandler(func(context.Context, any, []byte) ([]byte, error) { return n.network.Format(), nil }),
		methodStatus:  control.NewHandler(func(context.Context, any, []byte) (Status, error) { return n.GetStatus(), nil }),
		methodPeers:   control.NewHandler(func(context.Context, any, []byte) ([]Peer, error) { return n.ListPeers(), nil }),
		methodDrain: control.NewHandler(func(ctx context.Context, keptBytes int64, _ []byte) (any, error) {
			return nil, n.Drain(ctx, keptBytes)
		}),
		methodCancelDrain: control.NewHandler(func(ctx context.Context, _ any, _ []byte) (any, error) {
			return nil, n.node.CancelDrain(ctx)
		}),
		methodCheck: control.NewHandler(func(ctx context.Context, key ChunkKey, _ []byte) (repair.Health, error) {
			return n.node.CheckChunk(ctx, key)
		}),
		methodRepair: control.NewHandler(func(ctx context.Context, key ChunkKey, _ []byte) (repair.Health, error) {
			return n.node.RepairChunk(ctx, key)
		}),
		methodSpace: control.NewHandler(func(ctx context.Context, size int64, _ []byte) (any, error) {
			return nil, n.node.CheckSpace(ctx, size)
		}),
		methodParity: control.NewHandler(func(ctx context.Context, query parity.Query, _ []byte) ([]parity.Ref, error) {
			return n.node.FindParityLists(ctx, query)
		}),
		methodSave: control.NewHandler(func(ctx context.Context, authorization identity.Authorization, data []byte) (SavedChunk, error) {
			return n.node.SaveAuthorizedChunk(ctx, data, authorization)
		}),
		methodRestore: control.NewHandler(func(ctx context.Context, authorization identity.Authorization, data []byte) (SavedChunk, error) {
			return n.node.RestoreChunk(ctx, data, authorization)
		}),
		methodRecordedAuthorization: control.NewHandler(func(ctx context.Context, key ChunkKey, _ []byte) (identity.Authorization, error) {
			return n.node.FindRecordedAuthorization(ctx, key)
		}),
		methodConfirms:      control.NewHandler(func(context.Context, any, []byte) (any, error) { return nil, nil }),
		methodRevocationSet: control.NewHandler(func(context.Context, any, []byte) ([]byte, error) { return n.node.GetRevocationSet().Encode(), nil }),
		methodRevocations: control.NewHandler(func(ctx context.Context, signed []byte, _ []byte) (any, error) {
			return nil, n.node.PublishRevocations(ctx, signed)
		}),
	})
}

// NodeConnection reaches a node in another process, through a Unix socket in its data directory
// that only the node's user can open. It is safe for concurrent use, and needs no closing.
type NodeConnection struct {
	backend remoteBackend
}

// ConnectNode finds the node that runs in dataDirectory. The error wraps [ErrNoNode] if none responds.
func ConnectNode(ctx context.Context, dataDirectory string) (*NodeConnection, error) {
	client := control.NewClient(dataDirectory)
	if err := client.Ping(ctx); err != nil {
		return nil, err
	}
	text, err := callNode[[]byte](ctx, client, methodNetwork, nil, nil)
	if err != nil {
		return nil, err
	}
	network, err := ParseNetwork(text)
	if err != nil {
		return nil, fmt.Errorf("network of the node in %s: %w", dataDirectory, err)
	}
	return &NodeConnection{backend: remoteBackend{Client: client, network: network, blocklist: new(remoteBlocklist)}}, nil
}

func callNode[Result any](ctx context.Context, client *control.Client, method string, arguments any, body []byte) (result Result, err error) {
	err = client.Call(ctx, method, arguments, body, &result)
	return result, err
}

// Network returns the node's network.
func (c *NodeConnection) Network() *Network { return c.backend.network }

// HasRevocations reports whether the node knows every revocation and cutoff of network. Its clients
// apply only those that it knows.
func (c *NodeConnection) HasRevocations(ctx context.Context, network *Network) bool {
	if len(network.Revocations) == 0 || bytes.Equal(network.Revocations, c.backend.network.Revocations) {
		return true
	}
	encoded, err := callNode[[]byte](ctx, c.backend.Client, methodRevocationSet, nil, nil)
	if err != nil {
		return false
	}
	known, err := network.DecodeRevocationSet(encoded)
	return err == nil && len(identity.NewAuthorizer(network).GetRevocationSet().ListKeysAbsentFrom(known)) == 0
}

// NewClient returns a client that uses the node's peers, cache and bandwidth caps. timeout is as
// in [ClientOptions].
func (c *NodeConnection) NewClient(timeout time.Duration) *Client {
	return c.NewClientWithOptions(ClientOptions{Timeout: timeout})
}

// NewClientWithOptions is like [NodeConnection.NewClient]. Of options, only Timeout and MemoryLimit apply.
func (c *NodeConnection) NewClientWithOptions(options ClientOptions) *Client {
	backend := c.backend
	backend.Client = backend.WithTimeout(options.Timeout)
	return newClientWithOptions(backend.network, backend, options)
}

// GetStatus calls [Node.GetStatus].
func (c *NodeConnection) GetStatus(ctx context.Context) (Status, error) {
	return callNode[Status](ctx, c.backend.Client, methodStatus, nil, nil)
}

// ListPeers calls [Node.ListPeers].
func (c *NodeConnection) ListPeers(ctx context.Context) ([]Peer, error) {
	return callNode[[]Peer](ctx, c.backend.Client, methodPeers, nil, nil)
}

// Drain calls [Node.Drain].
func (c *NodeConnection) Drain(ctx context.Context, keptBytes int64) error {
	return c.backend.Call(ctx, methodDrain, keptBytes, nil, new(any))
}

// CancelDrain lets a drained node accept chunks again.
func (c *NodeConnection) CancelDrain(ctx context.Context) error {
	return c.backend.Call(ctx, methodCancelDrain, nil, nil, new(any))
}

type remoteBackend struct {
	*control.Client
	network   *Network
	blocklist *remoteBlocklist
}

// SaveChunk signs in this process, so the node never sees the publisher's private key.
func (b remoteBackend) SaveChunk(ctx context.Context, data []byte, publisher *Publisher) (SavedChunk, error) {
	return b.SaveAuthorizedChunk(ctx, data, publisher.Authorize(b.network.ID, chunk.Sum(data)))
}

func (b remoteBackend) SaveAuthorizedChunk(ctx context.Context, data []byte, authorization identity.Authorization) (SavedChunk, error) {
	return callNode[SavedChunk](ctx, b.Client, methodSave, authorization, data)
}

func (b remoteBackend) RestoreChunk(ctx context.Context, data []byte, authorization identity.Authorization) (SavedChunk, error) {
	return callNode[SavedChunk](ctx, b.Client, methodRestore, authorization, data)
}

func (b remoteBackend) FindRecordedAuthorization(ctx context.Context, key ChunkKey) (identity.Authorization, error) {
	return callNode[identity.Authorization](ctx, b.Client, methodRecordedAuthorization, key, nil)
}

func (b remoteBackend) CheckSpace(ctx context.Context, size int64) error {
	return b.Call(ctx, methodSpace, size, nil, new(any))
}

func (b remoteBackend) FindParityLists(ctx context.Context, query parity.Query) ([]parity.Ref, error) {
	return callNode[[]parity.Ref](ctx, b.Client, methodParity, query, nil)
}

func (b remoteBackend) CheckChunk(ctx context.Context, key ChunkKey) (repair.Health, error) {
	return callConfirmed[repair.Health](ctx, b, methodCheck, key)
}

func (b remoteBackend) RepairChunk(ctx context.Context, key ChunkKey) (repair.Health, error) {
	return callConfirmed[repair.Health](ctx, b, methodRepair, key)
}

func (b remoteBackend) PublishRevocations(ctx context.Context, signed []byte) error {
	_, err := callConfirmed[any](ctx, b, methodRevocations, signed)
	return err
}
