package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/search"
	"github.com/lumen-archive/lumen/internal/wire"
)

// DefaultMaxClientRequests applies if Config.MaxClientRequests is zero.
const DefaultMaxClientRequests = 32

// DefaultTitle applies if Config.Title is empty.
const DefaultTitle = "Lumen archive"

// Config holds the parameters of New.
type Config struct {
	Resolver *files.Resolver
	// Catalog may be nil, which leaves out names and the listing of the front page.
	Catalog Catalog
	// Index, if set, answers searches in place of Catalog, which matches only names. It has to follow the catalog.
	Index *search.Index
	// Title is the archive's name on the gateway's pages.
	Title string
	// WebClient, if set, serves the files of the browser client, which appear below /web/.
	WebClient http.Handler
	// Network, if set, is served at /network.toml, with the result of ReadRevocations if that is set too.
	Network         *identity.Network
	ReadRevocations func(context.Context) (*identity.RevocationSet, error)
	// IsDenied, if set, refuses a path of a CID or of a name, even if Resolver does not know its bytes to be blocked.
	IsDenied func(catalog.Reference) bool
	// Domain serves each tree at CID.lumen.Domain, as is always done for localhost.
	Domain string
	// MaxRequests limits the requests in progress. Zero admits as many as fit the memory of Resolver.
	MaxRequests int
	// MaxClientRequests limits those of one IPv4 address or IPv6 /64. Loopback clients are exempt,
	// because one of them may be a reverse proxy.
	MaxClientRequests int
	Logger            *slog.Logger
}

type gateway struct {
	resolver                  *files.Resolver
	admission, probeAdmission *admission
	retries                   retrySchedule
	isDenied                  func(catalog.Reference) bool
	domain, title             string
	hasWebClient              bool
	logger                    *slog.Logger

	catalog     Catalog
	names       *sharedCalls[chunk.Key, catalog.Entry]
	editions    *sharedCalls[chunk.Key, []catalog.Entry]
	index       *search.Index
	listings    *sharedCalls[wire.CatalogFilter, search.Page]
	searchSlots *semaphore.Weighted
}

