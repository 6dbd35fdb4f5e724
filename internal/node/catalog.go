package node

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// catalogServices keep the catalog and the takedowns.
type catalogServices struct {
	catalog     *catalog.Service
	takedowns   *takedown.Service
	pageLimiter pageLimiter
}

func (n *Node) createCatalog() {
	config := catalog.Config{Network: n.config.Network, Endpoint: n.endpoint, Voters: n.voters, Authorizer: n.authorizer, StartFetch: n.StartFetch}
	if n.store != nil {
		config.Store = n.store
		config.Table = n.providers
	}
	n.catalog = catalog.NewService(config)
	n.pageLimiter = newPageLimiter(&n.endpoint.Transport.DownloadCap)
	n.createTakedowns()
}

// newStatementRules is for the voter service, which is created before n.catalog and runs after it.
func (n *Node) newStatementRules() voter.StatementRules {
	rules := catalog.NewStatementRules(n.config.Network, func(key chunk.Key) bool { return n.takedowns.IsTakenDown(key) })
	rules.Rebuild = func(ctx context.Context, request voter.RebuildRequest) error { return n.catalog.Rebuild(ctx, request) }
	rules.Recover = func(ctx context.Context, request voter.RecoveryRequest) error { return n.catalog.Recover(ctx, request) }
	return rules
}

// wrapTimeout reports a failure of other nodes as download.ErrTimeout, unless ctx has ended.
func wrapTimeout(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w: %w", download.ErrTimeout, err)
}

// ReadCatalogHead implements catalog.Backend.
func (n *Node) ReadCatalogHead(ctx context.Context, request catalog.HeadRequest) (catalog.Head, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	head, err := n.catalog.ReadHead(ctx, request)
	return head, wrapTimeout(ctx, err)
}

// ReadCatalogPage implements catalog.Backend.
func (n *Node) ReadCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	// The pages of one name are small, and a denylist that needs them must not queue behind listings.
	if request.Subject == nil {
		release, err := n.pageLimiter.admitPage(ctx)
		if err != nil {
			return catalog.Page{}, err
		}
		defer release()
	}
	page, err := n.catalog.ReadPage(ctx, request)
	if errors.Is(err, voter.ErrInvalidCursor) {
		return page, fmt.Errorf("%w: shard %d", catalog.ErrInvalidCursor, request.Shard)
	}
	return page, wrapTimeout(ctx, err)
}

// ReserveEdition implements catalog.Backend.
func (n *Node) ReserveEdition(ctx context.Context, reservation []byte) (grant catalog.Grant, err error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	if grant.IsGranted, grant.LastEdition, err = n.voters.ClaimEdition(ctx, reservation); err != nil {
		return grant, newVoterError(ctx, upload.Result{}, err)
	}
	return grant, nil
}

// WriteCatalogEntry implements catalog.Backend. The lookup for the chunk overlaps write.WaitUntilReady.
func (n *Node) WriteCatalogEntry(ctx context.Context, write catalog.Write) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	var readyErr error
	ready := make(chan struct{})
	waitUntilReady := func() error {
		<-ready
		return readyErr
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if write.WaitUntilReady != nil {
			readyErr = write.WaitUntilReady()
		}
		close(ready)
		if readyErr != nil || write.Statement == nil {
			return readyErr
		}
		if err := n.writeStatement(ctx, write); err != nil {
			return newVoterError(ctx, upload.Result{}, err)
		}
		return nil
	})
	if write.Chunk == nil {
		return group.Wait()
	}
	key := chunk.Sum(write.Chunk)
	n.voters.PrepareWrite(key)
	group.Go(func() error {
		writeMark := func() error { return n.WriteMark(ctx, wire.SavedKey{Key: key, Authorization: write.Authorization}) }
		_, err := n.uploader.Save(ctx, upload.Job{
			Key: key, Size: len(write.Chunk), Data: write.Chunk, Authorization: write.Authorization,
			Goal: placement.Goal{Count: placement.ReplicaCount}, WaitUntilReady: waitUntilReady, PrefersFastNodes: true,
			OnReceipts: func() { group.Go(writeMark) },
		})
		return err
	})
	return group.Wait()
}

func (n *Node) writeStatement(ctx context.Context, write catalog.Write) error {
	if write.OnLastEdition == nil {
		return n.voters.WriteStatements(ctx, [][]byte{write.Statement})
	}
	_, lastEdition, err := n.voters.ClaimEdition(ctx, write.Statement)
	if err == nil {
		write.OnLastEdition(lastEdition)
	}
	return err
}

// FindMark returns false, without an error, only if key was never saved.
func (n *Node) FindMark(ctx context.Context, key chunk.Key) (bool, error) {
	isMarked, err := n.findMark(ctx, key)
	return isMarked, wrapTimeout(ctx, err)
}

// WriteMark writes the mark of a chunk that has its receipts.
func (n *Node) WriteMark(ctx context.Context, mark wire.SavedKey) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	if err := n.voters.WriteMark(ctx, mark.Key, mark.Authorization); err != nil {
		return newVoterError(ctx, upload.Result{}, err)
	}
	return nil
}
