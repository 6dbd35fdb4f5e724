package records_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

func TestProcessesDrainALegacyNodeAmong13UpgradedNodes(t *testing.T) {
	if *legacyBinary == "" {
		t.Skip("needs -legacy-lumen")
	}
	runProcessNetwork(t, func(n *processNetwork) {
		nodes := n.createNodes(chunk.Key{}, 20, *legacyBinary, publicHost, "--founder")
		n.foundNetwork(nodes[:5])
		for index := range 60 { // Each has the draining node as a holder with probability 1/4.
			n.putFile(*legacyBinary, fmt.Append(nil, "file ", index))
		}
		n.restartNodes(*currentBinary, nodes[:13]...)
		n.waitForStatus(nodes[:13], time.Minute, "caught up", func(status processStatus) bool { return status.CaughtUp })
		n.mustRun(*currentBinary, "network", "repair")
		time.Sleep(30 * time.Second) // The leases of the legacy nodes expire.
		_, err := n.runCommand(*legacyBinary, "drain", "--data-dir", nodes[19].directory)
		if err != nil && !strings.Contains(err.Error(), "provider records accepted by") {
			t.Fatalf("the drain ended with %v, expected success or too few owners", err)
		}
		knownbug.ExpectFailure(t, "F77", err)
	})
}
