package gateway

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	maxBreadcrumbCount = 32
	// A listing resolves linkConcurrency symbolic links at a time, among the next rowBatchSize entries.
	rowBatchSize, linkConcurrency = 512, 64
	// generatedCacheControl is for listings and archives: their entries are immutable, but a later
	// version may lay them out differently.
	generatedCacheControl = "public, max-age=86400"
)

// serveDirectory sends the directory's index page if it has one, and otherwise a listing. A
// directory can have millions of entries, so listings are streamed.
func (g *gateway) serveDirectory(w *response, r *http.Request, t target, directory files.Item) error {
	if err := g.preventMixedDirectories(r, t); err != nil {
		return err
	}
	isJSON := strings.EqualFold(getParameter(r, "format"), "json")
	if t.view != mirrorView && !hasFlag(r, "list") && !isJSON {
		index, item, err := g.findIndexPage(r.Context(), t, directory)
		if err == nil {
			return g.serveFile(w, r, index, item)
		}
		if !errors.Is(err, files.ErrPathNotFound) {
			return err
		}
	}
	w.Header().Set("Cache-Control", generatedCacheControl)
	w.Header().Set("Vary", "Accept")
	if strings.Contains(r.URL.Path, ":") {
		w.Header().Set("Vary", "Accept, User-Agent") // See listLinkPrefixes.
	}
	if isCurrent, err := evaluatePreconditions(w, r, ""); isCurrent || err != nil {
		return err
	}
	if isJSON || prefersMediaType(r, "application/json", "text/html") {
		w.Header().Set("Content-Type", "application/json")
		return sendGenerated(w, r, func(output io.Writer) error { return g.writeJSONListing(r.Context(), output, directory) })
	}
	// The totals load every manifest of the directory, so a missing one gives an error page.
	heading, err := g.buildHeading(r, t, directory)
	if err != nil {
		return err
	}
	followedLinks, err := g.resolver.ListFollowedLinks(r.Context(), t.root, t.path)
	if err != nil {
		return err
	}
	g.setPageHeader(w, r)
	linkPrefixes := listLinkPrefixes(r)
	return sendGenerated(w, r, func(output io.Writer) error {
		if err := getPages().ExecuteTemplate(output, "listing", heading); err != nil {
			return err
		}
		buildRow := func(ctx context.Context, item files.Item) (listingRow, error) {
			return g.buildRow(ctx, t.root, item, heading.Query, followedLinks)
		}
		for row, err := range buildRows(r.Context(), g.resolver.List(r.Context(), directory), buildRow) {
			if err == nil {
				err = row.write(output, linkPrefixes)
			}
			if err != nil {
				return err
			}
		}
		return getPages().ExecuteTemplate(output, "listingEnd", nil)
	})
}

// findIndexPage returns files.ErrPathNotFound if directory has none.
func (g *gateway) findIndexPage(ctx context.Context, t target, directory files.Item) (index target, _ files.Item, _ error) {
	for _, name := range []string{"index.html", "index.htm"} {
		t.path = path.Join(directory.Path(), name)
		if item, err := g.resolver.Stat(ctx, t.root, t.path); !errors.Is(err, files.ErrPathNotFound) && !item.IsDirectory() {
			return t, item, err
		}
	}
	return target{}, files.Item{}, files.ErrPathNotFound
}

type anchor struct{ Name, URL string }

type listingHeading struct {
	layout
	Heading, Summary, SiteURL, WorkURL string
	// OffersList means that a link to a subdirectory can lead to its index page.
	OffersList bool
	// Query is added to the links to directories.
	Query   string
	Parents []anchor
	Name    string
}

func (g *gateway) buildHeading(r *http.Request, t target, directory files.Item) (listingHeading, error) {
	heading := listingHeading{layout: g.buildLayout(r), Heading: "Index of /" + link.FormatName(t.path), Name: t.root.String()}
	heading.WorkURL = heading.HomeURL + t.formatWorkURL()
	heading.WebClientURL = g.formatWebClientURL(r, t)
	if t.name != "" {
		heading.Name = t.publisher + "/" + t.name
		heading.Heading = link.FormatName(path.Join(heading.Name, t.path))
	}
	if hasFlag(r, "list") {
		heading.Query = "?list"
	}
	if t.view != siteView {
		heading.SiteURL = g.formatSiteURL(r, t.root, t.path)
	}
	names := strings.FieldsFunc(t.path, func(character rune) bool { return character == '/' })
	for index, name := range names {
		// The URLs of all parents together would grow with the square of the depth.
		if distance := len(names) - index; index == 0 || distance <= maxBreadcrumbCount {
			heading.Parents = append(heading.Parents, anchor{Name: heading.Name, URL: strings.Repeat("../", distance) + heading.Query})
		}
		heading.Name = link.FormatName(name)
	}
	var directoryCount, fileCount, size int64
	for item, err := range g.resolver.List(r.Context(), directory) {
		switch {
		case err != nil:
			return heading, err
		case item.IsDirectory():
			directoryCount++
		default:
			fileCount++
			size += item.Content.Size
		}
	}
	heading.OffersList = directoryCount > 0 && heading.Query == "" && t.view != mirrorView
	heading.Summary = fmt.Sprintf("%s, and %s of %s", english.Plural(int(directoryCount), "directory", "directories"),
		english.Plural(int(fileCount), "file", ""), formatSize(size))
	return heading, nil
}

