package node_test

import (
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// Without hairpin NAT, a client cannot send to the public address of a node behind its own router. This
// node gets no broadcast either.
func TestUploadUsesANodeBehindTheWritersOwnRouter(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		writer := cluster.AddClient(nodetest.Options{})
		address := cluster.Nodes[4].GetAddress()
		writer.Host.SetDropHook(func(destination netip.AddrPort, _ []byte) bool { return destination == address })
		_, err := writer.SaveChunk(t.Context(), cluster.MakeData(100), cluster.Publisher)
		knownbug.ExpectFailure(t, "F73", err)
	})
}
