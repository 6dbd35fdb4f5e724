package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/admin"
)

// listenAdmin returns nil if address is not set.
func listenAdmin(address socketAddress) (net.Listener, error) {
	if !address.IsValid() {
		return nil, nil
	}
	if !address.Addr().IsLoopback() {
		return nil, newUsageError("--admin-listen is %s, expected a loopback address such as localhost:%d: it has no authentication",
			address, address.Port())
	}
	listener, err := listenHTTP(address)
	if err != nil {
		return nil, fmt.Errorf("--admin-listen: %w", err)
	}
	return listener, nil
}

// startAdmin serves in the background until ctx ends or stop is called.
func startAdmin(ctx context.Context, listener net.Listener, node *lumen.Node, logger *slog.Logger) (stop func()) {
	handler := admin.New(admin.Config{
		Version:           getVersion(),
		GetStatus:         node.GetStatus,
		CountPeerVersions: func() map[int]int { return countVersions(node.ListPeers()) },
		Describe:          describeStatus,
	})
	logger.Info("serving the status page", "url", formatURL(listener))
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := serveHTTP(ctx, listener, handler, logger); err != nil {
			logger.Error("the status page has stopped", "error", err)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
