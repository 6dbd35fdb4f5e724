package nat

import (
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestAlternateAddressIsTestedByTheOnlyProberOfItsFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		node := startEmulatedNode(t, links, netem.NATNone)
		var probers []*testNode
		for index := range 3 * proberCount {
			prober := startEmulatedNode(t, links, netem.NATNone)
			var answer wire.Message = &wire.Reject{Reason: wire.ReasonUnsupported}
			if index == 2*proberCount {
				answer = &wire.Accept{}
			}
			rpc.Handle(prober.Endpoint, func(request *rpc.Request, _ *wire.DialBack) { request.Reply(answer) })
			probers = append(probers, prober)
		}
		helper := startEmulatedNode(t, links, netem.NATNone, probers...)
		test := ReachabilityTest{Endpoint: node.Endpoint, Address: node.contact.Address, Helper: helper.contact, Expected: Reachable, IsAlternate: true}
		if verdict := test.Run(t.Context()); verdict != Reachable {
			t.Errorf("verdict %d, expected Reachable", verdict)
		}
	})
}
