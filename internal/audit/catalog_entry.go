package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// entryCheck is the result for one catalog entry.
type entryCheck struct {
	CatalogTotals
	entry       catalog.Entry
	minReplicas int
	filesAtRisk []FileAtRisk
	// own has the empty path, which stands for the entry's file and for its manifests. addOwnRisk counts it.
	own FileAtRisk
}

func (k *catalogChecker) newEntryCheck(entry catalog.Entry) *entryCheck {
	own := FileAtRisk{CatalogEntry: entry, LiveReplicas: placement.ReplicaCount}
	return &entryCheck{entry: entry, minReplicas: cmp.Or(k.options.MinReplicas, DefaultMinReplicas), own: own}
}

func (e *entryCheck) addChunk(health ChunkHealth) {
	e.ChunkCounts[min(health.LiveReplicas, placement.ReplicaCount)]++
	if health.IsLost {
		e.LostChunkCount++
	}
	if health.IsRepaired {
		e.RepairedCount++
	}
	if health.isManifest {
		e.own.LiveReplicas = min(e.own.LiveReplicas, health.LiveReplicas)
	}
}

func (e *entryCheck) addFile(health FileHealth) {
	e.FileCount += 1 + health.UnnamedCount
	if health.IsBlocked {
		return
	}
	file := FileAtRisk{
		CatalogEntry: e.entry, Path: health.Path, PathBase64: manifest.EncodeNonUTF8Name(health.Path),
		LiveReplicas: health.liveReplicas, IsUnreadable: health.Margin < 0, IsLost: health.IsLost,
	}
	if file.IsUnreadable {
		file.LiveReplicas = 0
	}
	if health.Path != "" {
		e.addRisk(file, 1+health.UnnamedCount)
		return
	}
	file.LiveReplicas = min(file.LiveReplicas, e.own.LiveReplicas)
	e.own = file
}

func (e *entryCheck) addOwnRisk() { e.addRisk(e.own, 1) }

// addRisk does nothing unless file is at risk. It stands for fileCount files.
func (e *entryCheck) addRisk(file FileAtRisk, fileCount int) {
	if file.LiveReplicas >= e.minReplicas {
		return
	}
	e.filesAtRisk = insertFileAtRisk(e.filesAtRisk, file)
	e.AtRiskCount += fileCount
	if file.IsUnreadable {
		e.UnreadableCount += fileCount
	}
	if file.IsLost {
		e.LostCount += fileCount
	}
}

// checkEntry reports content as unreadable only on evidence. A timeout alone is none, since this client can cause it.
func (k *catalogChecker) checkEntry(ctx context.Context, entry catalog.Entry) (*entryCheck, error) {
	result := k.newEntryCheck(entry)
	root, err := k.checker.statUnlessLost(ctx, entry.CID, "")
	if k.options.Repair && k.checker.RepairDenylistedRoot(ctx, entry.CID, err) {
		root, err = k.checker.Resolver.Stat(ctx, entry.CID, "")
	}
	switch {
	case err == nil:
		err = k.checkContent(ctx, root, result)
	case errors.Is(err, download.ErrTimeout):
		err = k.checkUnavailableRoot(ctx, result, err)
	case errors.Is(err, download.ErrNotFound):
		result.addChunk(ChunkHealth{IsLost: true})
	}
	switch {
	case errors.Is(err, takedown.ErrBlocked):
		result.BlockedEntryCount = 1
	case errors.Is(err, download.ErrNotFound) || errors.Is(err, manifest.ErrInvalid):
		result.addFile(FileHealth{Margin: -1, IsLost: true})
	case err != nil:
		return nil, fmt.Errorf("check %s: %w", entry.CID, cmp.Or(context.Cause(ctx), err))
	}
	return result, nil
}

// checkUnavailableRoot returns statErr unless the root's holders explain it.
func (k *catalogChecker) checkUnavailableRoot(ctx context.Context, result *entryCheck, statErr error) error {
	cid := result.entry.CID
	health, err := k.checker.Backend.CheckChunk(ctx, cid.Key)
	if err != nil || health.CountHolders(repair.Verified, repair.Unverified, repair.Busy) > 0 {
		return statErr
	}
	result.addChunk(ChunkHealth{IsLost: health.IsLost})
	result.addFile(FileHealth{Margin: -1, IsLost: k.checker.isRootLost(ctx, cid, health.IsLost)})
	return nil
}

func (k *catalogChecker) checkContent(ctx context.Context, root files.Item, result *entryCheck) error {
	options := CheckOptions{Repair: k.options.Repair, Publisher: k.options.Publisher, OnChunk: result.addChunk, OnFile: result.addFile}
	summary, err := k.checker.checkItem(ctx, root, options)
	result.AddedParitySize = summary.AddedParitySize
	if summary.ParityErr != nil {
		result.ParityErrorCount = 1
		result.ParityError = fmt.Sprintf("%s: %v", result.entry.CID, summary.ParityErr)
	}
	if summary.HasWeakenedParity {
		result.WeakenedParityCount = 1
	}
	return err
}
