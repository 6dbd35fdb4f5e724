package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	takedownsFileName      = "takedowns.bin"
	takedownsDirectoryName = "takedowns"
	// takedownQuotaRatio keeps a moderator from filling the disk, and the memory, of a small node.
	takedownQuotaRatio = 16
)

func (n *Node) createTakedowns() {
	config := takedown.Config{
		Network: n.config.Network, Endpoint: n.endpoint, Finder: n.finder, Authorizer: n.authorizer,
		MergeRevocations: n.revocationExchange.mergePeerRevocations, FindRecipients: n.findRecipients, IsStorageNode: n.store != nil, Logger: n.config.Logger,
	}
	switch {
	case n.store != nil:
		config.SizeLimit = int(min(n.config.Quota/takedownQuotaRatio, takedown.MaxSetSize))
		file := n.getDataFile(takedownsFileName)
		config.Files = takedown.Files{FS: file.fs, Path: file.path, SegmentDirectory: n.config.getDataPath(takedownsDirectoryName), Prepare: file.prepare}
	case n.config.PeerDirectory != "":
		file := n.config.getPeerFile(takedownsFileName)
		config.Files = takedown.Files{FS: file.fs, Path: file.path, Prepare: file.prepare}
	}
	n.takedowns = takedown.NewService(config)
	n.addWorker(n.takedowns.Run)
}

// observePong compares this node's signed statements with a peer's.
func (n *Node) observePong(ctx context.Context, peer wire.Contact, pong *wire.Pong) {
	n.takedowns.ObservePong(peer, pong)
	if n.store != nil {
		n.revocationExchange.compareRevocations(ctx, peer, pong)
	}
}

// GetBlocked implements files.BlocklistSource.
func (n *Node) GetBlocked(ctx context.Context, keys ...chunk.Key) ([]takedown.Ranges, error) {
	blocked, err := n.takedowns.GetBlocked(ctx, keys...)
	if errors.Is(err, takedown.ErrOutdated) {
		return nil, fmt.Errorf("%w: %w", download.ErrTimeout, err)
	}
	if len(blocked) == 0 {
		return nil, err
	}
	return []takedown.Ranges{blocked}, err
}

// RefreshTakedowns makes GetBlocked include the takedowns that peers have at the time of the call.
func (n *Node) RefreshTakedowns(ctx context.Context) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	return wrapTimeout(ctx, n.takedowns.Refresh(ctx))
}

// GetTakedownDigest changes with the result of GetBlocked. The node has to be a storage node.
func (n *Node) GetTakedownDigest() uint64 { return n.takedowns.GetDigest() }

// LacksTakedowns reports whether most peers have statements that the node has yet to receive.
func (n *Node) LacksTakedowns() bool { return n.takedowns.LacksStatements() }

// SetDenylist makes the node refuse to serve the result of getDenylist, which must not block.
func (n *Node) SetDenylist(getDenylist func() takedown.Ranges) { n.takedowns.SetDenylist(getDenylist) }

// SetDenylistPending keeps the node from promising to serve a chunk while isPending, which must not block, returns true.
func (n *Node) SetDenylistPending(isPending func() bool) { n.takedowns.SetDenylistPending(isPending) }

// SetDenylistBounds keeps the node from promising to serve the result of getBounds, which must not block.
func (n *Node) SetDenylistBounds(getBounds func() []takedown.Ranges) {
	n.takedowns.SetDenylistBounds(getBounds)
}

// FindActiveTakedowns returns the takedowns of subject that the node knows, without a request.
func (n *Node) FindActiveTakedowns(subject takedown.Hash) takedown.Active {
	return n.takedowns.FindActive(subject)
}

// FetchAuthorization returns the verified authorization with which a holder stores a chunk.
func (n *Node) FetchAuthorization(ctx context.Context, link manifest.Link) (identity.Authorization, error) {
	return n.authorizations.fetchAuthorization(ctx, link.CID.Key, link.Size)
}

// PublishTakedowns gives statements, which may be none, to several nodes, and learns theirs. It
// returns the takedowns of subject that are then in force.
func (n *Node) PublishTakedowns(ctx context.Context, subject takedown.Hash, statements []takedown.Signed) (takedown.Active, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	active, err := n.takedowns.Publish(ctx, subject, statements...)
	switch {
	case errors.Is(err, takedown.ErrUnconfirmed):
		err = wrapTimeout(ctx, err)
	case errors.Is(err, takedown.ErrTooLarge):
		err = &upload.RefusedError{Cause: upload.CauseFull, Reason: err.Error()}
	case errors.Is(err, identity.ErrRevoked):
		err = &upload.RefusedError{Cause: upload.CauseUnauthorized, Reason: err.Error()}
	}
	return active, err
}
