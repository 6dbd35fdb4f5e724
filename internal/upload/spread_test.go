package upload

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func startScriptedTable(t *testing.T, links *netem.TestNetwork, handle func(*rpc.Request, *wire.AddProvider)) (*rpc.Endpoint, wire.Contact) {
	host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(100e6, 100e6, 40*time.Millisecond, 0)})
	record := identity.Record{Capabilities: uint64(wire.GetTypes(1)), Weight: 1, Address: host.LocalAddress()}
	self := rpc.NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.NeighborhoodSize), 1, transport.Config{Conn: host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	rpc.Handle(endpoint, handle)
	endpoint.Serve()
	record, _ = self.GetRecord()
	return endpoint, wire.NewContact(record)
}

func TestWriterThatAskedFewNodesDelegatesOnlyAfterFiveAcceptances(t *testing.T) {
	for name, c := range map[string]struct {
		fullCount, expectedContactCount int
		spreads                         bool
	}{
		"a table spreads":        {fullCount: 2, spreads: true, expectedContactCount: directTargetCount},
		"every table is legacy":  {expectedContactCount: routing.NeighborhoodSize},
		"only 4 of the 7 accept": {fullCount: 3, spreads: true, expectedContactCount: routing.NeighborhoodSize},
	} {
		synctest.Test(t, func(t *testing.T) {
			links, neighborhood := netem.NewTestNetwork(t), lookup.Neighborhood{SpareRates: make(map[identity.NodeID]int64)}
			var contactCount atomic.Int32
			for rank := range routing.NeighborhoodSize {
				countContact := sync.OnceFunc(func() { contactCount.Add(1) })
				_, contact := startScriptedTable(t, links, func(request *rpc.Request, message *wire.AddProvider) {
					countContact()
					if rank < c.fullCount {
						request.Reply(&wire.Reject{Reason: wire.ReasonFull})
					} else {
						request.Reply(&wire.Accept{Spread: message.Spread && c.spreads})
					}
				})
				neighborhood.Closest = append(neighborhood.Closest, contact)
				if rank < lookup.Parallelism {
					neighborhood.SpareRates[contact.ID] = 0
				}
			}
			writer, _ := startScriptedTable(t, links, nil)
			uploader := NewUploader(writer, lookup.NewFinder(writer), Controls{DisableSpillover: true})
			err := uploader.announceReceipts(t.Context(), nil, make([]identity.Receipt, 1), neighborhood)
			time.Sleep(2 * stragglerTimeout)
			if count := int(contactCount.Load()); err != nil || count != c.expectedContactCount {
				t.Errorf("%s: contacted %d tables (error %v), expected %d", name, count, err, c.expectedContactCount)
			}
		})
	}
}
