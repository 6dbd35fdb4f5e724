package node_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// No voter is left whose probe could spread by gossip.
func TestEveryNodeReportsTheLossOfAllVotersWithinTwoMinutes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 32, func(index int) (options nodetest.Options) {
			options.Config.AlwaysOn = index < 20
			if index >= 29 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		time.Sleep(2 * time.Minute)
		stopMembers(t, cluster.Nodes[:20]...)
		time.Sleep(2 * time.Minute)
		for _, member := range cluster.Nodes[20:] {
			assertVoterProblem(t, member, "voters_no_write_quorum", true)
		}
	})
}
