// Package gateway serves a network's files over HTTP, at /lumen/CID/PATH. It sends only verified
// bytes. docs/gateway.md describes its behavior.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// Defaults of Config.
const (
	DefaultMaxRequests       = 128
	DefaultMaxClientRequests = 32
)

// Config holds the parameters of New.
type Config struct {
	Fetcher files.Fetcher
	// Timeout is how long a chunk may make no progress. Zero selects download.DefaultTimeout.
	Timeout time.Duration
	// MaxRequests limits the requests in progress, and so the memory in use.
	MaxRequests int
	// MaxClientRequests limits those of one IPv4 address or IPv6 /64. Loopback clients are exempt,
	// because one of them may be a reverse proxy.
	MaxClientRequests int
	Logger            *slog.Logger
}

type gateway struct {
	resolver *files.Resolver
	limiter  *limiter
	// readAheadSlots has an element for each response that may use the reader's full read-ahead.
	readAheadSlots chan struct{}
	logger         *slog.Logger
}

// New returns the gateway's handler.
func New(config Config) http.Handler {
	g := &gateway{
		resolver:       files.NewResolver(config.Fetcher, config.Timeout),
		limiter:        newLimiter(cmp.Or(config.MaxRequests, DefaultMaxRequests), cmp.Or(config.MaxClientRequests, DefaultMaxClientRequests)),
		readAheadSlots: make(chan struct{}, fullReadAheadSlotCount),
		logger:         cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", serveHome)
	for _, pattern := range []string{"/lumen/{cid}", "/lumen/{cid}/{path...}"} {
		mux.HandleFunc("GET "+pattern, g.serveContent)
		mux.HandleFunc("OPTIONS "+pattern, servePreflight)
	}
	return mux
}

func servePreflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Headers", "Range, If-Range, If-None-Match")
	w.WriteHeader(http.StatusNoContent)
}

func (g *gateway) serveContent(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers", "Accept-Ranges, Content-Range, ETag")
	start := time.Now()
	response := &response{writer: w, header: http.Header{}, status: http.StatusOK}
	err := g.respond(response, r)
	if err == nil {
		response.sendHeader(nil)
	} else if !response.isStarted {
		response.status = sendError(w, err)
	}
	level := slog.LevelDebug
	if err != nil && r.Context().Err() == nil && (response.isStarted || response.status >= http.StatusInternalServerError) {
		level = slog.LevelWarn
	}
	g.logger.Log(r.Context(), level, "gateway request", "method", r.Method, "url", r.URL.RequestURI(),
		"status", response.status, "bytes", response.sentBytes, "duration", time.Since(start), "error", err)
	if err != nil && response.isStarted {
		abortResponse(w, r)
	}
}

// abortResponse breaks the connection, which alone tells the client that the body is incomplete.
func abortResponse(w http.ResponseWriter, r *http.Request) {
	// In HTTP/1.0, an orderly close is the regular end of a body without a length, so send a reset.
	if !r.ProtoAtLeast(1, 1) && w.Header().Get("Content-Length") == "" {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			if socket, ok := conn.(interface{ SetLinger(seconds int) error }); ok {
				_ = socket.SetLinger(0) // Fails only on a closed connection.
			}
			conn.Close()
		}
	}
	panic(http.ErrAbortHandler)
}

func (g *gateway) respond(w *response, r *http.Request) error {
	cid, err := manifest.ParseCID(r.PathValue("cid"))
	if err != nil {
		return err
	}
	release, err := g.limiter.acquire(r.RemoteAddr)
	if err != nil {
		return err
	}
	defer release()
	path := r.PathValue("path")
	item, err := g.resolver.Stat(r.Context(), cid, path)
	switch hasSlash := strings.HasSuffix(r.URL.EscapedPath(), "/"); {
	case err != nil:
		return err
	case item.IsDirectory() && r.URL.Query().Has("download"):
		return g.serveArchive(w, r, cid, item)
	case item.IsDirectory() && hasSlash:
		return g.serveDirectory(w, r, cid, item)
	case item.IsDirectory():
		// Links in the page are relative. So is the redirect, for a proxy that adds a prefix.
		escapedPath := r.URL.EscapedPath()
		location := "." + escapedPath[strings.LastIndex(escapedPath, "/"):] + "/"
		w.Header().Set("Location", strings.TrimSuffix(location+"?"+r.URL.RawQuery, "?"))
		w.WriteHeader(http.StatusMovedPermanently)
		return nil
	}
	return g.serveFile(w, r, item, path)
}

// sendError answers with err, and returns the status code.
func sendError(w http.ResponseWriter, err error) int {
	status := http.StatusBadGateway
	switch {
	case errors.Is(err, manifest.ErrInvalidCID), errors.Is(err, fs.ErrInvalid):
		status = http.StatusBadRequest
	case errors.Is(err, download.ErrNotFound), errors.Is(err, files.ErrPathNotFound), errors.Is(err, files.ErrNotDirectory):
		status = http.StatusNotFound
	case errors.Is(err, errBusy):
		status = http.StatusTooManyRequests
		w.Header().Set("Retry-After", "1")
	case errors.Is(err, download.ErrTimeout), errors.Is(err, context.DeadlineExceeded):
		status = http.StatusGatewayTimeout
		w.Header().Set("Retry-After", "30")
	}
	// Even a missing chunk may be uploaded a moment later.
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, fmt.Sprintf("%d %s: %v", status, http.StatusText(status), err), status)
	return status
}
