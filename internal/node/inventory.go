package node

import (
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/voter"
)

// keyInventory tells the voter service which keys a storage node knows of.
type keyInventory struct {
	store         *store.Store
	providers     *provider.Table
	isNetworkOpen bool
}

func (i keyInventory) hasData() bool {
	isLoading := i.store.GetIndexError() != nil || !i.providers.IsLoaded()
	return isLoading || i.store.GetUsage().ChunkCount > 0 || i.providers.CountRecords() > 0
}

// listKeyPositions returns the positions of the node's chunks and provider records that query selects.
func (i keyInventory) listKeyPositions(query voter.InventoryQuery) (positions []uint64, err error) {
	if err := i.store.GetIndexError(); err != nil {
		return nil, err
	}
	remaining, limit := keyspace.Range{First: query.Start, Last: math.MaxUint64}, query.Limit
	acceptsAnyRecord := !query.OmitsUnauthorized || i.isNetworkOpen
	err = i.providers.Scan(keyspace.Set{remaining}, func(entry *provider.IndexEntry) bool {
		isCredible := acceptsAnyRecord || entry.Publisher != identity.PublicKey{} || len(entry.Holders) >= placement.ReplicaCount
		if len(entry.Holders) > 0 && isCredible {
			positions = append(positions, keyspace.GetPosition(entry.Key))
		}
		return len(positions) < limit
	})
	for _, key := range i.store.ListKeys(remaining.GetFirstKey(), limit) {
		positions = append(positions, keyspace.GetPosition(key))
	}
	slices.Sort(positions)
	return positions[:min(limit, len(positions))], err
}
