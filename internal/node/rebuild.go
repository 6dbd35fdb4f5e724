package node

import (
	"context"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rebuild"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// createRebuild makes a storage node watch its parity lists.
func (n *Node) createRebuild() {
	n.rebuild = rebuild.New(n.config.Repair, rebuild.Dependencies{
		Endpoint: n.endpoint, Finder: n.finder, Store: n.store, Repair: n.repair, Reader: n,
		Random: n.config.newRandom("rebuild"), Logger: n.config.Logger,
		IsBlockTakenDown: n.takedowns.IsBlockTakenDown, IsAuthentic: n.authorizations.isAuthentic, FindRecordedAuthorization: n.records.FindAuthorization,
		FetchShardMetadata: n.authorizations.fetchShardMetadata, StoreChunk: n.storeRebuiltChunk,
	})
	if !n.config.Controls.DisableRebuild {
		n.addWorker(func(ctx context.Context) {
			if n.store.WaitForIndex(ctx) {
				n.rebuild.Run(rpc.WithReplyCounter(ctx, &n.repairReplyBytes))
			}
		})
	}
}

// GetRebuildStats returns the counters of a storage node's rebuilds.
func (n *Node) GetRebuildStats() rebuild.Stats { return n.rebuild.GetStats() }

// storeRebuiltChunk also tries to write the chunk's mark, which an interrupted upload has not.
func (n *Node) storeRebuiltChunk(ctx context.Context, data []byte, authorization identity.Authorization) error {
	saved, err := n.saver.saveAsRepair(ctx, data, authorization)
	if err == nil {
		_ = n.evidence.markSaved(ctx, saved.Key, authorization) // The replicas do not depend on it.
	}
	return err
}
