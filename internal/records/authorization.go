package records

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

var errNoAuthorization = errors.New("the table has no authentic authorization of the key")

// FindAuthorization returns the authorization that this or another table has of key, or nil. It outlives
// the copies in the trailers of the chunk's replicas.
func (s *Service) FindAuthorization(ctx context.Context, key chunk.Key) identity.Authorization {
	if groups, err := s.Table.ReadGroups([]chunk.Key{key}); err == nil && len(groups[0].Authorization) > 0 {
		return groups[0].Authorization
	}
	return FetchAuthorization(ctx, s.Endpoint, s.Finder, key, s.replica.IsAuthentic)
}

// FetchAuthorization is Service.FindAuthorization for a caller without a table.
func FetchAuthorization(ctx context.Context, endpoint *rpc.Endpoint, finder *lookup.Finder, key chunk.Key, isAuthentic func(provider.Group) bool) identity.Authorization {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	neighborhood, _ := finder.FindHolders(ctx, key) // After a failure there is nobody to ask.
	options := rpc.HedgeOptions{Count: 1, Delay: time.Second, Workers: &workers}
	found := rpc.Hedge(ctx, neighborhood.Closest, options, func(contact wire.Contact) (identity.Authorization, error) {
		group, err := reconcile.ListKey(ctx, endpoint, contact, key)
		if err == nil && (len(group.Authorization) == 0 || !isAuthentic(group)) {
			err = errNoAuthorization
		}
		return group.Authorization, err
	})
	if len(found) == 0 {
		return nil
	}
	return found[0]
}
