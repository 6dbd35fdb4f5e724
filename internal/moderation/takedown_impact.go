package moderation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

// CatalogEntry names the embedded field of [AffectedEntry], which is public.
type CatalogEntry = catalog.Entry

// AffectedEntry is a catalog entry, and its files that have bytes of a takedown.
type AffectedEntry struct {
	CatalogEntry
	FileSample
	// LikelyCopies have the name and size of a covered file, but other chunks, and so stay readable.
	LikelyCopies FileSample `json:"likely_copies"`
}

// TakedownImpact is the result of [Client.FindAffectedEntries].
type TakedownImpact struct {
	// Uploader and UploaderKey have authorized the root chunk, which need not be in the catalog. They are empty if unknown.
	Uploader    string `json:"uploader,omitempty"`
	UploaderKey string `json:"uploader_key,omitempty"`
	// Published has the entries of the plan's own CID.
	Published []catalog.Entry `json:"published"`
	// SharingFiles are in the plan's own CID but outside its path, and have some of its bytes. LikelyCopies are as in [AffectedEntry].
	SharingFiles FileSample `json:"sharing_files"`
	LikelyCopies FileSample `json:"likely_copies"`
	// Sharing has up to 1,000 entries of other CIDs with some of the same bytes, which SharingCount counts,
	// or with likely copies.
	Sharing      []AffectedEntry `json:"sharing"`
	SharingCount int             `json:"sharing_count"`
	// ComparedCount entries of other CIDs were read, and UnreadableCount could not be.
	ComparedCount   int `json:"compared_count"`
	UnreadableCount int `json:"unreadable_count"`
}

// FindAffectedEntries implements lumen.Client.FindAffectedEntries.
func (c *Client) FindAffectedEntries(ctx context.Context, plan *TakedownPlan) (impact TakedownImpact, listErr error) {
	impact = TakedownImpact{Published: []catalog.Entry{}, Sharing: []AffectedEntry{}}
	startTime := time.Now()
	// These run concurrently because a search of a large catalog can outlast ctx.
	var searches errgroup.Group
	searches.Go(func() error {
		impact.Uploader, impact.UploaderKey = c.findUploader(ctx, plan.CID)
		return nil
	})
	searches.Go(func() error {
		for entry, err := range c.ListCatalog(ctx, wire.CatalogFilter{Search: plan.CID.String()}) {
			if err != nil || len(impact.Published) == maxPreviewEntries {
				return err
			}
			impact.Published = append(impact.Published, entry)
		}
		return nil
	})
	searches.Go(func() error {
		own, err := c.compareOwnTree(ctx, plan)
		impact.SharingFiles, impact.LikelyCopies = own.FileSample, own.LikelyCopies
		return err
	})
	plan.comparedCIDs, listErr = c.compareCatalog(ctx, plan, nil, &impact)
	listErr = cmp.Or(listErr, searches.Wait())
	names := make(map[string]bool)
	for _, entry := range impact.Published {
		if name := catalog.Fold(entry.Publisher + "/" + entry.Name); entry.Name != "" && !names[name] {
			names[name] = true
			plan.hideEmptyFiles(name) // Later editions inherit them under other CIDs.
		}
	}
	plan.previewDuration = time.Since(startTime)
	slices.SortFunc(impact.Sharing, func(a, b AffectedEntry) int { return catalog.Compare(a.CatalogEntry, b.CatalogEntry) })
	plan.isComparisonIncomplete = listErr != nil || impact.UnreadableCount > 0
	return impact, listErr
}

