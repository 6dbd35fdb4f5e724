package node

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// RaiseReplicaCount implements ingest.ReplicaRaiser.
func (n *Node) RaiseReplicaCount(ctx context.Context, key chunk.Key, count int) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	n.uploader.RaiseReplicaCount(ctx, key, count)
}