type listingRow struct {
	Entry  anchor
	Detail string
}

func (row listingRow) write(output io.Writer, linkPrefixes []string) error {
	for _, prefix := range linkPrefixes {
		prefixed := row
		prefixed.Entry.URL = prefix + row.Entry.URL
		if err := getPages().ExecuteTemplate(output, "row", prefixed); err != nil || row.Entry.URL == "" {
			return err
		}
	}
	return nil
}

// buildRows yields a row for each of items, in order. An error is the last element. The rows of symbolic links are
// built concurrently, because each target can be on another page of the tree.
func buildRows(ctx context.Context, items iter.Seq2[files.Item, error], buildRow func(context.Context, files.Item) (listingRow, error)) iter.Seq2[listingRow, error] {
	return func(yield func(listingRow, error) bool) {
		var batch []files.Item
		flushBatch := func() bool {
			rows := make([]listingRow, len(batch))
			links, ctx := errgroup.WithContext(ctx)
			links.SetLimit(linkConcurrency)
			for index, item := range batch {
				if item.Type != manifest.EntrySymlink {
					rows[index], _ = buildRow(ctx, item) // Only a link can fail.
					continue
				}
				links.Go(func() (err error) {
					rows[index], err = buildRow(ctx, item)
					return err
				})
			}
			batch = batch[:0]
			if err := links.Wait(); err != nil {
				yield(listingRow{}, err)
				return false
			}
			return !slices.ContainsFunc(rows, func(row listingRow) bool { return !yield(row, nil) })
		}
		for item, err := range items {
			if err != nil {
				yield(listingRow{}, err)
				return
			}
			if batch = append(batch, item); len(batch) == rowBatchSize && !flushBatch() {
				return
			}
		}
		flushBatch()
	}
}

// formatEntryURL returns a relative URL without a prefix or a need for entities, because programs such as fsspec take the
// attribute's text as it is. fsspec also takes any text that starts with "http" for an absolute URL.
func formatEntryURL(name string) string {
	escaped := strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
	if strings.HasPrefix(escaped, "http") {
		return "%68" + escaped[1:]
	}
	return escaped
}

func (g *gateway) buildRow(ctx context.Context, root manifest.CID, item files.Item, directoryQuery string, followedLinks []string) (listingRow, error) {
	entry := anchor{Name: link.FormatName(item.Name), URL: formatEntryURL(item.Name)}
	var detail string
	if item.Type == manifest.EntrySymlink {
		detail = "→ " + link.FormatName(item.Target)
		linkPath := item.Path()
		var err error
		item, err = g.resolver.Stat(ctx, root, linkPath)
		if errors.Is(err, download.ErrNotFound) {
			// err is not wrapped: the target's not-found is not the status of the directory.
			return listingRow{}, fmt.Errorf("%w: target of symbolic link %q: %s", download.ErrTimeout, linkPath, err.Error())
		}
		if err != nil && !errors.Is(err, files.ErrPathNotFound) {
			return listingRow{}, err
		}
		// A link to a parent of itself, or of a link in the URL, would lead a mirroring program into a cycle.
		isBelowTarget := func(path string) bool { return strings.HasPrefix(path, item.Path()+"/") }
		if err != nil || item.Path() == "" || isBelowTarget(linkPath) || slices.ContainsFunc(followedLinks, isBelowTarget) {
			entry.URL = ""
		}
	} else if !item.IsDirectory() {
		detail = formatSize(item.Content.Size)
	}
	if item.IsDirectory() && entry.URL != "" {
		entry.Name += "/"
		entry.URL += "/" + directoryQuery
	}
	return listingRow{Entry: entry, Detail: detail}, nil
}

type jsonEntry struct {
	Name   string `json:"name"`
	Type   string `json:"type"`
	Size   int64  `json:"size"`
	Target string `json:"target,omitempty"`
	// A JSON string cannot hold bytes that are not UTF-8.
	NameBase64   string `json:"name_base64,omitempty"`
	TargetBase64 string `json:"target_base64,omitempty"`
}

func (g *gateway) writeJSONListing(ctx context.Context, output io.Writer, directory files.Item) error {
	if _, err := io.WriteString(output, `{"entries":[`); err != nil {
		return err
	}
	separator := ""
	for item, err := range g.resolver.List(ctx, directory) {
		if err != nil {
			return err
		}
		entry := jsonEntry{Name: item.Name, Type: "file", Size: item.Content.Size, Target: item.Target}
		if !utf8.ValidString(item.Name) {
			entry.NameBase64 = base64.StdEncoding.EncodeToString([]byte(item.Name))
		}
		if !utf8.ValidString(item.Target) {
			entry.TargetBase64 = base64.StdEncoding.EncodeToString([]byte(item.Target))
		}
		if item.IsDirectory() {
			entry.Type = "directory"
		} else if item.Type == manifest.EntrySymlink {
			entry.Type = "symlink"
		}
		encoded, _ := json.Marshal(entry) // Strings and integers always encode.
		if _, err := fmt.Fprintf(output, "%s\n%s", separator, encoded); err != nil {
			return err
		}
		separator = ","
	}
	_, err := io.WriteString(output, "\n]}\n")
	return err
}
