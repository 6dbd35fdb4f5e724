package node_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestAnnouncementReportsAScopeConflictThatTheSecondReleaseDiscards(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		cutoff := identity.NewCutoff(cluster.Publisher.Public(), "kir", 0)
		unscoped, scoped := *cluster.Network, *cluster.Network
		requireNoError(t, errors.Join(unscoped.Revoke(cluster.Root, cutoff), scoped.Revoke(cluster.Root, cutoff, identity.NewScope(cutoff, 1))))
		unscopedSet, err := unscoped.NewRevocationSet(unscoped.Revocations)
		requireNoError(t, err)
		scopedSet, err := scoped.NewRevocationSet(scoped.Revocations)
		requireNoError(t, err)
		var storedSet atomic.Pointer[identity.RevocationSet]
		storedSet.Store(unscopedSet)
		_, peer := startScriptedPeerOfVersion(t, cluster, 3, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) { request.Reply(&wire.Peers{}) })
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.MergeRevocations) {
				// The second release replaces a list by one that has all of its keys.
				if request.BodySize >= len(scopedSet.Encode()) {
					storedSet.Store(scopedSet)
				}
				request.Send(wire.EncodeWithBody(&wire.MergeRevocations{}, storedSet.Load().Encode(), transport.ClassMaintenance))
			})
		})
		cluster.Network.Bootstrap = []identity.BootstrapPeer{peer}
		err = cluster.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), scoped.Revocations)
		if wildcard := identity.NewScope(cutoff, 0); err == nil || !strings.Contains(err.Error(), wildcard.String()) {
			t.Fatalf("PublishRevocations returned %v, expected an error with the wildcard scope %s", err, wildcard)
		}
		var violation error
		if cluster.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), scoped.Revocations) == nil {
			violation = errors.New("a repeated PublishRevocations succeeded without the wildcard scope")
		}
		knownbug.ExpectFailure(t, "F164", violation)
	})
}
