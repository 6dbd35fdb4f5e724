package membership

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// startLargeSource returns a distributor with nodeCount other nodes in its table, of which a third are always-on.
func startLargeSource(t *testing.T, links *netem.TestNetwork, nodeCount int) (*rpc.Endpoint, wire.Contact) {
	source, contact := startEndpoint(t, links)
	source.Self.UpdateRecord(func(record *identity.Record) {
		record.Address = contact.Address
		record.Capabilities = uint64(wire.GetTypes(3))
		record.AlwaysOn = true
	})
	var page wire.SnapshotPage
	random := rand.NewChaCha8([32]byte{})
	for index := range nodeCount {
		listed := wire.Contact{Address: netip.MustParseAddrPort("11.0.0.1:4747"), Version: 1, Weight: 1, AlwaysOn: index%3 == 0}
		_, _ = random.Read(listed.Key[:])
		listed.ID = listed.Key.ID()
		page.Contacts = append(page.Contacts, listed)
		page.Sequences = append(page.Sequences, 1)
	}
	source.Table.MergeSnapshot([]wire.SnapshotPage{page}, func(wire.Contact) bool { return true })
	newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: source}})
	source.Serve()
	return source, contact
}

func startFollower(t *testing.T, links *netem.TestNetwork, source *rpc.Endpoint) (*tableSync, wire.Contact) {
	follower, contact := startEndpoint(t, links)
	follower.Self.UpdateRecord(func(record *identity.Record) {
		record.Address = contact.Address
		record.Capabilities = uint64(wire.GetTypes(3))
	})
	sync := newTableSync(&Service{Config: Config{Random: newRandom(), Endpoint: follower}})
	follower.Serve()
	record, signed := source.Self.GetRecord()
	follower.Table.ReportAlive(record, signed, 0)
	return sync, contact
}

func TestTableOfManyPartsIsFetchedAndCoversEveryKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 2*snapshotPartLength + 100
		links := netem.NewTestNetwork(t)
		source, contact := startLargeSource(t, links, nodeCount)
		sync, _ := startFollower(t, links, source)
		table := sync.service.Endpoint.Table
		if _, _, err := sync.pull(t.Context(), contact, wire.SyncTable{First: new(uint64)}); err != nil || table.IsSynced() {
			t.Fatalf("after the first part, IsSynced is %t and the error %v; expected false and none", table.IsSynced(), err)
		}
		if err := sync.fetchWholeTable(t.Context()); err != nil || table.CountLive() != nodeCount+1 || !table.Covers(identity.NodeID{1}) {
			t.Errorf("%d nodes are live, Covers is %t, and the error %v; expected %d and true", table.CountLive(), table.Covers(identity.NodeID{1}), err, nodeCount+1)
		}
	})
}

func TestLeafFollowsUnsignedChangesAndPassesNoneOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joinCount, maxBytesPerJoin = 500, 80
		links := netem.NewTestNetwork(t)
		source, _ := startLargeSource(t, links, minLargeTableSize)
		sync, leafContact := startFollower(t, links, source)
		leaf, nodes := sync.service.Endpoint, makeListedNodes(2+joinCount)
		moved, departed := nodes[0], nodes[1]
		ctx, cancel := context.WithCancel(t.Context())
		defer sync.service.workers.Wait()
		defer cancel()
		for partnerIndex := range partnerCount {
			sync.service.workers.Go(func() { sync.run(ctx, partnerIndex) })
		}
		moved.announce(source)
		departed.announce(source)
		time.Sleep(3 * time.Minute)

		receivedBytes := leaf.Transport.GetStats().ReceivedBytes
		moved.record.Address = netip.MustParseAddrPort("11.0.0.2:4747")
		departed.isUp = false
		for _, n := range nodes {
			n.announce(source)
		}
		time.Sleep(2 * syncInterval)
		size := (leaf.Transport.GetStats().ReceivedBytes - receivedBytes) / joinCount
		if liveCount := leaf.Table.CountLive(); size > maxBytesPerJoin || liveCount != minLargeTableSize+joinCount+2 {
			t.Errorf("%d live nodes after %d bytes per join, expected %d after at most %d", liveCount, size, minLargeTableSize+joinCount+2, maxBytesPerJoin)
		}
		if peer, _ := leaf.Table.Find(moved.record.Key.ID()); peer.Address != moved.record.Address {
			t.Errorf("the moved node is listed at %v, expected %v", peer.Address, moved.record.Address)
		}
		if _, isBusy := rpc.GetRetryAfter(source.Call(ctx, leafContact, &wire.SyncTable{MaxAgeMs: 1000}, &wire.Table{})); !isBusy {
			t.Error("the leaf has not rejected a pull of changes")
		}
	})
}
