package gateway

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/link"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// view is one of the URL spaces in which a tree is served.
type view string

const (
	// pathView shares the gateway's origin, so its pages are sandboxed.
	pathView view = "lumen"
	// mirrorView is pathView with a listing for every directory.
	mirrorView view = "list"
	// siteView gives each tree an origin of its own.
	siteView view = "site"
)

// target is what a URL names.
type target struct {
	view view
	root manifest.CID
	path string
	// publisher and name are set if root is an edition of a name. name is as in the URL, and that of entry lacks its @EDITION.
	publisher, name string
	entry           catalog.Entry
}

// checkPaths returns takedown.ErrBlocked if Config.IsDenied refuses any of paths below the root of t.
func (g *gateway) checkPaths(t target, paths ...string) error {
	isDenied := func(itemPath string) bool {
		isNameDenied := func(name string) bool {
			return name != "" && g.isDenied(catalog.Reference{Publisher: t.publisher, Name: name, Path: itemPath})
		}
		return g.isDenied(catalog.Reference{CID: t.root, Path: itemPath}) || isNameDenied(t.name) || isNameDenied(t.entry.Name)
	}
	if g.isDenied != nil && slices.ContainsFunc(paths, isDenied) {
		return takedown.ErrBlocked
	}
	return nil
}

func normalizeHost(host string) string { return strings.TrimSuffix(strings.ToLower(host), ".") }

// splitSiteHost divides CID.lumen.DOMAIN:PORT into the CID and DOMAIN:PORT.
func (g *gateway) splitSiteHost(host string) (label, gatewayHost string, isSite bool) {
	// Both a name and the gateway's domain can contain link.SiteInfix.
	host = strings.ToLower(host)
	for index := range len(host) {
		if suffix, hasInfix := strings.CutPrefix(host[index:], link.SiteInfix); hasInfix && g.hasSites(suffix) {
			return host[:index], suffix, true
		}
	}
	return "", "", false
}

func (g *gateway) hasSites(host string) bool {
	name := normalizeHost((&url.URL{Host: host}).Hostname())
	return name != "" && (name == "localhost" || name == g.domain)
}

// findSiteSuffix returns what follows the CID in the host of a site, or "" if the client of r has no way to one.
func (g *gateway) findSiteSuffix(r *http.Request) string {
	requested := url.URL{Host: r.Host}
	if _, gatewayHost, isSite := g.splitSiteHost(r.Host); isSite {
		return link.SiteInfix + gatewayHost
	}
	if address, err := netip.ParseAddr(requested.Hostname()); err == nil && address.IsLoopback() {
		return strings.TrimSuffix(link.SiteInfix+"localhost:"+requested.Port(), ":")
	}
	if g.hasSites(r.Host) {
		return link.SiteInfix + r.Host
	}
	return ""
}

// formatHomeURL returns a relative URL, for a proxy that adds a prefix.
func (g *gateway) formatHomeURL(r *http.Request) string {
	if _, gatewayHost, isSite := g.splitSiteHost(r.Host); isSite {
		return "//" + gatewayHost + "/"
	}
	return "./" + strings.Repeat("../", max(strings.Count(r.URL.EscapedPath(), "/")-1, 0))
}
