package gateway

// This file adapts responses to programs that would otherwise report success for a wrong copy.

import (
	"encoding/binary"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// probeLimitFactor scales the request limits for probes. rclone's defaults send 64 at once.
const probeLimitFactor = 4

// rcloneStreamingCutoff is the size below which rclone takes a broken response for a whole file, unless
// it knows the length from a probe.
const rcloneStreamingCutoff = 100 << 10

// minContentTime is within the range of every file system.
var minContentTime = time.Date(1981, time.January, 1, 0, 0, 0, 0, time.UTC)

// savesErrorBodies reports whether the client of r may write an error's body to its output, and
// later resume the download after it.
func savesErrorBodies(r *http.Request) bool {
	return r.Method == http.MethodGet && isCurl(r)
}

func isCurl(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "curl/") }

// isWget includes BusyBox's "Wget", and "wget2/".
func isWget(r *http.Request) bool { return strings.HasPrefix(strings.ToLower(r.UserAgent()), "wget") }

func isRclone(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "rclone/") }

func isRcloneMirror(r *http.Request, view view) bool { return view == mirrorView && isRclone(r) }

// needsImmutableURL reports whether r may be a range of rclone whose Range a caching proxy has removed.
// Such a proxy applies the range only to a cacheable response, and rclone takes a whole file for the range.
func needsImmutableURL(r *http.Request, t target) bool {
	return t.name != "" && r.Method == http.MethodGet && isRclone(r) && r.Header.Get("Range") == ""
}

func (g *gateway) redirectToCID(w *response, r *http.Request, root manifest.CID, item files.Item) {
	location := url.URL{Path: path.Join(string(mirrorView), root.String(), item.Path()), RawQuery: r.URL.RawQuery}
	w.Header().Set("Location", g.formatHomeURL(r)+location.String())
	w.Header().Set("Vary", "User-Agent")
	w.WriteHeader(http.StatusFound)
}

// formatDirectoryURL returns the path of r with a final slash, as a relative URL. For aiohttp, which fsspec uses, it repeats
// the segments from the first escaped one on, because that client unescapes those that it takes from the base URL.
func formatDirectoryURL(r *http.Request) string {
	escapedPath := r.URL.EscapedPath()
	prefix := escapedPath
	if strings.Contains(r.UserAgent(), "aiohttp/") && path.Clean(r.URL.Path) == r.URL.Path { // ".." does not undo a dot segment.
		prefix, _, _ = strings.Cut(escapedPath, "%")
	}
	suffix := escapedPath[strings.LastIndex(prefix, "/")+1:]
	return "./" + strings.Repeat("../", strings.Count(suffix, "/")) + suffix + "/"
}

// listLinkPrefixes returns a prefix for each form in which a listing links to an entry. rclone puts "./" before a
// first segment with a colon, and ignores links whose path lacks that. Its root is unknown, so any segment can be the first.
func listLinkPrefixes(r *http.Request) []string {
	prefixes, segments := []string{""}, strings.Split(r.URL.EscapedPath(), "/")
	for index, segment := range segments {
		if isRclone(r) && strings.Contains(segment, ":") {
			prefixes = append(prefixes, strings.Repeat("../", len(segments)-1-index)+"%2E/"+strings.Join(segments[index:], "/"))
		}
	}
	return prefixes
}

// isProbe reports whether r asks about an entry of a listing, for a client that takes any failure
// for the entry's absence.
func isProbe(r *http.Request, view view) bool {
	return r.Method == http.MethodHead && isRcloneMirror(r, view)
}

// deferProbe answers a probe without a verdict. The time matches no copy, so the client sends a GET.
func deferProbe(w *response) {
	clear(w.header)
	w.cacheControl = "no-store"
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	w.WriteHeader(http.StatusAccepted)
}

// formatContentTime hashes etag to a Last-Modified value for rclone, which compares only sizes and
// times, for equality. Other clients compare times for order, so they must not get it.
func formatContentTime(etag string) string {
	const step = 2 * time.Second // The resolution of FAT. 2^29 steps are 34 years.
	hash := chunk.Sum([]byte(etag))
	return minContentTime.Add(time.Duration(binary.BigEndian.Uint32(hash[:])>>3) * step).Format(http.TimeFormat)
}
