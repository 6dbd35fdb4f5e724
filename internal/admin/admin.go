// Package admin serves a node's status page, Prometheus metrics and profiles to the local machine.
// Nothing in it changes the node. docs/monitoring.md lists the paths and metrics.
package admin

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"html/template"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen"
)

//go:embed status.html
var statusSource string

// Config holds the parameters of New. All are required.
type Config struct {
	// Version is the program's version.
	Version   string
	GetStatus func() lumen.Status
	// CountPeerVersions counts the live peers by protocol version.
	CountPeerVersions func() map[int]int
	// CountTimeouts counts the fetches that have timed out, by cause.
	CountTimeouts func() map[string]int64
	// Describe returns the labels and texts of the status page.
	Describe          func(status lumen.Status, peerVersions map[int]int) [][2]string
	GetTrafficHistory func() lumen.TrafficHistory
	// DescribeNetwork surveys the network, and returns the labels and texts of its page.
	DescribeNetwork func(context.Context) ([][2]string, error)
}

// New returns the handler of the admin address.
func New(config Config) http.Handler {
	page := template.Must(template.New("").Parse(statusSource))
	mux := http.NewServeMux()
	// Writing a response fails only if the client is gone.
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		status := config.GetStatus()
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_ = page.Execute(w, map[string]any{
			"Version": config.Version, "IsHealthy": status.IsHealthy(), "Rows": config.Describe(status, config.CountPeerVersions()),
			"Plots": buildPlots(config.GetTrafficHistory(), time.Now()),
		})
	})
	surveys := &surveyCache{runSurvey: config.DescribeNetwork, lock: semaphore.NewWeighted(1)}
	mux.HandleFunc("GET /network", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		rows, err := surveys.getRows(r.Context())
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			rows = [][2]string{{"Error", err.Error()}}
		}
		_ = page.Execute(w, map[string]any{"Version": config.Version, "IsNetwork": true, "Rows": rows})
	})
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		status := config.GetStatus()
		w.Header().Set("Content-Type", "application/json")
		if !status.IsHealthy() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(status)
	})
	mux.Handle("GET /metrics", newMetricsHandler(config))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/cmdline", pprof.Cmdline)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'")
		if err := checkLocal(r); err != nil {
			http.Error(w, "403 Forbidden: "+err.Error(), http.StatusForbidden)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// checkLocal refuses other machines, and web pages that use the operator's browser as a proxy.
func checkLocal(r *http.Request) error {
	if remote, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !remote.Addr().IsLoopback() {
		return fmt.Errorf("client %s is not on loopback", r.RemoteAddr)
	}
	// DNS rebinding points a page's own name at loopback, but the Host header still has that name.
	// The port is free, for SSH tunnels.
	host := (&url.URL{Host: r.Host}).Hostname()
	if address, _ := netip.ParseAddr(host); !address.IsLoopback() && !strings.EqualFold(host, "localhost") {
		return fmt.Errorf("host %q is neither localhost nor a loopback address", host)
	}
	// Another site cannot read a response, but it could keep the profiler running.
	isLinkToPage := r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Mode") == "navigate"
	if site := r.Header.Get("Sec-Fetch-Site"); !isLinkToPage && !slices.Contains([]string{"", "none", "same-origin"}, site) {
		return fmt.Errorf("request comes from another web page (Sec-Fetch-Site: %s)", site)
	}
	return nil
}
