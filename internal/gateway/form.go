package gateway

import (
	"errors"
	"net/http"
	"net/url"
	"path"
	"slices"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// redirectToLink answers the form, whose text is anything that link.Parse reads.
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
	location := url.URL{Path: path.Join(string(pathView), reading.CID.String(), reading.Path)}
	if reading.Name != "" {
		location.Path = path.Join(string(pathView), reading.Publisher, reading.Name, reading.Path)
	} else if suffix := g.findSiteSuffix(r); suffix != "" && hasFlag(r, "site") {
		location = url.URL{Host: reading.CID.String() + suffix, Path: "/" + reading.Path}
	}
	w.Header().Set("Location", location.String())
	w.WriteHeader(http.StatusSeeOther)
	return nil
}

// selectReading returns the first of readings that exists, or else the first.
func (g *gateway) selectReading(w *response, r *http.Request, readings []catalog.Reference) (catalog.Reference, error) {
	if len(readings) == 1 {
		return readings[0], nil
	}
	r, err := w.admit(g.admission, r)
	if err != nil {
		return catalog.Reference{}, err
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
