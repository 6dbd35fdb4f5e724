package reconcile

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ListKey returns the unverified records that the node at contact has of key.
func ListKey(ctx context.Context, caller Caller, contact wire.Contact, key chunk.Key) (provider.Group, error) {
	found, position := provider.Group{Key: key}, keyspace.NewPrefix(keyspace.GetPosition(key), 64)
	err := (&Comparison{Caller: caller, Peer: contact}).List(ctx, keyspace.Set{position}, false, func(groups []provider.Group) error {
		if index := slices.IndexFunc(groups, func(group provider.Group) bool { return group.Key == key }); index >= 0 {
			found = groups[index]
		}
		return nil
	})
	return found, err
}
