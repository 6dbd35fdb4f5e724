package records_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// isolateNodes cuts nodes off from all other nodes and from clients. It ends the previous partition.
func (n *processNetwork) isolateNodes(nodes []*nodeProcess) {
	var ports []string
	for _, p := range nodes {
		ports = append(ports, fmt.Sprint(p.port))
	}
	n.mustRun("nft", fmt.Sprintf(`add chain ip test partition { type filter hook input priority 0; }
		flush chain ip test partition
		add rule ip test partition udp sport { %[1]s } udp dport != { %[1]s } drop
		add rule ip test partition udp dport { %[1]s } udp sport != { %[1]s } drop`, strings.Join(ports, ",")))
}

func hasExitCode(err error, exitCode int) bool {
	exit, isExit := errors.AsType[*exec.ExitError](err)
	return isExit && exit.ExitCode() == exitCode
}

func TestProcessesDenyNoSavedChunkToALegacyReader(t *testing.T) {
	const exitNotFound, exitTimeout = 3, 4
	if *legacyBinary == "" {
		t.Skip("needs -legacy-lumen")
	}
	runProcessNetwork(t, func(n *processNetwork) {
		// The legacy nodes remain a majority, which is their read quorum.
		nodes := n.createNodes(chunk.Key{}, 13, *legacyBinary, publicHost, "--founder")
		upgraded, legacy := nodes[:5], nodes[5:]
		n.foundNetwork(nodes[:7])
		n.restartNodes(*currentBinary, upgraded...)
		n.waitForStatus(upgraded, time.Minute, "caught up", func(status processStatus) bool { return status.CaughtUp })
		n.putFile(*currentBinary, []byte("saved before the partition"))

		n.isolateNodes(legacy)
		cid := n.putFile(*currentBinary, []byte("saved in the partition"))
		n.isolateNodes(upgraded)
		if _, err := n.runCommand(*currentBinary, "cat", cid, "--timeout", "10s"); !hasExitCode(err, exitTimeout) {
			t.Errorf("the current reader ended with %v, expected a timeout", err)
		}
		switch _, err := n.runCommand(*legacyBinary, "cat", cid, "--timeout", "2m"); {
		case hasExitCode(err, exitNotFound):
			knownbug.ExpectFailure(t, "K8", err)
		case hasExitCode(err, exitTimeout):
			knownbug.ExpectFailure(t, "K8", nil)
		default:
			t.Errorf("the legacy reader ended with %v, expected not-found or a timeout", err)
		}
	})
}
