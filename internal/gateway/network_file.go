package gateway

import (
	"bytes"
	"maps"
	"net/http"
	"time"
)

// newNetworkFileHandler needs no admission, because it reads no content.
func newNetworkFileHandler(text []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		maps.Copy(w.Header(), commonHeader)
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(text))
	}
}
