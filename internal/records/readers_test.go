package records_test

import (
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func (n *network) addCatalogClient() catalog.Client {
	return catalog.Client{Backend: n.AddClient(nodetest.Options{}), Network: n.Network.ID}
}

// recordEntry saves the network's first chunk, a catalog entry, and returns its records too.
func (n *network) recordEntry() (entry catalog.Entry, group provider.Group) {
	entry, err := n.addCatalogClient().Record(n.t.Context(), n.Publisher, "", manifest.CID{Key: chunk.Key{1}}, 1)
	requireSuccess(n.t, err)
	table := reconcile.Peer{Caller: n.inspector, Contact: getContact(n.Nodes[0])}
	requireSuccess(n.t, table.ListGroups(n.t.Context(), keyspace.Set{keyspace.All}, nil, func(groups []provider.Group) error {
		group = groups[0]
		return nil
	}))
	return entry, group
}

func (n *network) assertListing(expected ...catalog.Entry) {
	n.t.Helper()
	var actual []catalog.Entry
	for entry, err := range n.addCatalogClient().List(n.t.Context(), wire.CatalogFilter{}) {
		requireSuccess(n.t, err)
		actual = append(actual, entry)
	}
	if !slices.Equal(actual, expected) {
		n.t.Errorf("listed %+v, expected %+v", actual, expected)
	}
}

// signFalseReceipt returns a receipt of a new identity.
func (n *network) signFalseReceipt(key chunk.Key, size int) provider.Group {
	return provider.NewGroup(key, nil, n.CreateMember(nodetest.Options{}).Key.SignReceipt(n.Network.ID, key, uint32(size), 1, identity.Nonce{1}))
}

func TestFalseSizeDoesNotHideAnEntry(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		entry, group := n.recordEntry()
		for {
			forged := n.signFalseReceipt(group.Key, int(group.Records[0].Size^1))
			if forged.ListHolders()[0] < group.ListHolders()[0] {
				n.pushToAll([]provider.Group{forged})
				break
			}
		}
		n.assertListing(entry)
	})
}

func TestListingReadsTheTablesOfTheFirstRelease(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		entry, group := n.recordEntry()
		for _, member := range n.Nodes {
			member.Options.Config.ProviderLimit = 1 // No upgraded table is complete.
		}
		n.wipeTables(n.Nodes)
		n.startScriptedNode(func(endpoint *rpc.Endpoint) {
			registerFirstRelease(endpoint, keyspace.Set{keyspace.All}, []provider.Group{group})
		})
		n.assertListing(entry)
	})
}

func TestFalseRecordsDoNotHideAParityList(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		root := n.MakeData(100)
		data := parity.AppendAddressTrailer(n.MakeData(100), chunk.Sum(root))
		expected := parity.Ref{Key: chunk.Sum(data), Size: len(data)}
		n.saveChunk(root)
		n.saveChunk(data)
		other, err := identity.IssuePublisher(n.Network, n.Root, "other")
		requireSuccess(n.t, err)
		var groups []provider.Group
		for index := 1; index <= 24; index++ {
			key := chunk.Key(parity.GetKeyRange(expected.Key).GetFirstKey())
			key[len(key)-1] = byte(index)
			madeUp := n.signFalseReceipt(key, expected.Size)
			if index%2 == 0 {
				madeUp.Authorization = other.Authorize(n.Network.ID, key)
			}
			groups = append(groups, madeUp, n.signFalseReceipt(expected.Key, expected.Size+256*index))
		}
		for _, table := range n.Nodes {
			_, err := reconcile.Peer{Caller: n.inspector, Contact: getContact(table)}.PushGroups(n.t.Context(), groups)
			requireSuccess(n.t, err)
		}
		found, err := n.AddClient(nodetest.Options{}).FindParityLists(n.t.Context(), parity.Query{Manifest: chunk.Sum(root)})
		if err != nil || len(found) == 0 || found[0] != expected {
			n.t.Errorf("found %v, %v; expected %v first", found, err, expected)
		}
	})
}
