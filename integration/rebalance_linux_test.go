package integration

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

var includesLongTests = flag.Bool("long", false, "also run the tests that wait for the default timers of maintenance")

func TestJoinerBehindNATTakesOverFromFullNodes(t *testing.T) {
	if !*includesLongTests {
		t.Skip("takes up to 12 minutes; run with -long")
	}
	n := createNetwork(t)
	n.startFounders(lumen.ReplicaCount, ipv4Only, getIPv4)
	file := n.addMachine(n.addHost(ipv4Only)).putFile(90 << 20)
	for _, founder := range n.nodes {
		founder.stopNode(os.Kill)
		founder.startNode("--quota=100MiB")
	}
	joiner := n.joinNode(n.addHomeHost(strictNAT))
	joiner.waitUntil(12*time.Minute, "the joiner has half of the file", func(status lumen.Status) bool { return status.UsedBytes > int64(len(file.data)/2) })
	reader := n.addMachine(n.addHomeHost(strictNAT))
	t.Log(reader.runLumen("check", file.cid))
	reader.assertReadable(file)
}
