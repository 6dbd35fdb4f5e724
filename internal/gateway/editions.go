package gateway

// This file keeps download tools from joining ranges of two editions of a name in one file. Their requests
// have no validator, and a gateway may have restarted since the first part, so every edition counts.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxComparedEditions bounds the trees whose manifests one request fetches.
	maxComparedEditions, editionConcurrency = 64, 8
	// rcloneParallelCutoff is the size from which rclone, by default, fetches a file as several ranges.
	rcloneParallelCutoff = 250 << 20
)

var errAmbiguousRange = errors.New("the other ranges of the download may be of another edition")

// isPartOfDownload reports whether the client of r joins its range of a file of size bytes with those of
// other responses, whose ETags it does not compare.
func isPartOfDownload(r *http.Request, size int64) bool {
	byteRange := r.Header.Get("Range")
	if r.Method != http.MethodGet || byteRange == "" || r.Header.Get("If-Range") != "" || r.Header.Get("If-Match") != "" {
		return false
	}
	if !isRclone(r) {
		return (isCurl(r) || isWget(r)) && resumingRange.MatchString(byteRange)
	}
	lastText, startsAtZero := strings.CutPrefix(byteRange, "bytes=0-")
	last, err := strconv.ParseInt(lastText, 10, 64)
	return !startsAtZero || err == nil && last < size
}

// preventMixedEditions refuses a part of a download of item, unless no edition of the name has another file at its path.
func (g *gateway) preventMixedEditions(r *http.Request, t target, item files.Item) error {
	if t.name == "" || !isPartOfDownload(r, item.Content.Size) {
		return nil
	}
	return g.compareEditions(r.Context(), t, item)
}

// preventMixedDirectories refuses the rest of a directory's URL for a name with other editions. A listing
// ignores Range, and wget then appends what follows its offset; an index page can have been a listing.
func (g *gateway) preventMixedDirectories(r *http.Request, t target) error {
	if t.name == "" || !isPartOfDownload(r, 0) {
		return nil
	}
	if roots, err := g.listOtherEditions(r.Context(), t); err != nil || len(roots) > 0 {
		return errAmbiguousRange
	}
	return nil
}

// needsSingleRequest reports whether rclone would split item into ranges that preventMixedEditions refuses.
func (g *gateway) needsSingleRequest(ctx context.Context, t target, item files.Item) bool {
	return t.name != "" && item.Content.Size >= rcloneParallelCutoff && g.compareEditions(ctx, t, item) != nil
}

// compareEditions returns errAmbiguousRange unless each edition has either item or nothing at t.path.
func (g *gateway) compareEditions(ctx context.Context, t target, item files.Item) error {
	roots, err := g.listOtherEditions(ctx, t)
	if err == nil {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(editionConcurrency)
		for root := range roots {
			group.Go(func() error { return g.compareFile(ctx, root, t.path, item) })
		}
		err = group.Wait()
	}
	if err != nil {
		// The cause is not wrapped: another edition's not-found or takedown is not the status of this one.
		return fmt.Errorf("%w: %s", errAmbiguousRange, err.Error())
	}
	return nil
}

func (g *gateway) listOtherEditions(ctx context.Context, t target) (map[manifest.CID]bool, error) {
	roots := make(map[manifest.CID]bool)
	for entry, err := range g.catalog.List(ctx, wire.CatalogFilter{Publisher: t.publisher, Name: t.name}) {
		if err != nil {
			return nil, err
		}
		if entry.CID != t.root {
			roots[entry.CID] = true
		}
		if len(roots) > maxComparedEditions {
			return nil, fmt.Errorf("the name has more than %d other editions", maxComparedEditions)
		}
	}
	return roots, nil
}

func (g *gateway) compareFile(ctx context.Context, root manifest.CID, filePath string, expected files.Item) error {
	switch actual, err := g.resolver.Stat(ctx, root, filePath); {
	case errors.Is(err, files.ErrPathNotFound), errors.Is(err, files.ErrNotDirectory):
		return nil
	case err != nil:
		return err
	case actual.IsDirectory() || formatETag(actual) != formatETag(expected):
		return fmt.Errorf("path %q of %s has other content", filePath, root)
	}
	return nil
}
