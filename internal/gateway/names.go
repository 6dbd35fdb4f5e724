package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// nameCacheControl lets caches keep a response, but makes them revalidate it. Files of different
// editions are then never mixed, which would fail the checksums of a package mirror.
const nameCacheControl = "public, no-cache"

// errAmbiguousHost keeps one publisher's scripts out of the origin of another's site.
var errAmbiguousHost = errors.New("the host stands for several names")

// parseReferences returns what the URL of r can name.
func (g *gateway) parseReferences(r *http.Request) ([]catalog.Reference, error) {
	label, _, isSite := g.splitSiteHost(r.Host)
	first := cmp.Or(r.PathValue("cid"), label)
	switch {
	case g.names == nil || strings.Contains(first, "/"):
		root, err := manifest.ParseCID(first)
		return []catalog.Reference{{CID: root, Path: r.PathValue("path")}}, err
	case isSite:
		return link.ParseSite(label, r.PathValue("path"))
	}
	reference, err := catalog.ParseReference(first + "/" + r.PathValue("path"))
	return []catalog.Reference{reference}, err
}

// resolveTarget returns the only one of references that exists. It also prepares w for the content of a name.
func (g *gateway) resolveTarget(w *response, r *http.Request, view view, references []catalog.Reference) (target, error) {
	if first := references[0]; first.Name == "" {
		return target{view: view, root: first.CID, path: first.Path}, nil
	}
	var found []target
	for _, reference := range references {
		entry, err := g.resolveName(r.Context(), reference.Publisher, reference.Name)
		if err == nil {
			found = append(found, target{
				view: view, root: entry.CID, path: reference.Path, publisher: reference.Publisher, name: reference.Name, entry: entry,
			})
		} else if !errors.Is(err, download.ErrNotFound) {
			return target{}, err
		}
	}
	switch len(found) {
	case 0:
		return target{}, download.ErrNotFound
	case 1:
		w.cacheControl = nameCacheControl
		w.Header().Set("Lumen-Cid", found[0].root.String())
		return found[0], nil
	}
	return target{}, errAmbiguousHost
}

// maxResolutionCount bounds the names that are being resolved.
const maxResolutionCount = 1024

func (g *gateway) resolveName(ctx context.Context, publisher, name string) (catalog.Entry, error) {
	return g.names.getResult(ctx, catalog.DeriveNameKey(publisher, name), func(ctx context.Context) (catalog.Entry, error) {
		return g.catalog.Resolve(ctx, publisher, name)
	})
}
