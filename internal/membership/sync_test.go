package membership

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func newRandom() *rand.Rand { return rand.New(&lockedSource{source: rand.NewPCG(1, 1)}) }

func startEndpoint(t *testing.T, links *netem.TestNetwork) (*rpc.Endpoint, wire.Contact) {
	host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(2e6, 2e6, 40*time.Millisecond, 0)})
	self := rpc.NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), identity.Record{Weight: 1}, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.WideBucketWidth), 3, transport.Config{Conn: host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	return endpoint, wire.Contact{Key: self.KeyPair.Public(), Address: netip.AddrPortFrom(host.GetPublicAddress(), host.LocalAddress().Port())}
}

func TestQueuedTableChangesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		server, contact := startEndpoint(t, links)
		caller, _ := startEndpoint(t, links)
		newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: server}})
		server.Serve()
		caller.Serve()
		for range 1000 {
			keyPair := identity.GenerateKeyPair()
			record := identity.Record{Key: keyPair.Public(), Sequence: 1, Weight: 1, Address: contact.Address}
			server.Table.ReportAlive(record, keyPair.SignRecord(identity.NetworkID{}, record), 0)
		}
		var rejectionCount atomic.Int32
		for range 200 {
			caller.Start(contact, transport.Call{
				Message: wire.Encode(&wire.SyncTable{MaxAgeMs: 60_000}), MaxResponseBody: transport.MaxBodySize,
				OnDone: func(response transport.Response, err error) {
					if _, isBusy := rpc.GetRetryAfter(rpc.Decode(response, err, &wire.Table{})); isBusy {
						rejectionCount.Add(1)
					}
				},
			})
		}
		time.Sleep(2 * time.Second)
		if queued := server.Transport.GetLoad().QueuedBytes[transport.ClassMaintenance]; queued == 0 || queued > maxSyncBytes || rejectionCount.Load() == 0 {
			t.Errorf("%d bytes are queued and %d requests were rejected, expected 1 to %d bytes and some rejections", queued, rejectionCount.Load(), maxSyncBytes)
		}
	})
}

func TestPullLeavesOutKnownRecordsAndCarriesDepartures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := netem.NewTestNetwork(t)
		server, contact := startEndpoint(t, links)
		caller, _ := startEndpoint(t, links)
		newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: server}})
		server.Serve()
		caller.Serve()
		nodes := makeListedNodes(100)
		for _, n := range nodes[1:] {
			n.announce(server, caller)
		}
		nodes[0].announce(server)
		nodes[1].isUp = false
		nodes[1].announce(server)
		sync := newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: caller}})
		if _, _, err := sync.pull(t.Context(), contact, wire.SyncTable{MaxAgeMs: 1000, Known: sync.listKnown(time.Second)}); err != nil {
			t.Fatal(err)
		}
		_, isAdded := caller.Table.Find(nodes[0].record.Key.ID())
		departed, _ := caller.Table.Find(nodes[1].record.Key.ID())
		// All records would take 14,000 bytes.
		if size := caller.Transport.GetStats().ReceivedBytes; !isAdded || departed.IsLive() || caller.Table.CountLive() != 99 || size > 2000 {
			t.Errorf("new node added: %t, departed node live: %t, after %d bytes", isAdded, departed.IsLive(), size)
		}
	})
}

func TestOnlyPersistentDeficitFetchesWholeTable(t *testing.T) {
	var timer deficitTimer
	startTime := time.Now()
	for _, step := range []struct {
		elapsed   time.Duration
		liveCount int
		expected  bool
	}{
		{0, 800, false}, {partnerOverlap / 2, 990, false}, {partnerOverlap, 800, false},
		{2*partnerOverlap + time.Second, 800, true}, {3 * partnerOverlap, 1000, false}, {3 * partnerOverlap, 400, true},
	} {
		if actual := timer.isPersistent(step.liveCount, 1000, startTime.Add(step.elapsed)); actual != step.expected {
			t.Errorf("isPersistent = %t with %d of 1000 nodes after %v", actual, step.liveCount, step.elapsed)
		}
	}
}

func TestMassJoinIsReceivedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joinCount, maxBytesPerJoin = 1000, 300
		links := netem.NewTestNetwork(t)
		server, contact := startEndpoint(t, links)
		follower, _ := startEndpoint(t, links)
		server.Self.UpdateRecord(func(record *identity.Record) {
			record.Address = contact.Address
			record.Capabilities = uint64(wire.GetTypes(3))
		})
		newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: server}})
		sync := newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: follower}})
		server.Serve()
		follower.Serve()
		record, signed := server.Self.GetRecord()
		follower.Table.ReportAlive(record, signed, 0)
		for _, n := range makeListedNodes(joinCount) {
			n.announce(server)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		sync.run(ctx, 0)
		if size := follower.Transport.GetStats().ReceivedBytes / joinCount; size > maxBytesPerJoin || follower.Table.CountLive() != joinCount+1 {
			t.Errorf("%d live nodes after %d bytes per join, expected %d after at most %d", follower.Table.CountLive(), size, joinCount+1, maxBytesPerJoin)
		}
	})
}
