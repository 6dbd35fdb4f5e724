package records_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/provider"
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

// testSpilledListing lists an entry that only the scripted tables in the other half of the key space have.
func testSpilledListing(t *testing.T, register func(endpoint *rpc.Endpoint, groups []provider.Group)) {
	runNetwork(t, 5, nil, func(n *network) {
		entry, group := n.recordEntry()
		n.stopNodes(n.Nodes...)
		n.setDisksFull(n.Nodes, true) // The holders cannot restore the records.
		for _, member := range n.Nodes {
			n.deleteTable(member)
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
		position := keyspace.GetPosition(group.Key)
		request := catalog.PageRequest{CatalogQuery: wire.CatalogQuery{First: position, Last: position}}
		page, err := n.AddClient(nodetest.Options{}).FetchCatalogPage(n.t.Context(), request)
		if err != nil || !slices.Equal(page.Entries, []catalog.Entry{entry}) {
			n.t.Errorf("got the entries %+v and error %v, expected %+v", page.Entries, err, entry)
		}
	})
}

func TestListingPassesTablesOfTheFirstRelease(t *testing.T) {
	testSpilledListing(t, func(endpoint *rpc.Endpoint, groups []provider.Group) {
		registerFirstRelease(endpoint, keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(endpoint.Self.ID), 1)}, groups)
	})
}

func TestListingPassesTablesOfTheSecondRelease(t *testing.T) {
	testSpilledListing(t, func(endpoint *rpc.Endpoint, groups []provider.Group) {
		rpc.Handle(endpoint, func(request *rpc.Request, query *wire.CatalogQuery) {
			var page wire.CatalogPageBody
			for _, group := range groups {
				page.Unavailable = append(page.Unavailable, wire.CatalogChunk{Key: group.Key, Size: int(group.Records[0].Size)})
			}
			body, _ := cbor.Marshal(page)
			request.Send(wire.EncodeWithBody(&wire.CatalogPage{Last: query.Last, IsComplete: true}, body, transport.ClassControl))
		})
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
