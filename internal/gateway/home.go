package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/search"
)

type homePage struct {
	layout
	HasCatalog, HasIndex bool
	Rows                 []resultRow
	Notice, NextURL      string
}

type resultRow struct {
	search.Result
	Heading, Byline, Source, SizeText, URL, PermanentURL string
	// Work and Directory lead to the parents of a file.
	Work, Directory anchor
}

func (g *gateway) serveHome(w *response, r *http.Request) (err error) {
	linkText := strings.TrimSpace(getParameter(r, "cid"))
	query := search.Query{Text: strings.TrimSpace(getParameter(r, "q")), After: getParameter(r, "after")}
	if text := getParameter(r, "limit"); text != "" {
		if query.Limit, err = strconv.Atoi(text); err != nil {
			return fmt.Errorf("%w: limit: %w", search.ErrInvalidQuery, err)
		}
	}
	if linkText != "" || query.Text != "" {
		if r, err = w.admit(g.admission, r); err != nil {
			return err
		}
	}
	if linkText != "" {
		return g.redirectToLink(w, r, linkText)
	}
	if isLink, err := g.openIfLink(w, r, query.Text); isLink {
		return err
	}
	found, err := g.searchCatalog(r.Context(), query)
	isJSON := strings.EqualFold(getParameter(r, "format"), "json")
	switch {
	case err == nil || errors.Is(err, search.ErrIncomplete):
	case query.Text != "" || isJSON || errors.Is(err, search.ErrInvalidQuery):
		return err
	default: // The box still opens CIDs.
		found.Gaps.IsCatalogBehind = true
	}
	w.Header().Set("Cache-Control", "no-cache")
	if isJSON {
		w.Header().Set("Content-Type", "application/json")
		return sendGenerated(w, r, func(output io.Writer) error { return json.NewEncoder(output).Encode(found) })
	}
	return g.sendPage(w, r, "home", g.buildHomePage(r, query, found))
}

func (g *gateway) buildHomePage(r *http.Request, query search.Query, found search.Page) homePage {
	page := homePage{layout: g.buildLayout(r), HasCatalog: g.catalog != nil, HasIndex: g.index != nil}
	page.Text = query.Text
	if found.Gaps != (search.Gaps{}) {
		page.Notice = fmt.Sprintf("Results may be missing: %s.", found.Gaps)
	}
	if found.Next != "" {
		next := r.URL.Query()
		next.Set("after", found.Next)
		next.Del("open")
		page.NextURL = "?" + next.Encode()
	}
	for _, result := range found.Results {
		page.Rows = append(page.Rows, g.buildResultRow(result))
	}
	return page
}

func (g *gateway) buildResultRow(result search.Result) resultRow {
	work := target{root: result.CID, publisher: result.Publisher, name: result.Name}
	if g.index == nil && result.Name != "" {
		work.name = fmt.Sprintf("%s@%d", result.Name, result.Edition) // The voters list every edition.
	}
	row := resultRow{Result: result, Source: formatSource(result), SizeText: formatSize(result.Size), Work: anchor{Name: formatWorkTitle(result), URL: work.formatWorkURL()}}
	row.PermanentURL = target{root: result.CID}.formatURL(pathView, result.Path)
	if result.Path == "" {
		row.Heading = row.Work.Name
		row.URL = row.Work.URL
		row.Byline = formatByline(result)
		return row
	}
	row.Heading = link.FormatName(path.Base(result.Path))
	row.URL = work.formatURL(pathView, result.Path)
	if directory := path.Dir(result.Path); directory != "." {
		row.Directory = anchor{Name: link.FormatName(directory), URL: work.formatURL(pathView, directory) + "/?list"}
	}
	return row
}

func formatWorkTitle(work search.Result) string {
	return cmp.Or(strings.TrimSpace(search.GetMetadataValue(work.Metadata.ToMap(), "title")), work.Name, work.CID.String())
}

func formatByline(work search.Result) string {
	metadata := work.Metadata.ToMap()
	creator, date := search.GetMetadataValue(metadata, "creator"), search.GetMetadataValue(metadata, "date")
	if creator != "" && date != "" {
		return creator + ", " + date
	}
	return creator + date
}

func formatSource(work search.Result) string {
	if work.Name != "" {
		return work.Publisher + "/" + work.Name
	}
	return cmp.Or(work.Publisher, "Anonymous")
}

func escapePath(itemPath string) string {
	segments := strings.Split(itemPath, "/")
	for index, segment := range segments {
		segments[index] = url.PathEscape(segment)
	}
	return strings.Join(segments, "/")
}