// New returns the gateway's handler.
func New(config Config) http.Handler {
	memoryLimit, clientLimit := config.Resolver.GetMemoryLimit(), cmp.Or(config.MaxClientRequests, DefaultMaxClientRequests)
	g := &gateway{
		resolver:       config.Resolver,
		index:          config.Index,
		title:          cmp.Or(config.Title, DefaultTitle),
		isDenied:       config.IsDenied,
		hasWebClient:   config.WebClient != nil,
		admission:      newAdmission(config.MaxRequests, clientLimit, memoryLimit),
		probeAdmission: newAdmission(probeLimitFactor*config.MaxRequests, probeLimitFactor*clientLimit, memoryLimit),
		domain:         normalizeHost(config.Domain),
		logger:         cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	if config.Catalog != nil {
		g.setCatalog(config.Catalog)
	}
	paths := http.NewServeMux()
	paths.Handle("GET /{$}", g.adapt(g.serveHome))
	paths.Handle("GET /", g.adapt(func(*response, *http.Request) error { return errUnknownURL }))
	paths.Handle("GET /"+workSegment+"/{cid}", g.adapt(g.serveWork))
	paths.Handle("GET /"+workSegment+"/{cid}/{path...}", g.adapt(g.serveWork))
	paths.HandleFunc("OPTIONS /", servePreflight)
	if g.hasWebClient {
		// No archived script runs on this origin, and the scope of the client's service worker is its own directory.
		paths.Handle("GET /web/", http.StripPrefix("/web", config.WebClient))
	}
	if config.Network != nil {
		paths.Handle("GET /network.toml", newNetworkFileHandler(config, g.logger))
	}
	for _, view := range []view{pathView, mirrorView} {
		paths.Handle("GET /"+string(view)+"/{cid}", g.handleContent(view))
		paths.Handle("GET /"+string(view)+"/{cid}/{path...}", g.handleContent(view))
	}
	// A site's origin serves nothing but its own tree, or its scripts could take over other content.
	sites := http.NewServeMux()
	sites.Handle("GET /{path...}", g.handleContent(siteView))
	sites.HandleFunc("OPTIONS /", servePreflight)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mux := paths
		if _, _, isSite := g.splitSiteHost(r.Host); isSite {
			restrictSite(w.Header())
			mux = sites
		}
		// The same redirect of ServeMux escapes the path twice, and so names another file.
		if cleaned := cleanURLPath(r.URL.EscapedPath()); cleaned != r.URL.EscapedPath() {
			http.Redirect(w, r, cleaned+(&url.URL{RawQuery: r.URL.RawQuery}).String(), http.StatusTemporaryRedirect)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

// cleanURLPath removes empty and dot segments, and keeps a final slash.
func cleanURLPath(escapedPath string) string {
	cleaned := path.Clean("/" + escapedPath)
	if cleaned != "/" && strings.HasSuffix(escapedPath, "/") {
		cleaned += "/"
	}
	return cleaned
}

func servePreflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Allow", "GET, HEAD, OPTIONS")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Headers", "Range, If-Range, If-Match, If-None-Match")
	w.WriteHeader(http.StatusNoContent)
}

// commonHeader is part of every response. Its slices are shared, and have no spare capacity.
var commonHeader = http.Header{
	"X-Content-Type-Options":        {"nosniff"},
	"Access-Control-Allow-Origin":   {"*"},
	"Access-Control-Expose-Headers": {"Accept-Ranges, Content-Range, ETag, Lumen-CID, Lumen-Error"},
}

// adapt turns an error of respond into a status code or, once the body has begun, a broken connection.
func (g *gateway) adapt(respond func(*response, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		maps.Copy(w.Header(), commonHeader)
		start := time.Now()
		response := newResponse(w)
		response.conn, _ = r.Context().Value(connKey{}).(*batchingConn)
		defer response.releaseTicket()
		err := respond(response, r)
		if err == nil {
			err = response.sendHeld()
		}
		isTruncated := err != nil && response.isStarted
		if err != nil && !isTruncated {
			response = newResponse(w)
			g.sendError(response, r, err)
		}
		response.sendHeader()
		level := slog.LevelDebug
		if r.Context().Err() == nil && (isTruncated || response.status >= http.StatusInternalServerError) {
			level = slog.LevelWarn
		}
		if g.logger.Enabled(r.Context(), level) {
			g.logger.Log(r.Context(), level, "gateway request", "method", r.Method, "host", r.Host, "url", r.URL.RequestURI(),
				"status", response.status, "bytes", response.sentBytes, "duration", time.Since(start), "error", err)
		}
		if isTruncated {
			panic(http.ErrAbortHandler)
		}
	}
}

func (g *gateway) handleContent(view view) http.Handler {
	return g.adapt(func(w *response, r *http.Request) error {
		if !isProbe(r, view) {
			return g.serveReference(w, r, view, g.admission)
		}
		err := g.serveReference(w, r, view, g.probeAdmission)
		if err == nil || !describeError(err).isInconclusive() {
			return err
		}
		g.logger.Warn("gateway request deferred to a GET", "url", r.URL.RequestURI(), "error", err)
		deferProbe(w)
		return nil
	})
}

func (g *gateway) serveReference(w *response, r *http.Request, view view, admission *admission) error {
	if r.Header.Get("Service-Worker") != "" {
		return errServiceWorker
	}
	references, err := g.parseReferences(r)
	if err != nil {
		return err
	}
	if r, err = w.admit(admission, r); err != nil {
		return err
	}
	t, err := g.resolveTarget(w, r, view, references)
	if err != nil {
		return err
	}
	if isRclone(r) {
		w.heldSize = rcloneStreamingCutoff
	}
	return g.serveContent(w, applyETagParameter(r), t)
}

func (g *gateway) serveContent(w *response, r *http.Request, t target) error {
	if err := g.checkPaths(t, ""); err != nil {
		return err
	}
	item, err := g.resolver.Stat(r.Context(), t.root, t.path)
	escapedPath := r.URL.EscapedPath()
	switch hasSlash := strings.HasSuffix(escapedPath, "/"); {
	case err != nil:
		return err
	case !item.IsDirectory() && hasSlash && escapedPath != "/":
		return files.ErrNotDirectory
	case !item.IsDirectory():
		return g.serveFile(w, r, t, item)
	case hasFlag(r, "download"):
		return g.serveArchive(w, r, t, item)
	case hasSlash:
		return g.serveDirectory(w, r, t, item)
	case r.Method == http.MethodGet && isRcloneMirror(r, t.view):
		return errUnknownURL // After a deferred probe, rclone would save the listing as a file.
	}
	// Links in the page are relative. So is the redirect, for a proxy that adds a prefix.
	w.Header().Set("Location", strings.TrimSuffix(formatDirectoryURL(r)+"?"+r.URL.RawQuery, "?"))
	w.Header().Set("Vary", "User-Agent")
	w.WriteHeader(http.StatusMovedPermanently)
	return nil
}

func getParameter(r *http.Request, name string) string {
	if r.URL.RawQuery == "" {
		return ""
	}
	return r.URL.Query().Get(name)
}

// hasFlag reports whether the query has the parameter name, with no value that means false.
func hasFlag(r *http.Request, name string) bool {
	if r.URL.RawQuery == "" {
		return false
	}
	query := r.URL.Query()
	return query.Has(name) && !slices.Contains([]string{"0", "false", "no", "off"}, strings.ToLower(query.Get(name)))
}
