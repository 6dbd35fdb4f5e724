package lumen_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/lumentest"
)

func TestTimeoutNamesBootstrapPeersOnlyIfNoneAnswered(t *testing.T) {
	network := lumentest.Start(t, lumentest.Options{NodeCount: lumen.ReplicaCount})
	// One node answers, but is too few to deny a key.
	for _, liveCount := range []int{1, 0} {
		for _, node := range network.Nodes[liveCount:] {
			_ = node.Close()
		}
		client := must(lumen.NewClient(network.Network, lumen.ClientOptions{Timeout: 2 * time.Second}))
		_, err := client.Stat(t.Context(), lumen.CID{Key: lumen.ChunkKey{1}}, "")
		must(0, client.Close())
		if !errors.Is(err, lumen.ErrTimeout) || strings.Contains(err.Error(), "no bootstrap peer") != (liveCount == 0) {
			t.Errorf("with %d live nodes, got %v", liveCount, err)
		}
	}
}
