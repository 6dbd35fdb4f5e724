package webfiles

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

// networkFileTTL bounds how often requests cause DNS lookups.
const networkFileTTL = time.Minute

// NewHandler serves, at the root, what Write would write.
func (b Bundle) NewHandler(network *identity.Network, resolver Resolver) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /"+networkFileName, &networkHandler{network: network, resolver: resolver})
	files := http.FileServerFS(b.FS)
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		// The page adds the ID of its build to the URLs of the other files.
		if r.URL.Path != "/" && r.URL.RawQuery != "" {
			w.Header().Set("Cache-Control", "public, max-age=86400")
		}
		files.ServeHTTP(w, r)
	})
	return mux
}

type networkHandler struct {
	network  *identity.Network
	resolver Resolver

	mu        sync.Mutex
	text      []byte
	err       error
	expiresAt time.Time
}

func (h *networkHandler) getText(ctx context.Context) ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Now().After(h.expiresAt) {
		h.text, h.err = formatNetwork(context.WithoutCancel(ctx), h.network, h.resolver)
		h.expiresAt = time.Now().Add(networkFileTTL)
	}
	return h.text, h.err
}

func (h *networkHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	text, err := h.getText(r.Context())
	if err != nil {
		http.Error(w, "The address of no bootstrap peer is known.", http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-cache")
	_, _ = w.Write(text) // Fails only if the client is gone.
}
