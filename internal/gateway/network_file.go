package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// networkFileTTL bounds how often requests make the gateway verify and format the revocations.
	networkFileTTL = 10 * time.Second
	// revocationReadTimeout bounds how long an unresponsive peer or local node delays a request.
	revocationReadTimeout = 2 * time.Second
)

// networkFileHandler needs no admission, because it reads no content.
type networkFileHandler struct {
	readRevocations func(context.Context) (*identity.RevocationSet, error)
	logger          *slog.Logger

	mutex      sync.Mutex // Guards the fields below.
	network    *identity.Network
	text       []byte
	expiryTime time.Time
}

func newNetworkFileHandler(config Config, logger *slog.Logger) *networkFileHandler {
	return &networkFileHandler{readRevocations: config.ReadRevocations, logger: logger, network: config.Network, text: config.Network.Format()}
}

// getText returns the previous text if the revocations cannot be read, because readers also learn those from the nodes.
func (h *networkFileHandler) getText(ctx context.Context) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.readRevocations == nil || time.Now().Before(h.expiryTime) {
		return h.text
	}
	if err := h.refreshLocked(ctx); err != nil {
		h.logger.Warn("cannot add the current revocations to /network.toml", "error", err)
	}
	h.expiryTime = time.Now().Add(networkFileTTL)
	return h.text
}

func (h *networkFileHandler) refreshLocked(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), revocationReadTimeout)
	defer cancel()
	revocations, err := h.readRevocations(ctx)
	if err != nil {
		return err
	}
	network, err := h.network.IncludeRevocations(revocations)
	if err == nil {
		h.network, h.text = network, network.Format()
	}
	return err
}

func (h *networkFileHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	maps.Copy(w.Header(), commonHeader)
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(h.getText(r.Context())))
}
