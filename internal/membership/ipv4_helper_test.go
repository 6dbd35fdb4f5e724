package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func TestOnlyUntranslatedNodeFallsBackToKnownIPv4Peers(t *testing.T) {
	for natType, expected := range map[netem.NATType]bool{netem.NATNone: true, netem.NATStrict: false} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, 1, 1, 1)
			node := network.start(network.createNode(natType))
			time.Sleep(time.Minute)
			// Like an IPv6-only peer, source lists no other IPv4 node.
			source := node.Finder.SampleBootstrapPeers(1)[0]
			if _, pong := node.findIPv4Helper(t.Context(), source); (pong != nil) != expected {
				t.Errorf("NAT type %v: found an IPv4 peer: %t, expected %t", natType, pong != nil, expected)
			}
		})
	}
}
