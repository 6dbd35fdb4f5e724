package records_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// registerFirstRelease serves a table that has groups, and claims to be complete for region.
func registerFirstRelease(endpoint *rpc.Endpoint, region keyspace.Set, groups []provider.Group) {
	rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Neighbor) {
		request.Reply(&wire.Neighbor{Status: &wire.NeighborStatus{Active: region}})
	})
	rpc.Handle(endpoint, func(request *rpc.Request, list *wire.ListRecords) {
		var body []byte
		for _, group := range groups {
			if list.Ranges.Contains(keyspace.GetPosition(group.Key)) {
				body = provider.AppendGroup(body, group, false)
			}
		}
		request.Send(wire.EncodeWithBody(&wire.Records{}, body, transport.ClassUpload))
	})
}

// recordSpilledEntry records an entry that only the scripted tables in the other half of the key space have.
// With deletesReplicas, no holder announces or delivers it again, as if the holders were offline.
func (n *network) recordSpilledEntry(deletesReplicas bool, register func(endpoint *rpc.Endpoint, groups []provider.Group)) (catalog.Entry, chunk.Key) {
	entry, group := n.recordEntry()
	n.stopNodes(n.Nodes...)
	n.setDisksFull(n.Nodes, true) // The holders cannot restore the records.
	for _, member := range n.Nodes {
		n.deleteTable(member)
		if deletesReplicas {
			requireSuccess(n.t, os.Remove(n.findChunkPath(member, group.Key)))
		}
		n.Start(member)
		delete(n.isStopped, member)
	}
	time.Sleep(10 * time.Second)
	for refusingCount := 0; refusingCount < 12; {
		n.startScriptedNode(func(endpoint *rpc.Endpoint) {
			if endpoint.Self.ID[0]>>7 == group.Key[0]>>7 {
				refusingCount++
				register(endpoint, nil)
			} else {
				register(endpoint, []provider.Group{group})
			}
		})
	}
	return entry, group.Key
}

func (n *network) fetchPageAt(key chunk.Key) (catalog.Page, error) {
	position := keyspace.GetPosition(key)
	request := catalog.PageRequest{CatalogQuery: wire.CatalogQuery{First: position, Last: position}}
	return n.AddClient(nodetest.Options{}).FetchCatalogPage(n.t.Context(), request)
}

func testSpilledListing(t *testing.T, register func(endpoint *rpc.Endpoint, groups []provider.Group)) {
	runNetwork(t, 5, nil, func(n *network) {
		entry, key := n.recordSpilledEntry(false, register)
		if page, err := n.fetchPageAt(key); err != nil || !slices.Equal(page.Entries, []catalog.Entry{entry}) {
			n.t.Errorf("got the entries %+v and error %v, expected %+v", page.Entries, err, entry)
		}
	})
}

func TestListingPassesTablesOfTheFirstRelease(t *testing.T) {
	testSpilledListing(t, func(endpoint *rpc.Endpoint, groups []provider.Group) {
		registerFirstRelease(endpoint, keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(endpoint.Self.ID), 1)}, groups)
	})
}

// registerSecondReleaseCatalog serves pages that have groups, and claim to be complete.
func registerSecondReleaseCatalog(endpoint *rpc.Endpoint, groups []provider.Group) {
	rpc.Handle(endpoint, func(request *rpc.Request, query *wire.CatalogQuery) {
		var page wire.CatalogPageBody
		for _, group := range groups {
			page.Unavailable = append(page.Unavailable, wire.CatalogChunk{Key: group.Key, Size: int(group.Records[0].Size)})
		}
		body, _ := cbor.Marshal(page)
		request.Send(wire.EncodeWithBody(&wire.CatalogPage{Last: query.Last, IsComplete: true}, body, transport.ClassControl))
	})
}

func TestListingPassesTablesOfTheSecondRelease(t *testing.T) {
	testSpilledListing(t, registerSecondReleaseCatalog)
}

// The new tables copy from those that refused the entry. An upgraded table starts with the same records, and no gap.
func TestListingPassesTablesThatJoinedAfterAnEarlierReleaseRefused(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		_, key := n.recordSpilledEntry(true, func(endpoint *rpc.Endpoint, groups []provider.Group) {
			region := keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(endpoint.Self.ID), 1)}
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Neighbor) {
				request.Reply(&wire.Neighbor{Status: &wire.NeighborStatus{Active: region, Empty: len(groups) == 0, Format: wire.RecordFormat}})
			})
			registerSecondReleaseCatalog(endpoint, groups)
		})
		if page, err := n.fetchPageAt(key); err != nil || !slices.Equal(page.Unavailable, []chunk.Key{key}) {
			n.t.Fatalf("got the page %+v and error %v before the join, expected %s as unavailable", page, err, key)
		}
		for range 10 { // With the 12 refusing tables, no spill target is among the 20 closest.
			member := n.CreateMember(n.makeOptions(node.Config{DataDirectory: n.t.TempDir()}))
			for routing.CountCommonBits(identity.NodeID(key), member.Key.Public().ID()) < 8 {
				member.Key = identity.NewKeyPair([32]byte(n.MakeData(32)))
			}
			member.Options.Config.Advertise = member.GetAddress() // Scripted nodes answer no reachability probe.
			n.Start(member)
		}
		time.Sleep(2 * time.Minute)
		page, err := n.fetchPageAt(key)
		n.t.Logf("got the page %+v and error %v", page, err)
		var violation error
		if err == nil && len(page.Entries)+len(page.Unavailable)+page.UnresponsiveVoterCount+page.OfflineTableCount == 0 {
			violation = errors.New("the page lacks a spilled entry, and is reported as complete")
		}
		knownbug.ExpectFailure(n.t, "F261", violation)
	})
}

func TestGapOutlivesACopyFromEarlierReleases(t *testing.T) {
	runNetwork(t, 5, configureGapNode, func(n *network) {
		time.Sleep(time.Minute)
		tables := n.listTables(gapKey)
		n.setDisksFull(tables, true)
		n.announceKey(gapKey, tables, false)
		for range 3 {
			n.startScriptedNode(func(endpoint *rpc.Endpoint) {
				rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Neighbor) {
					request.Reply(&wire.Neighbor{Status: &wire.NeighborStatus{Active: keyspace.Set{keyspace.All}, Empty: true, Format: wire.RecordFormat}})
				})
			})
		}
		for range 5 {
			n.startScriptedNode(func(*rpc.Endpoint) {}) // A possible spill target that sends no status.
		}
		time.Sleep(5 * time.Minute)
		n.assertNoFalseClaims(tables)
	})
}
