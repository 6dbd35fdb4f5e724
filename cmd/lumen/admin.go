package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"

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
func startAdmin(ctx context.Context, listener net.Listener, node *lumen.Node, network *lumen.Network, hasTrafficLimit bool, logger *slog.Logger) (stop func()) {
	handler := admin.New(admin.Config{
		Version:           getVersion(),
		GetStatus:         node.GetStatus,
		CountTimeouts:     node.CountTimeouts,
		CountPeerVersions: func() map[int]int { return countVersions(node.ListPeers()) },
		Describe:          describeStatus,
		GetTrafficHistory: node.GetTrafficHistory,
		DescribeNetwork: func(ctx context.Context) ([][2]string, error) {
			if hasTrafficLimit { // A survey needs an endpoint of its own, which the node's limits do not cover.
				return nil, errors.New("a survey would bypass this node's rate caps and traffic budget; run `lumen network health` instead")
			}
			health, err := lumen.SurveyNetwork(ctx, addLivePeers(*network, node), lumen.ClientOptions{})
			if health.CatalogError != "" {
				err = nil // The page has the rest of the report, and a row with that error.
			}
			return describeNetworkHealth(health), err
		},
	})
	logger.Info("serving the status page", "url", formatURL(listener))
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := serveHTTP(ctx, listener, handler, maxAdminConnections, logger); err != nil {
			logger.Error("the status page has stopped", "error", err)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// addLivePeers returns network with some of node's peers to join through, since its own may be gone.
func addLivePeers(network lumen.Network, node *lumen.Node) *lumen.Network {
	const maxAddedCount = 8
	var added []lumen.BootstrapPeer
	for _, peer := range node.ListPeers() {
		if !peer.Live || len(added) == maxAddedCount {
			continue
		}
		if bootstrapPeer, err := lumen.ParseBootstrapPeer(peer.PublicKey + "@" + peer.Address); err == nil {
			added = append(added, bootstrapPeer)
		}
	}
	network.Bootstrap = slices.Concat(network.Bootstrap, added)
	return &network
}
