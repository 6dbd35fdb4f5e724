package gateway

import (
	"bufio"
	_ "embed"
	"errors"
	"html/template"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	indexName = "index.html"
	// generatedCacheControl is for listings and archives: their entries are immutable, but a later
	// version may lay them out differently.
	generatedCacheControl = "public, max-age=86400"
)

//go:embed pages.html
var pagesSource string

var getPages = sync.OnceValue(func() *template.Template { return template.Must(template.New("").Parse(pagesSource)) })

// serveHome shows a form that leads to a CID.
func serveHome(w http.ResponseWriter, r *http.Request) {
	if target := strings.TrimSpace(r.URL.Query().Get("cid")); target != "" {
		w.Header().Set("Location", (&url.URL{Path: path.Join("lumen", path.Clean("/"+target))}).EscapedPath())
		w.WriteHeader(http.StatusSeeOther)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_ = getPages().ExecuteTemplate(w, "home", nil) // It fails only if the client is gone.
}

// serveDirectory sends the directory's index page if it has one, and otherwise a listing.
func (g *gateway) serveDirectory(w *response, r *http.Request, root manifest.CID, directory files.Item) error {
	if !r.URL.Query().Has("list") {
		index, err := g.resolver.Stat(r.Context(), root, path.Join(directory.Path(), indexName))
		if err == nil && !index.IsDirectory() {
			return g.serveFile(w, r, index, indexName)
		}
		if err != nil && !errors.Is(err, files.ErrPathNotFound) {
			return err
		}
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", generatedCacheControl)
	if r.Method == http.MethodHead {
		return nil
	}
	// A directory can have millions of entries, so the page is streamed.
	output := bufio.NewWriterSize(w, 32<<10)
	heading := struct{ Root, Path string }{root.String(), strings.ToValidUTF8(r.PathValue("path"), "\ufffd")}
	if err := getPages().ExecuteTemplate(output, "listing", heading); err != nil {
		return err
	}
	for item, err := range g.resolver.List(r.Context(), directory) {
		if err == nil {
			err = getPages().ExecuteTemplate(output, "row", buildRow(item))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(getPages().ExecuteTemplate(output, "listingEnd", nil), output.Flush())
}

type listingRow struct{ Name, Link, Detail string }

func buildRow(item files.Item) listingRow {
	// The prefix keeps a name with a colon from being read as a URL scheme.
	row := listingRow{Name: strings.ToValidUTF8(item.Name, "\ufffd"), Link: "./" + url.PathEscape(item.Name)}
	switch {
	case item.IsDirectory():
		row.Name += "/"
		row.Link += "/"
	case item.Type == manifest.EntrySymlink:
		row.Detail = "→ " + strings.ToValidUTF8(item.Target, "\ufffd")
	default:
		row.Detail = humanize.IBytes(uint64(item.Content.Size))
	}
	return row
}
