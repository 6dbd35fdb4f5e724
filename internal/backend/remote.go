package backend

import (
	"bytes"
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/control"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/upload"
)

// The methods of the control socket.
const (
	methodNetwork       = "network"
	methodCheck         = "check"
	methodRepair        = "repair"
	methodSpace         = "space"
	methodParity        = "parity"
	methodSave          = "save"
	methodRestore       = "restore"
	methodRevocations   = "revocations"
	methodRevocationSet = "revocation_set"

	methodRecordedAuthorization = "recorded_authorization"
	methodUsage                 = "usage"
	methodRaiseReplicaCount     = "raise_replica_count"
)

type replicaCountArguments struct {
	Key   chunk.Key
	Count int
}

// NewHandlers returns the handlers with which local serves a [Remote].
func NewHandlers(local *node.Node, network *identity.Network) map[string]control.Handler {
	return addCatalogHandlers(local, map[string]control.Handler{
		methodNetwork: control.NewHandler(func(context.Context, any, []byte) ([]byte, error) { return network.Format(), nil }),
		methodCheck: control.NewHandler(func(ctx context.Context, key chunk.Key, _ []byte) (repair.Health, error) {
			return local.CheckChunk(ctx, key)
		}),
		methodRepair: control.NewHandler(func(ctx context.Context, key chunk.Key, _ []byte) (repair.Health, error) {
			return local.RepairChunk(ctx, key)
		}),
		methodSpace: control.NewHandler(func(ctx context.Context, size int64, _ []byte) (any, error) {
			return nil, local.CheckSpace(ctx, size)
		}),
		methodUsage: control.NewHandler(func(ctx context.Context, query survey.UsageQuery, _ []byte) (survey.Usage, error) {
			return local.MeasureUsage(ctx, query)
		}),
		methodParity: control.NewHandler(func(ctx context.Context, query parity.Query, _ []byte) ([]parity.Ref, error) {
			return local.FindParityLists(ctx, query)
		}),
		methodSave: control.NewHandler(func(ctx context.Context, authorization identity.Authorization, data []byte) (upload.Result, error) {
			return local.SaveAuthorizedChunk(ctx, data, authorization)
		}),
		methodRaiseReplicaCount: control.NewHandler(func(ctx context.Context, arguments replicaCountArguments, _ []byte) (any, error) {
			local.RaiseReplicaCount(ctx, arguments.Key, arguments.Count)
			return nil, nil
		}),
		methodRestore: control.NewHandler(func(ctx context.Context, authorization identity.Authorization, data []byte) (upload.Result, error) {
			return local.RestoreChunk(ctx, data, authorization)
		}),
		methodRecordedAuthorization: control.NewHandler(func(ctx context.Context, key chunk.Key, _ []byte) (identity.Authorization, error) {
			return local.FindRecordedAuthorization(ctx, key)
		}),
		methodConfirms:      control.NewHandler(func(context.Context, any, []byte) (any, error) { return nil, nil }),
		methodRevocationSet: control.NewHandler(func(context.Context, any, []byte) ([]byte, error) { return local.GetRevocationSet().Encode(), nil }),
		methodRevocations: control.NewHandler(func(ctx context.Context, signed []byte, _ []byte) (any, error) {
			return nil, local.PublishRevocations(ctx, signed)
		}),
	})
}

// Call returns the decoded result of a method of the control socket.
func Call[Result any](ctx context.Context, client *control.Client, method string, arguments any, body []byte) (result Result, err error) {
	err = client.Call(ctx, method, arguments, body, &result)
	return result, err
}

// Remote is the [Backend] of a node in another process.
type Remote struct {
	*control.Client
	Network   *identity.Network
	blocklist *remoteBlocklist
}

// Connect finds the node that runs in dataDirectory.
func Connect(ctx context.Context, dataDirectory string) (Remote, error) {
	client := control.NewClient(dataDirectory)
	if err := client.Ping(ctx); err != nil {
		return Remote{}, err
	}
	text, err := Call[[]byte](ctx, client, methodNetwork, nil, nil)
	if err != nil {
		return Remote{}, err
	}
	network, err := identity.ParseNetwork(text)
	if err != nil {
		return Remote{}, fmt.Errorf("network of the node in %s: %w", dataDirectory, err)
	}
	return Remote{Client: client, Network: network, blocklist: new(remoteBlocklist)}, nil
}

// HasRevocations reports whether the node knows every revocation and cutoff of network.
func (b Remote) HasRevocations(ctx context.Context, network *identity.Network) bool {
	if len(network.Revocations) == 0 || bytes.Equal(network.Revocations, b.Network.Revocations) {
		return true
	}
	known, err := b.ReadRevocationSet(ctx)
	return err == nil && len(identity.NewAuthorizer(network).GetRevocationSet().ListKeysAbsentFrom(known)) == 0
}

// ReadRevocationSet returns the revocations that the node enforces.
func (b Remote) ReadRevocationSet(ctx context.Context) (*identity.RevocationSet, error) {
	encoded, err := Call[[]byte](ctx, b.Client, methodRevocationSet, nil, nil)
	if err != nil {
		return nil, err
	}
	return b.Network.DecodeRevocationSet(encoded)
}

// SaveChunk signs in this process, so the node never sees the publisher's private key.
func (b Remote) SaveChunk(ctx context.Context, data []byte, publisher *identity.Publisher) (upload.Result, error) {
	return b.SaveAuthorizedChunk(ctx, data, publisher.Authorize(b.Network.ID, chunk.Sum(data)))
}

func (b Remote) SaveAuthorizedChunk(ctx context.Context, data []byte, authorization identity.Authorization) (upload.Result, error) {
	return Call[upload.Result](ctx, b.Client, methodSave, authorization, data)
}

// RaiseReplicaCount has no effect on a node of an earlier release, whose chunks keep 5 replicas.
func (b Remote) RaiseReplicaCount(ctx context.Context, key chunk.Key, count int) {
	_ = b.Call(ctx, methodRaiseReplicaCount, replicaCountArguments{key, count}, nil, new(any))
}

func (b Remote) RestoreChunk(ctx context.Context, data []byte, authorization identity.Authorization) (upload.Result, error) {
	return Call[upload.Result](ctx, b.Client, methodRestore, authorization, data)
}

func (b Remote) FindRecordedAuthorization(ctx context.Context, key chunk.Key) (identity.Authorization, error) {
	return Call[identity.Authorization](ctx, b.Client, methodRecordedAuthorization, key, nil)
}

func (b Remote) MeasureUsage(ctx context.Context, query survey.UsageQuery) (survey.Usage, error) {
	return Call[survey.Usage](ctx, b.Client, methodUsage, query, nil)
}

func (b Remote) CheckSpace(ctx context.Context, size int64) error {
	return b.Call(ctx, methodSpace, size, nil, new(any))
}

func (b Remote) FindParityLists(ctx context.Context, query parity.Query) ([]parity.Ref, error) {
	return Call[[]parity.Ref](ctx, b.Client, methodParity, query, nil)
}

func (b Remote) CheckChunk(ctx context.Context, key chunk.Key) (repair.Health, error) {
	return callConfirmed[repair.Health](ctx, b, methodCheck, key)
}

func (b Remote) RepairChunk(ctx context.Context, key chunk.Key) (repair.Health, error) {
	return callConfirmed[repair.Health](ctx, b, methodRepair, key)
}

func (b Remote) PublishRevocations(ctx context.Context, signed []byte) error {
	_, err := callConfirmed[any](ctx, b, methodRevocations, signed)
	return err
}
