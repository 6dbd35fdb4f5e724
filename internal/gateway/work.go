package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/search"
)

const (
	// These bound the tables of a work's page.
	maxWorkFileCount, maxEditionCount = 12, 100
	// detailTimeout is how long that page waits for its files and for its editions. It works without them.
	detailTimeout = 3 * time.Second
	dateLayout    = "2 January 2006"
)

type workPage struct {
	layout
	Heading, Byline string
	IsRevoked       bool
	// Actions has the likeliest one first.
	Actions   []anchor
	Details   []detail
	Permanent anchor
	Files     []listingRow
	Editions  []editionRow
	// LatestURL is set on the page of an earlier edition.
	LatestURL, MoreFilesURL, EditionNotice string
}

type detail struct{ Key, Value string }

type editionRow struct {
	Edition                 uint64
	URL, DateText, SizeText string
	IsShown                 bool
}

// serveWork sends the page that describes a name, a CID, or a path below one.
func (g *gateway) serveWork(w *response, r *http.Request) error {
	references, err := g.parseReferences(r)
	if err != nil {
		return err
	}
	if r, err = w.admit(g.admission, r); err != nil {
		return err
	}
	t, err := g.resolveTarget(w, r, pathView, references)
	if err != nil {
		return err
	}
	item, err := g.statAllowed(r.Context(), t)
	if err != nil {
		return err
	}
	work := g.describeWork(r, t)
	page := workPage{layout: g.buildLayout(r), Heading: formatWorkTitle(work), Byline: formatByline(work), IsRevoked: work.IsRevoked, Details: listDetails(work, item)}
	page.WebClientURL = g.formatWebClientURL(r, t)
	if item.Name != "" {
		page.Byline = "In " + page.Heading
		page.Heading = link.FormatName(item.Name)
	}
	page.Permanent = anchor{Name: link.FormatName(path.Join(t.root.String(), item.Path())), URL: page.HomeURL + target{root: t.root}.formatURL(pathView, item.Path())}
	if !item.IsDirectory() {
		addFileActions(&page, t, item)
	} else if err := g.addDirectory(r, &page, t, item); err != nil {
		return err
	}
	if t.name != "" {
		g.addEditions(r.Context(), &page, t.entry)
	}
	w.Header().Set("Cache-Control", "no-cache")
	return g.sendPage(w, r, "work", page)
}

func (g *gateway) statAllowed(ctx context.Context, t target) (files.Item, error) {
	if err := g.checkPaths(t, "", t.path); err != nil {
		return files.Item{}, err
	}
	item, err := g.resolver.Stat(ctx, t.root, t.path)
	if err == nil && !item.IsDirectory() {
		err = g.resolver.CheckAllowed(ctx, item)
	}
	return item, err
}

// describeWork returns the entry of t. A CID can have several publishers, of which the URL selects one.
func (g *gateway) describeWork(r *http.Request, t target) search.Result {
	if t.name != "" {
		return search.NewResult(t.entry)
	}
	ctx, cancel := context.WithTimeout(r.Context(), detailTimeout)
	defer cancel()
	found, _ := g.searchCatalog(ctx, search.Query{Text: t.root.String()}) // Content is served without an entry too.
	work, publisher := search.Result{CID: t.root}, getParameter(r, "publisher")
	for _, result := range slices.Backward(found.Results) {
		if result.CID == t.root && result.Path == "" && (publisher == "" || result.Publisher == publisher && result.Name == "") {
			work = result
		}
	}
	return work
}

func listDetails(work search.Result, item files.Item) (details []detail) {
	metadata := work.Metadata.ToMap()
	commonKeys := []string{"license", "date", "creator", "title"}
	keys := slices.SortedFunc(maps.Keys(metadata), func(a, b string) int {
		return cmp.Or(slices.Index(commonKeys, b)-slices.Index(commonKeys, a), cmp.Compare(a, b))
	})
	for _, key := range keys {
		details = append(details, detail{key, metadata[key]})
	}
	if work.Name != "" {
		details = append(details, detail{"Catalog name", fmt.Sprintf("%s, edition %d", formatSource(work), work.Edition)})
	} else if work.Publisher != "" {
		details = append(details, detail{"Uploaded by", work.Publisher})
	}
	if !work.PublishedAt.IsZero() {
		details = append(details, detail{"Added", work.PublishedAt.Format(dateLayout)})
	}
	switch {
	case !item.IsDirectory():
		details = append(details, detail{"Size", formatSize(item.Content.Size)})
	case item.Name == "" && item.Totals.EntryCount > 1:
		details = append(details, detail{"Size", fmt.Sprintf("%s in %s files and directories", formatSize(item.Totals.Size), humanize.Comma(item.Totals.EntryCount))})
	case item.Name == "":
		details = append(details, detail{"Size", formatSize(item.Totals.Size)})
	}
	return details
}

