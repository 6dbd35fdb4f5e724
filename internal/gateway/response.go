package gateway

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// A client that takes longer than writeTimeout for writeSize bytes is disconnected, which frees
	// its read-ahead. A paused video player resumes with a range request.
	writeTimeout = time.Minute
	writeSize    = 256 << 10

	// sandboxPolicy gives stored content an origin of its own, without scripts or forms, and keeps
	// it from loading anything from other servers, which would reveal its readers.
	sandboxPolicy = "sandbox allow-downloads allow-popups; default-src 'self' data: 'unsafe-inline'; script-src 'none'"
)

// response holds back the status and header until the first byte of the body, so that a failure
// to fetch that byte is reported as an error status, and none of the file's headers are cached.
type response struct {
	writer    http.ResponseWriter
	header    http.Header
	status    int
	isStarted bool
	sentBytes int64
}

func (r *response) Header() http.Header    { return r.header }
func (r *response) WriteHeader(status int) { r.status = status }

func (r *response) Write(data []byte) (count int, err error) {
	r.sendHeader(data)
	controller := http.NewResponseController(r.writer)
	for part := range slices.Chunk(data, writeSize) {
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // Fails only if the write does.
		written, err := r.writer.Write(part)
		count += written
		r.sentBytes += int64(written)
		if err != nil {
			return count, err
		}
	}
	// The next bytes may be a round trip away, and the deadline must not outlast this write.
	err = controller.Flush()
	_ = controller.SetWriteDeadline(time.Time{})
	return count, err
}

// sendHeader starts the response, once. It detects a missing content type from bodyStart.
func (r *response) sendHeader(bodyStart []byte) {
	if r.isStarted {
		return
	}
	r.isStarted = true
	if r.header.Get("Content-Type") == "" && len(bodyStart) > 0 {
		r.header.Set("Content-Type", http.DetectContentType(bodyStart))
	}
	if r.status >= http.StatusBadRequest {
		r.header.Set("Cache-Control", "no-store")
	}
	// A 304 has no content type, and its header would be merged into the cached response's.
	if r.status != http.StatusNotModified && needsSandbox(r.header.Get("Content-Type")) {
		r.header.Set("Content-Security-Policy", sandboxPolicy)
	}
	maps.Copy(r.writer.Header(), r.header)
	r.writer.WriteHeader(r.status)
}

// needsSandbox exempts only the types whose built-in browser viewers fail in a sandbox. They
// cannot run scripts in the gateway's origin.
func needsSandbox(contentType string) bool {
	isMedia := strings.HasPrefix(contentType, "video/") || strings.HasPrefix(contentType, "audio/") || contentType == "application/ogg"
	return contentType != "application/pdf" && (!isMedia || strings.Contains(contentType, "xml"))
}
