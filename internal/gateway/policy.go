package gateway

import (
	"net/http"
	"slices"
	"strings"
)

// Neither policy lets a page load anything from another origin, which would reveal its readers or
// reach a node's admin address.
const (
	// sandboxPolicy gives a page an opaque origin, without scripts or forms. Browsers tie meta
	// refresh to allow-scripts; script-src is what forbids them.
	sandboxPolicy = "sandbox allow-downloads allow-popups allow-popups-to-escape-sandbox allow-scripts allow-top-navigation; " +
		"default-src 'self' data: 'unsafe-inline'; script-src 'none'"
	sitePolicy = "default-src 'self' data: blob: 'unsafe-inline' 'unsafe-eval'; form-action 'self'"
)

// restrictContent sets the headers that confine a stored file of mediaType.
func restrictContent(header http.Header, view view, mediaType string) {
	// Browsers' viewers of these types fail in a sandbox, and run no script in the gateway's origin.
	kind, _, _ := strings.Cut(mediaType, "/")
	hasViewer := slices.Contains([]string{"audio", "video"}, kind) || slices.Contains([]string{"application/ogg", "application/pdf"}, mediaType)
	if view != siteView && !hasViewer {
		header.Set("Content-Security-Policy", sandboxPolicy)
	}
}

// restrictSite sets the headers of every response of a site's origin, since the site's scripts can
// take over any document there.
func restrictSite(header http.Header) {
	header.Set("Content-Security-Policy", sitePolicy)
	header.Set("Origin-Agent-Cluster", "?1") // Disables document.domain.
}