func addFileActions(page *workPage, t target, file files.Item) {
	fileURL := page.HomeURL + t.formatURL(pathView, file.Path())
	page.Actions = []anchor{{Name: "Download", URL: fileURL + "?download"}, {Name: "Open in the browser", URL: fileURL}}
	if name := getFileName(t.entry.Name); name != "" && file.Name == "" {
		page.Permanent.URL += "?filename=" + url.QueryEscape(name)
	}
}

func (g *gateway) addDirectory(r *http.Request, page *workPage, t target, directory files.Item) error {
	directoryURL := page.HomeURL + t.formatURL(pathView, directory.Path()) + "/"
	page.Actions = []anchor{{Name: "Browse the files", URL: directoryURL + "?list"}, {Name: "Download as tar", URL: directoryURL + "?download"}}
	page.Permanent.URL += "/"
	ctx, cancel := context.WithTimeout(r.Context(), detailTimeout)
	defer cancel()
	if _, _, err := g.findIndexPage(ctx, t, directory); err == nil {
		site := anchor{Name: "Open as a website", URL: g.formatSiteURL(r, t.root, strings.TrimPrefix(directory.Path()+"/", "/"))}
		if site.URL == "" {
			site = anchor{Name: "Open without scripts", URL: directoryURL}
		}
		page.Actions = slices.Insert(page.Actions, 0, site)
	}
	var entries []manifest.Entry
	for item, err := range g.resolver.List(ctx, directory) {
		if errors.Is(err, manifest.ErrInvalid) {
			return err
		}
		if err != nil || len(entries) == maxWorkFileCount {
			page.MoreFilesURL = directoryURL + "?list"
			break
		}
		entries = append(entries, item.Entry)
	}
	work := t.entry
	work.CID = t.root
	for index, verdict := range g.getFilter().CheckFiles(r.Context(), work, entries) {
		entry := entries[index]
		row := listingRow{Entry: anchor{Name: link.FormatName(entry.Name), URL: directoryURL + escapePath(entry.Name)}, Detail: formatSize(entry.Content.Size)}
		if entry.Type == manifest.EntryDirectory {
			row = listingRow{Entry: anchor{Name: row.Entry.Name + "/", URL: row.Entry.URL + "/?list"}}
		}
		if verdict == search.VerdictUnknown || entry.Type == manifest.EntrySymlink {
			page.MoreFilesURL = directoryURL + "?list"
		} else if verdict == search.VerdictAllowed {
			page.Files = append(page.Files, row)
		}
	}
	return nil
}

func (g *gateway) addEditions(ctx context.Context, page *workPage, shown catalog.Entry) {
	const unavailableNotice = "Some editions cannot be listed at the moment."
	listCtx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	editions, err := g.editions.getResult(listCtx, shown.GetKey(), func(ctx context.Context) ([]catalog.Entry, error) {
		return g.catalog.ListEditions(ctx, shown.Publisher, shown.Name)
	})
	if err != nil {
		page.EditionNotice = unavailableNotice
	} else if len(editions) > maxEditionCount {
		page.EditionNotice = fmt.Sprintf("These are the latest %d of %d editions. Add @ and a number to the name for any other.", maxEditionCount, len(editions))
		editions = editions[len(editions)-maxEditionCount:]
	}
	for index, verdict := range slices.Backward(g.getFilter().CheckEntries(ctx, editions)) {
		entry := editions[index]
		if verdict == search.VerdictUnknown {
			page.EditionNotice = unavailableNotice
		}
		if verdict != search.VerdictAllowed {
			continue
		}
		row := editionRow{Edition: entry.Edition, SizeText: formatSize(entry.Size), IsShown: entry.Edition == shown.Edition}
		row.URL = page.HomeURL + target{publisher: entry.Publisher, name: entry.FormatEditionName()}.formatWorkURL()
		if !entry.PublishedAt.IsZero() {
			row.DateText = entry.PublishedAt.Format(dateLayout)
		}
		if len(page.Editions) == 0 && entry.Edition > shown.Edition {
			page.LatestURL = row.URL
		}
		page.Editions = append(page.Editions, row)
	}
}
