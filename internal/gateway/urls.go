package gateway

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// workSegment starts the URL of a work's page.
const workSegment = "item"

// formatURL returns the URL of itemPath below the name or the CID of t, relative to the front page.
func (t target) formatURL(space view, itemPath string) string {
	reference := t.root.String()
	if t.name != "" {
		reference = url.PathEscape(t.publisher) + "/" + url.PathEscape(t.name)
	}
	return strings.TrimSuffix(string(space)+"/"+reference+"/"+escapePath(itemPath), "/")
}

func (t target) formatWorkURL() string {
	if t.name == "" && t.publisher != "" {
		return t.formatURL(workSegment, "") + "?publisher=" + url.QueryEscape(t.publisher)
	}
	return t.formatURL(workSegment, "")
}

var extensionPattern = regexp.MustCompile(`\.[0-9]?[A-Za-z][A-Za-z0-9]{0,7}$`)

// getFileName returns the name of a work if it has a file extension, and otherwise "".
func getFileName(workName string) string {
	if workName == "" || !extensionPattern.MatchString(workName) {
		return ""
	}
	return workName
}

// formatSiteURL returns "" if the client of r has no way to a site. The host is that of the CID even for a name, because
// not every name is valid in a host, and a wildcard certificate covers only one label.
func (g *gateway) formatSiteURL(r *http.Request, root manifest.CID, itemPath string) string {
	suffix := g.findSiteSuffix(r)
	if suffix == "" {
		return ""
	}
	return (&url.URL{Host: root.String() + suffix, Path: "/" + itemPath}).String()
}

// formatWebClientURL returns "" if the gateway does not serve the browser client.
func (g *gateway) formatWebClientURL(r *http.Request, t target) string {
	if !g.hasWebClient {
		return ""
	}
	return g.formatHomeURL(r) + "web/#/" + t.formatURL(pathView, t.path)
}
