package repair_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestRefusedUrgentRepairIsRetriedWithinMinutes(t *testing.T) {
	settings := repair.Config{UrgentDelay: 20 * time.Second}
	runNetwork(t, 5, 0, settings, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		time.Sleep(settings.UrgentDelay)
		for _, signer := range signers[2:] {
			n.destroyNode(signer)
		}
		time.Sleep(20 * settings.UrgentDelay)
		n.AddNode(nodetest.Options{})
		n.waitForReplicas(saved.Key, 3, 2*time.Minute)
	})
}

func TestRunningHoldersWithoutDisksAreReplacedAfterTheUrgentDelay(t *testing.T) {
	settings := repair.Config{UrgentDelay: time.Minute}
	runNetwork(t, 8, 0, settings, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		time.Sleep(settings.UrgentDelay)
		for _, signer := range signers[2:] {
			getFaultFS(signer).isHung.Store(true)
			defer getFaultFS(signer).isHung.Store(false)
		}
		n.waitForReplicas(saved.Key, 6, 4*settings.UrgentDelay)
	})
}
