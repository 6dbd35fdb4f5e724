package membership

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func TestRemotePeerCannotAssignALoopbackAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		endpoint, own := startEndpoint(t, links)
		remote, helper := startEndpoint(t, links)
		endpoint.Serve()
		remote.Serve()
		service := &Service{Config: Config{Endpoint: endpoint, Listen: own.Address}}
		service.determineReachability(t.Context(), helper, netip.MustParseAddrPort("127.0.0.1:1"))
		if record, _ := endpoint.Self.GetRecord(); record.Address.IsValid() {
			t.Errorf("the node advertises %v, expected no address", record.Address)
		}
	})
}
