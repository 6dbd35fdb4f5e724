package gateway

import (
	"cmp"
	_ "embed"
	"html/template"
	"io"
	"net/http"
	"path"
	"strings"
	"sync"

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

// form leads to a CID.
type form struct {
	Action, Text string
	HasSites     bool
}

func (g *gateway) buildForm(r *http.Request) form {
	text := r.URL.Query().Get("cid")
	if label, _, isSite := g.splitSiteHost(r.Host); isSite || r.PathValue("cid") != "" {
		text = path.Join(cmp.Or(r.PathValue("cid"), label), r.PathValue("path"))
	}
	return form{Action: g.formatHomeURL(r), Text: text, HasSites: g.findSiteSuffix(r) != ""}
}

func (g *gateway) serveHome(w *response, r *http.Request) error {
	text := r.URL.Query().Get("cid")
	if strings.TrimSpace(text) == "" {
		return g.serveCatalog(w, r)
	}
	return g.redirectToLink(w, r, text)
}
