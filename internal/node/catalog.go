package node

import (
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// catalogServices keep the catalog and the takedowns.
type catalogServices struct {
	catalog   *catalog.Service
	takedowns *takedown.Service
	// refusedEntries is filled by the provider table, which opens before catalog exists.
	refusedEntries catalog.Refusals
	// pageReservations has the capacity maxPageDebt, in nanoseconds.
	pageReservations *semaphore.Weighted
}

func (n *Node) createCatalog() {
	config := catalog.Config{
		Network: n.config.Network, Endpoint: n.endpoint, Finder: n.finder, Voters: n.voters, Authorizer: n.authorizer,
		StartFetch: n.StartFetch, MergeRevocations: n.mergePeerRevocations,
		IsTakenDown: func(key chunk.Key, start, end int) bool { return n.takedowns.IsBlockTakenDown(key, start, end) },
	}
	if n.store != nil {
		config.Store = n.store
		config.Table = n.providers
		config.Refusals = &n.refusedEntries
		config.GetCompleteRegion = n.records.GetCompleteRegion
		config.IsJoined = func() bool { return n.membership.IsJoined() }
		config.FS, config.Directory, config.Logger = n.config.FS, n.config.DataDirectory, n.config.Logger
	}
	n.catalog = catalog.NewService(config)
	n.pageReservations = semaphore.NewWeighted(int64(maxPageDebt))
	if n.store != nil {
		n.addWorker(n.catalog.PersistDepartures)
		n.addWorker(n.catalog.CopyDepartures)
	}
	n.createTakedowns()
}

func (n *Node) mergePeerRevocations(ctx context.Context, peer wire.Contact) (hasAnswered bool) {
	return len(n.exchangeRevocations(ctx, []wire.Contact{peer})) > 0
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

// FetchCatalogPage implements catalog.Backend.
func (n *Node) FetchCatalogPage(ctx context.Context, request catalog.PageRequest) (catalog.Page, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	// The pages of one name are small, and a denylist that needs them must not queue behind listings.
	isSingleName := request.IsResolution || request.Publisher != "" && request.Name != ""
	if !isSingleName {
		release, err := n.admitCatalogPage(ctx)
		if err != nil {
			return catalog.Page{}, err
		}
		defer release()
	}
	page, err := n.catalog.FetchPage(ctx, request)
	if err == nil && isSingleName && !request.IsResolution { // The pages of a resolution share one timeout.
		n.endpoint.Transport.DownloadCap.WaitAtMost(ctx, download.DefaultTimeout/6)
	}
	return page, wrapTimeout(ctx, err)
}

// FindCatalogMarks implements catalog.Backend.
func (n *Node) FindCatalogMarks(ctx context.Context, pair catalog.MarkPair) (bool, error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	isMarked, err := n.catalog.FindMarks(ctx, pair)
	return isMarked, wrapTimeout(ctx, err)
}

// WriteCatalog implements catalog.Backend.
func (n *Node) WriteCatalog(ctx context.Context, write catalog.Write) error {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	if write.Chunk == nil {
		if err := n.writeCatalogMarks(ctx, write); err != nil {
			return newVoterError(ctx, upload.Result{}, err)
		}
		return nil
	}
	own := wire.SavedKey{Key: chunk.Sum(write.Chunk), Authorization: write.Authorization}
	n.voters.PrepareWrite(own.Key)
	saved, err := n.uploader.Save(ctx, upload.Job{
		Key: own.Key, Size: len(write.Chunk), Data: write.Chunk, Authorization: write.Authorization,
		Goal: placement.Goal{Count: placement.ReplicaCount}, WaitUntilReady: write.WaitUntilReady, PrefersFastNodes: true,
	})
	if err != nil {
		return err
	}
	// Marks without provider records would make the name time out if this writer stopped.
	if err := n.writeEntryMarks(ctx, own, write.Marks); err != nil {
		return newVoterError(ctx, saved, err)
	}
	return nil
}

func (n *Node) writeCatalogMarks(ctx context.Context, write catalog.Write) error {
	if write.IsChunkMark && len(write.Marks) == 1 {
		return n.voters.WriteMark(ctx, write.Marks[0].Key, write.Marks[0].Authorization)
	}
	return n.voters.WriteDerivedMarks(ctx, write.Marks)
}

// writeEntryMarks lets the mark of an entry's chunk share a write with its derived marks.
func (n *Node) writeEntryMarks(ctx context.Context, own wire.SavedKey, derived []wire.SavedKey) error {
	if len(derived) == 0 {
		return n.voters.WriteMark(ctx, own.Key, own.Authorization)
	}
	return n.voters.WriteDerivedMarks(ctx, append(slices.Clip(derived), own))
}

// listMarkPositions is listKeyPositions with the marks of the catalog entries that the node stores or indexes.
func (n *Node) listMarkPositions(ctx context.Context, query voter.InventoryQuery) ([]uint64, error) {
	positions, err := n.listKeyPositions(query)
	query.OnProgress()
	page, limit := keyspace.Range{First: query.Start, Last: math.MaxUint64}, query.Limit
	if len(positions) == limit {
		page.Last = positions[limit-1]
	}
	positions = append(positions, n.catalog.ListMarkPositions(ctx, page, query)...)
	slices.Sort(positions)
	return positions[:min(limit, len(positions))], err
}
