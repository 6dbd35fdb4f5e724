package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// redirectToLink opens anything that link.Parse reads.
func (g *gateway) redirectToLink(w *response, r *http.Request, text string) error {
	readings, err := link.Parse(text)
	if err != nil {
		return errors.Join(manifest.ErrInvalidCID, err)
	}
	if g.names == nil {
		readings = slices.DeleteFunc(readings, func(reading catalog.Reference) bool { return reading.Name != "" })
	}
	if len(readings) == 0 {
		return manifest.ErrInvalidCID
	}
	reading, err := g.selectReading(w, r, readings)
	if err != nil {
		return err
	}
	t := target{root: reading.CID, publisher: reading.Publisher, name: reading.Name}
	location := t.formatURL(pathView, reading.Path)
	if hasFlag(r, "site") && g.findSiteSuffix(r) != "" {
		if t, err = g.resolveTarget(w, r, pathView, []catalog.Reference{reading}); err != nil {
			return err
		}
		location = g.formatSiteURL(r, t.root, reading.Path)
	} else if hasFlag(r, "open") && g.isSite(w, r, reading) {
		location = t.formatURL(workSegment, reading.Path) // Its index page has no way to its scripts, its listing or its download.
	}
	w.Header().Set("Location", location)
	w.WriteHeader(http.StatusSeeOther)
	return nil
}

// openIfLink answers the box, unless text is words to search for. A name counts as a link only if it exists, unlike "AC/DC".
func (g *gateway) openIfLink(w *response, r *http.Request, text string) (isLink bool, _ error) {
	readings, err := link.Parse(text)
	if err != nil || !hasFlag(r, "open") {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), detailTimeout)
	defer cancel()
	isLink = strings.Contains(text, "://") || slices.ContainsFunc(readings, func(reading catalog.Reference) bool {
		if reading.Name == "" || g.names == nil {
			return reading.Name == ""
		}
		_, err := g.resolveName(ctx, reading.Publisher, reading.Name)
		return err == nil
	})
	if !isLink {
		return false, nil
	}
	return true, g.redirectToLink(w, r, text)
}

// isSite reports whether reading is known to be a directory with an index page.
func (g *gateway) isSite(w *response, r *http.Request, reading catalog.Reference) bool {
	ctx, cancel := context.WithTimeout(r.Context(), detailTimeout)
	defer cancel()
	t, err := g.resolveTarget(w, r.WithContext(ctx), pathView, []catalog.Reference{reading})
	if err != nil {
		return false
	}
	directory, err := g.resolver.Stat(ctx, t.root, t.path)
	if err != nil || !directory.IsDirectory() {
		return false
	}
	_, _, err = g.findIndexPage(ctx, t, directory)
	return err == nil
}

// selectReading returns the first of readings that exists, or else the first.
func (g *gateway) selectReading(w *response, r *http.Request, readings []catalog.Reference) (catalog.Reference, error) {
	if len(readings) == 1 {
		return readings[0], nil
	}
	for _, reading := range readings {
		t, err := g.resolveTarget(w, r, pathView, []catalog.Reference{reading})
		if err == nil {
			_, err = g.resolver.Stat(r.Context(), t.root, t.path)
		}
		if err == nil || describeError(err).Status != http.StatusNotFound {
			return reading, err
		}
	}
	return readings[0], nil
}
