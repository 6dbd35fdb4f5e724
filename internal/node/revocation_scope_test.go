package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// startSecondReleasePeer adds a bootstrap peer that stores the list of initial until it receives that of replacement.
func startSecondReleasePeer(t *testing.T, cluster *nodetest.Cluster, initial, replacement identity.Network) *atomic.Pointer[identity.RevocationSet] {
	initialSet, err := initial.NewRevocationSet(initial.Revocations)
	requireNoError(t, err)
	replacementSet, err := replacement.NewRevocationSet(replacement.Revocations)
	requireNoError(t, err)
	storedSet := new(atomic.Pointer[identity.RevocationSet])
	storedSet.Store(initialSet)
	endpoint, peer := startScriptedPeerOfVersion(t, cluster, 3, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) { request.Reply(&wire.Peers{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.MergeRevocations) {
			// The second release replaces a list by one that has all of its keys.
			if request.BodySize >= len(replacementSet.Encode()) {
				storedSet.Store(replacementSet)
			}
			request.Send(wire.EncodeWithBody(&wire.MergeRevocations{}, storedSet.Load().Encode(), transport.ClassMaintenance))
		})
	})
	endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Capabilities &^= 1 << wire.TypeDepartures })
	network := *cluster.Network // The running nodes read the original.
	network.Bootstrap = append(slices.Clip(network.Bootstrap), peer)
	cluster.Network = &network
	return storedSet
}

func TestAnnouncementReportsAScopeConflictThatTheSecondReleaseDiscards(t *testing.T) {
	for _, upgradedCount := range []int{0, 5} {
		t.Run(fmt.Sprint(upgradedCount, " upgraded nodes"), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, upgradedCount, nil)
				cutoff := identity.NewCutoff(cluster.Publisher.Public(), "kir", 0)
				unscoped, scoped, wildcard := *cluster.Network, *cluster.Network, identity.NewScope(cutoff, 0)
				requireNoError(t, errors.Join(unscoped.Revoke(cluster.Root, cutoff), scoped.Revoke(cluster.Root, cutoff, identity.NewScope(cutoff, 1))))
				startSecondReleasePeer(t, cluster, unscoped, scoped)
				for attempt := range 2 {
					err := cluster.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), scoped.Revocations)
					if err == nil || !strings.Contains(err.Error(), wildcard.String()) {
						t.Fatalf("attempt %d: PublishRevocations returned %v, expected an error with the wildcard scope %s", attempt, err, wildcard)
					}
				}
			})
		})
	}
}

// A later cutoff of the second release for the other name would be discarded.
func TestAnnouncementWithoutAnUpgradedNodeNeedsWildcardScopes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		cutoff, scoped := identity.NewCutoff(cluster.Publisher.Public(), "kir", 0), *cluster.Network
		requireNoError(t, scoped.Revoke(cluster.Root, cutoff, identity.NewScope(cutoff, 1)))
		unrestricted := scoped
		requireNoError(t, unrestricted.Revoke(cluster.Root, identity.NewScope(cutoff, 0)))
		storedSet := startSecondReleasePeer(t, cluster, *cluster.Network, unrestricted)
		if err := cluster.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), scoped.Revocations); err == nil || !strings.Contains(err.Error(), "nothing was announced") {
			t.Fatalf("PublishRevocations returned %v, expected a refusal", err)
		}
		requireNoError(t, cluster.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), unrestricted.Revocations))
		if !storedSet.Load().Contains(cutoff) {
			t.Error("the peer lacks the cutoff after the announcement with the wildcard scope")
		}
	})
}
