package gateway

import (
	"cmp"
	_ "embed"
	"html/template"
	"io"
	"net/http"
	"path"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/lumen-archive/lumen/internal/link"
)

// pagePolicy is that of the gateway's own pages.
const pagePolicy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:"

//go:embed pages.html
var pagesSource string

var getPages = sync.OnceValue(func() *template.Template { return template.Must(template.New("").Parse(pagesSource)) })

func (g *gateway) setPageHeader(w *response, r *http.Request) {
	policy := pagePolicy
	if _, gatewayHost, isSite := g.splitSiteHost(r.Host); isSite {
		// The form leads to the gateway, which can redirect to a site.
		policy += "; form-action 'self' " + gatewayHost + " *" + link.SiteInfix + gatewayHost
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", policy)
}

func (g *gateway) sendPage(w *response, r *http.Request, name string, data any) error {
	g.setPageHeader(w, r)
	return sendGenerated(w, r, func(output io.Writer) error { return getPages().ExecuteTemplate(output, name, data) })
}

// layout is what every page shows.
type layout struct {
	// Text fills the box.
	Title, HomeURL, Text string
	// OffersSite adds a second button to the box.
	HasSites, OffersSite bool
	HasWebClient         bool
	WebClientURL         string
}

func (g *gateway) buildLayout(r *http.Request) layout {
	return layout{Title: g.title, HomeURL: g.formatHomeURL(r), HasSites: g.findSiteSuffix(r) != "", HasWebClient: g.hasWebClient}
}

// buildErrorLayout fills the box with what r has asked for, so that the reader can correct it.
func (g *gateway) buildErrorLayout(r *http.Request) layout {
	page := g.buildLayout(r)
	page.OffersSite = page.HasSites
	page.Text = cmp.Or(getParameter(r, "cid"), getParameter(r, "q"))
	if label, _, isSite := g.splitSiteHost(r.Host); isSite || r.PathValue("cid") != "" {
		page.Text = path.Join(cmp.Or(r.PathValue("cid"), label), r.PathValue("path"))
	}
	return page
}

func formatSize(size int64) string { return humanize.IBytes(uint64(size)) }
