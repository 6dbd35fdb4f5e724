package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/fallback"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// ConnectionAdvice is the next step for a user whom neither UDP nor TCP connects.
const ConnectionAdvice = "check the connection, allow outgoing UDP or TCP to the peers' ports in the firewall, or set HTTPS_PROXY to a proxy that connects to them"

// createFallbackMonitor returns the transport's OnTimeout, which is nil without Config.Fallback.
func (n *Node) createFallbackMonitor() func(carrierpool.Target) {
	if n.config.Fallback == nil {
		return nil
	}
	n.addProblemSource(func() []Problem { return listFallbackProblems(n.endpoint, n.config.Fallback) })
	monitor := fallback.NewMonitor()
	n.addWorker(func(ctx context.Context) {
		monitor.Run(ctx, fallback.Config{
			Transport: n.endpoint.Transport, Pool: n.config.Fallback,
			ListPeers: func() []carrierpool.Target { return listFallbackPeers(n.endpoint, n.finder, n.config.Fallback) },
			OnChange:  n.membership.NotifyPathChange, Logger: n.config.Logger,
		})
	})
	return monitor.ReportTimeout
}

func getDialedCarriers(endpoint *rpc.Endpoint, fallbackPool *carrierpool.Pool) carrierpool.Stats {
	if pool := cmp.Or(fallbackPool, endpoint.Transport.GetActivePool()); pool != nil {
		return pool.GetStats()
	}
	return carrierpool.Stats{}
}

func listFallbackProblems(endpoint *rpc.Endpoint, pool *carrierpool.Pool) []Problem {
	if !endpoint.UsesCarriers() {
		return nil
	}
	message := "UDP is blocked, so peers are reached over TCP, which is slower; allow outgoing UDP in the firewall"
	if carriers := getDialedCarriers(endpoint, pool); carriers.OpenCount == 0 && carriers.LastError != nil {
		message = fmt.Sprintf("UDP is blocked, and no TCP connection is open (%v); %s", carriers.LastError, ConnectionAdvice)
	}
	return []Problem{{Code: "udp_blocked", Message: message}}
}

// listFallbackPeers returns peers with a TCP listener that have answered lately, then others, then bootstrap peers.
func listFallbackPeers(endpoint *rpc.Endpoint, finder *lookup.Finder, pool *carrierpool.Pool) (targets []carrierpool.Target) {
	const tablePeerCount, bootstrapPeerCount = 3, 16
	hasListener := func(peer routing.Peer) bool {
		return peer.IsLive() && pool.GetKind().IsOfferedBy(peer.Carriers)
	}
	isRecent := func(peer routing.Peer) bool { return hasListener(peer) && time.Since(peer.LastSeenAt) < time.Minute }
	table := endpoint.Table
	contacts := slices.Concat(table.SampleContacts(tablePeerCount, isRecent), table.SampleContacts(tablePeerCount, hasListener),
		finder.SampleBootstrapPeers(bootstrapPeerCount))
	for _, contact := range contacts {
		if target := endpoint.GetCarrierTarget(contact); !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	return targets
}
