package gateway

// This file keeps every client from joining ranges of two editions of a name: a request without a validator
// gets a part of a file only if all editions agree on that file. A gateway may have restarted since the
// client's first part, so every edition counts.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/media"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxComparedEditions bounds the trees whose manifests one request fetches.
	maxComparedEditions, editionConcurrency = 64, 8
	// rcloneParallelCutoff is the size from which rclone, by default, fetches a file as several ranges.
	rcloneParallelCutoff = 250 << 20
	// etagParameter in a query acts as If-Match.
	etagParameter = "etag"
)

var (
	errAmbiguousRange    = errors.New("the other ranges of the download may be of another edition")
	errArchiveResumption = errors.New("the download of an archive cannot be resumed")
)

// hasValidator reports whether r fails, or gets the whole file, if the file has changed.
func hasValidator(r *http.Request) bool {
	return joinHeader(r, "If-Range") != "" || joinHeader(r, "If-Match") != "" && !listsTag(joinHeader(r, "If-Match"), "", false)
}

// getUnvalidatedRange is getRangeSet for a request without a validator, and otherwise "".
func getUnvalidatedRange(r *http.Request) string {
	if hasValidator(r) {
		return ""
	}
	return getRangeSet(r)
}

// requestsPart reports whether r has no validator, and asks for less than all of a body of size bytes, which is 0 if unknown.
func requestsPart(r *http.Request, size int64) bool {
	rangeSet := getUnvalidatedRange(r)
	first, isSingle := media.ParseRange(rangeSet, max(size, 1))
	isWhole := isSingle && strings.HasPrefix(rangeSet, "0-") && first.End >= size
	return rangeSet != "" && !isWhole
}

// applyETagParameter makes the URLs of redirectToValidatedURL conditional.
func applyETagParameter(r *http.Request) *http.Request {
	if etag := getParameter(r, etagParameter); etag != "" {
		r = r.Clone(r.Context())
		r.Header.Set("If-Match", `"`+etag+`"`)
	}
	return r
}

// preventMixedEditions refuses a part of item, unless no edition of the name has another file at its path.
func (g *gateway) preventMixedEditions(r *http.Request, t target, item files.Item) error {
	if t.name == "" || !requestsPart(r, item.Content.Size) {
		return nil
	}
	return g.compareEditions(r.Context(), t, item)
}

// needsValidatedURL reports whether r is the first request of a media player, whose seeks
// preventMixedEditions would refuse. A player sends those to the URL to which it was redirected.
func (g *gateway) needsValidatedURL(r *http.Request, t target, item files.Item) bool {
	return t.name != "" && getUnvalidatedRange(r) == "0-" && g.compareEditions(r.Context(), t, item) != nil
}

func redirectToValidatedURL(w *response, r *http.Request, item files.Item) {
	query := r.URL.Query()
	query.Set(etagParameter, strings.Trim(formatETag(item), `"`))
	w.Header().Set("Location", "?"+query.Encode())
	w.WriteHeader(http.StatusTemporaryRedirect)
}

// preventMixedDirectories refuses the rest of a directory's URL for a name with other editions. A listing
// ignores Range, and wget then appends what follows its offset; an index page can have been a listing.
func (g *gateway) preventMixedDirectories(r *http.Request, t target) error {
	if t.name == "" || !requestsPart(r, 0) {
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
