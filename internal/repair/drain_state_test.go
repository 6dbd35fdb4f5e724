package repair_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/repair"
)

func TestCancelStopsQueuedDrains(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		_, signers := n.Save(n.client, n.MakeData(1000))
		results := make(chan error, 3)
		for range cap(results) {
			go func() { results <- signers[0].Drain(n.t.Context(), 0) }()
		}
		time.Sleep(3 * time.Second)
		requireSuccess(n.t, signers[0].CancelDrain(n.t.Context()))
		for range cap(results) {
			if err := <-results; err == nil || !strings.Contains(err.Error(), "canceled") {
				n.t.Errorf("Drain = %v, expected its cancellation", err)
			}
		}
	})
}

func TestNodeWithReplicasIsNotDrainedDespiteItsMarker(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		_, signers := n.Save(n.client, n.MakeData(1000))
		requireSuccess(n.t, os.WriteFile(filepath.Join(signers[0].Options.Config.DataDirectory, "store.drained"), nil, 0o600))
		n.Start(signers[0])
		time.Sleep(time.Minute)
		n.Save(n.client, n.MakeData(1000)) // It needs the receipts of all five nodes.
	})
}