// compareCatalog adds the entries of the catalog to impact, except those of plan's CID and of skippedCIDs.
func (c *Client) compareCatalog(ctx context.Context, plan *TakedownPlan, skippedCIDs map[manifest.CID]bool, impact *TakedownImpact) (comparedCIDs map[manifest.CID]bool, listErr error) {
	comparedCIDs = make(map[manifest.CID]bool)
	var mutex sync.Mutex
	var comparisons errgroup.Group
	comparisons.SetLimit(previewConcurrency)
	for entry, err := range c.Catalog.List(ctx, wire.CatalogFilter{}) {
		listErr = cmp.Or(listErr, err)
		if err != nil || entry.CID == plan.CID || skippedCIDs[entry.CID] {
			continue
		}
		if len(comparedCIDs) < maxComparedCIDs {
			comparedCIDs[entry.CID] = true
		}
		comparisons.Go(func() error {
			affected, err := c.compareEntry(ctx, entry, plan, "")
			mutex.Lock()
			defer mutex.Unlock()
			impact.addComparison(affected, err)
			return context.Cause(ctx)
		})
	}
	return comparedCIDs, cmp.Or(comparisons.Wait(), listErr)
}

func (c *Client) compareOwnTree(ctx context.Context, plan *TakedownPlan) (affected AffectedEntry, err error) {
	if plan.Path == "" {
		return affected, nil
	}
	top, err := c.Resolver.Stat(ctx, plan.CID, plan.Path) // Path can lead through symbolic links.
	if err == nil && top.Path() != "" {
		affected, err = c.compareEntry(ctx, catalog.Entry{CID: plan.CID}, plan, top.Path())
	}
	if errors.Is(err, takedown.ErrBlocked) {
		err = nil
	}
	return affected, err
}

// findUploader returns empty strings unless a holder has a certified publisher's authorization of cid.
func (c *Client) findUploader(ctx context.Context, cid manifest.CID) (name, publicKey string) {
	root, err := c.Resolver.Stat(ctx, cid, "")
	if err != nil {
		return "", ""
	}
	authorization, _ := c.Backend.FetchAuthorization(ctx, root.Root) // After an error, it is empty.
	if identity.NewCertificateVerifier(c.Network).Verify(cid.Key, authorization) != nil {
		return "", ""
	}
	return authorization.GetPublisherName(), authorization.GetPublisher().String()
}

func (i *TakedownImpact) addComparison(entry AffectedEntry, err error) {
	if err == nil || errors.Is(err, takedown.ErrBlocked) {
		i.ComparedCount++
	} else {
		i.UnreadableCount++
	}
	if entry.FileCount > 0 {
		i.SharingCount++
	}
	if entry.FileCount+entry.LikelyCopies.FileCount > 0 && len(i.Sharing) < maxPreviewEntries {
		i.Sharing = append(i.Sharing, entry)
	}
}

// compareEntry skips the files at or below coveredPath, unless that is empty.
func (c *Client) compareEntry(ctx context.Context, entry catalog.Entry, plan *TakedownPlan, coveredPath string) (AffectedEntry, error) {
	affected := AffectedEntry{CatalogEntry: entry}
	if !entry.CID.IsManifest {
		if plan.overlaps(entry.CID.Key, 0, chunk.MaxSize) {
			affected.addFile("")
		}
		return affected, nil
	}
	root, err := c.Resolver.Stat(ctx, entry.CID, "")
	if err != nil {
		return affected, err
	}
	isShared, isRootCovered := false, plan.ranges.Overlaps(entry.CID.Key, 0, chunk.MaxSize)
	for part, err := range c.Resolver.WalkRanges(ctx, root) {
		if err != nil {
			return affected, err
		}
		if coveredPath != "" && strings.HasPrefix(part.Path+"/", coveredPath+"/") {
			continue
		}
		if plan.overlaps(part.Key, part.Start, part.End) {
			isShared = true
			if root.IsDirectory() && part.Scope == entry.CID {
				plan.affected.addScope(part)
			}
		}
		switch {
		case !part.IsLast:
			continue
		case isShared || isRootCovered:
			affected.addFile(part.Path)
		case plan.signatures[getSignature(part)]:
			affected.LikelyCopies.addFile(part.Path)
		}
		isShared = false
	}
	return affected, nil
}
