package node

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/rebuild"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

// replicaServices create and maintain replicas.
type replicaServices struct {
	uploader *upload.Uploader
	repair   *repair.Service
	evidence saveEvidence
	saver    chunkSaver
	rebuild  *rebuild.Service

	repairReplyBytes atomic.Int64
}

// createMaintenance creates upload and repair. A client gets only the means to check chunks.
func (n *Node) createMaintenance() {
	config := &n.config
	n.uploader = upload.NewUploader(n.endpoint, n.finder, upload.Controls{
		DisableSpillover: config.Controls.DisableSpillover, DisableForwarding: config.Controls.DisableForwarding,
	})
	n.saver = chunkSaver{uploader: n.uploader, voters: n.voters}
	n.evidence = saveEvidence{
		voters: n.voters, authorizer: n.authorizer, bindContext: n.bindContext, logger: config.Logger,
		confirmReplica: func(ctx context.Context, key chunk.Key, candidate wire.Contact) error {
			return n.repair.ConfirmReplica(ctx, key, candidate)
		},
	}
	n.repair = repair.New(config.Repair, repair.Dependencies{
		Endpoint: n.endpoint, Finder: n.finder, Random: config.newRandom("repair"), Logger: config.Logger,
		ConfirmTakedown: n.takedowns.ConfirmTakedown,
		Store:           n.store, Table: n.providers, Uploader: n.uploader, Records: n.records,
		GetDenylistedBlocks: n.takedowns.GetDenylistedBlocks, GetAllDenylistedBlocks: n.takedowns.GetAllDenylistedBlocks,
		GetUnpromisedBlocks: n.takedowns.GetPossiblyDenylistedBlocks,
		LeaveSeats:          n.leaveSeats, FetchAuthorization: n.authorizations.fetchAuthorization, IsAbandoned: n.evidence.isAbandoned, MarkSaved: n.evidence.markSaved,
		FS: config.FS, Directory: config.DataDirectory,
	})
	if disk.IsAvailable && n.store != nil {
		n.addWorker(func(ctx context.Context) { n.repair.Run(rpc.WithReplyCounter(ctx, &n.repairReplyBytes)) })
		n.addWorker(func(ctx context.Context) {
			n.repair.RunTiering(rpc.WithReplyCounter(ctx, &n.repairReplyBytes), n.server.GetDemand())
		})
		rewriter := &replicaRewriter{
			store: n.store, self: n.endpoint.Self, startFetch: n.downloader.StartFetch, authorizations: n.authorizations, repair: n.repair,
			rate: cmp.Or(config.Repair.Rate, repair.DefaultRate), logger: config.Logger,
		}
		n.addWorker(rewriter.rewriteDamagedReplicas)
		n.createRebuild()
	}
}

func (n *Node) reportCorrupt(key chunk.Key) {
	// The audit after each start covers what the store drops while it opens.
	if n.repair != nil {
		n.repair.ReportLost(key)
	}
}

// CheckChunk finds the holders of key, and has each prove that it has the chunk.
func (n *Node) CheckChunk(ctx context.Context, key chunk.Key) (repair.Health, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	health, err := n.repair.CheckChunk(ctx, key)
	if err == nil {
		health.IsLost, health.IsUnsaved = survey.LossCheck{Endpoint: n.endpoint, Finder: n.finder, FindMark: n.findMark}.ConfirmLoss(ctx, health)
	}
	return health, err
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

// CancelDrain stops a drain, finished or not, so that the node accepts chunks again.
func (n *Node) CancelDrain(ctx context.Context) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.repair.CancelDrain(ctx)
}

// CheckSpace returns an *upload.RefusedError if the network has no room for size more bytes of content.
func (n *Node) CheckSpace(ctx context.Context, size int64) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return n.repair.CheckSpace(ctx, size)
}
