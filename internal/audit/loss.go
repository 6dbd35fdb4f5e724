package audit

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// lossCheckDelay is longer than the fetch of nearly any root that has a holder.
const lossCheckDelay = 3 * time.Second

// ErrLost means that no replica of some content is left, that no holder is merely offline, and that parity cannot replace it.
var ErrLost = errors.New("lost")

// isExtentLost reports whether required would stay unreadable even if every offline holder returned.
func (a *auditor) isExtentLost(required files.Extent) bool {
	record := a.chunks[required.Link.CID.Key]
	switch {
	case record.mayHaveRange(required) || a.hasOfflineList[required.Scope]:
		return false
	case required.Link.CID == required.Scope:
		return !a.hasList[required.Scope]
	}
	return a.computeMargin(record, required, (*auditRecord).mayHaveRange) < 0
}

// isRootLost reports whether the chunk of cid is lost, together with each parity list that has a copy of it.
func (c *Checker) isRootLost(ctx context.Context, cid manifest.CID, isChunkLost bool) bool {
	if !isChunkLost || !cid.IsManifest {
		return isChunkLost
	}
	c.Resolver.ForgetParitySearch(cid)
	scan := c.Resolver.NewListScan(cid, true)
	for range scan.FindLists(ctx) {
		return false
	}
	for _, ref := range scan.Unread {
		if health, err := c.Backend.CheckChunk(ctx, ref.Key); err != nil || !health.IsLost {
			return false
		}
	}
	return scan.Err == nil
}

// statUnlessLost is Resolver.StatPastLostPages, which times out early if the root is lost. A check of the catalog
// would otherwise spend the whole timeout on each destroyed entry, in every pass.
func (c *Checker) statUnlessLost(ctx context.Context, cid manifest.CID, itemPath string) (files.Item, error) {
	var lossCheck sync.WaitGroup
	defer lossCheck.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lossCheck.Go(func() {
		if !rpc.Sleep(ctx, lossCheckDelay) {
			return
		}
		if health, err := c.Backend.CheckChunk(ctx, cid.Key); err == nil && !health.IsUnsaved && c.isRootLost(ctx, cid, health.IsLost) {
			cancel(fmt.Errorf("%w: %s has no holder", download.ErrTimeout, cid))
		}
	})
	return c.Resolver.StatPastLostPages(ctx, cid, itemPath)
}

// isPathLost follows a Stat that has timed out. It reports whether the root is lost, or a directory manifest that
// would have the entry of itemPath.
func (c *Checker) isPathLost(ctx context.Context, cid manifest.CID, itemPath string) bool {
	health, err := c.Backend.CheckChunk(ctx, cid.Key)
	if err != nil || health.IsUnsaved {
		return false
	}
	if c.isRootLost(ctx, cid, health.IsLost) {
		return true
	}
	directory, name := path.Split(strings.Trim(path.Clean("/"+itemPath), "/"))
	if name == "" || health.CountHolders(repair.Verified) == 0 && !health.IsLost {
		return false
	}
	item, err := c.Resolver.Stat(ctx, cid, "")
	if err != nil {
		return false
	}
	item.Position = manifest.Position{Directory: strings.TrimSuffix(directory, "/"), Name: name}
	var lastPage manifest.Link
	_, _, err = c.Resolver.FindPosition(ctx, item.GetRootDirectory(), item.Position, func(page manifest.Link) error {
		lastPage = page
		return nil
	})
	if !files.IsUnavailable(err) {
		return false
	}
	options := Options{CheckChunk: (&contentCheck{checker: c}).checkChunk, Concurrency: maxConcurrentChecks}
	return errors.Is(runAuditor(ctx, c.Resolver, item, options, func(a *auditor) error {
		if a.lostManifests[lastPage.CID.Key] != nil && a.isExtentLost(files.NewScopedExtent(lastPage, cid)) {
			return ErrLost
		}
		return nil
	}), ErrLost)
}
