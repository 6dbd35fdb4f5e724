package node

import (
	"context"

	"github.com/lumen-archive/lumen/internal/catchup"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/repair"
)

// createMaintenance creates catch-up and repair. A client gets only the means to check chunks.
func (n *Node) createMaintenance() {
	config := &n.config
	if n.store != nil {
		replica := reconcile.NewReplica(n.endpoint, n.providers, config.Network.ID)
		replica.Register(n.endpoint)
		n.catchup = catchup.New(catchup.Config{
			Endpoint: n.endpoint, Table: n.providers, Replica: replica,
			IsFounder:       config.Founder && (n.store.IsNew() || config.Controls.FoundWithData),
			MassLossTimeout: config.Repair.MassLossTimeout, Logger: config.Logger,
		})
	}
	n.repair = repair.New(config.Repair, repair.Dependencies{
		Endpoint: n.endpoint, Finder: n.finder, Uploader: n.uploader,
		Store: n.store, Table: n.providers, Catchup: n.catchup, Logger: config.Logger,
	})
}

func (n *Node) reportCorrupt(key chunk.Key) {
	// The audit after each start covers what the store drops while it opens.
	if n.repair != nil {
		n.repair.ReportRemoved(key)
	}
}

// CheckChunk finds the holders of key, and has each prove that it has the chunk.
func (n *Node) CheckChunk(ctx context.Context, key chunk.Key) (repair.Health, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.repair.CheckChunk(ctx, key)
}

// RepairChunk brings key to 5 reachable holders now, and returns its health afterwards. It needs no
// publisher key.
func (n *Node) RepairChunk(ctx context.Context, key chunk.Key) (repair.Health, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.repair.RepairChunk(ctx, key)
}

// Drain hands chunks off to other nodes until at most targetBytes remain. After a drain to 0, the
// node can be shut down permanently.
func (n *Node) Drain(ctx context.Context, targetBytes int64) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.repair.Drain(ctx, targetBytes)
}
