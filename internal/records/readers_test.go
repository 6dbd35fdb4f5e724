package records_test

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
)

// signFalseReceipt returns a receipt of a new identity.
func (n *network) signFalseReceipt(key chunk.Key, size int) provider.Group {
	return provider.NewGroup(key, nil, n.CreateMember(nodetest.Options{}).Key.SignReceipt(n.Network.ID, key, uint32(size), 1, identity.Nonce{1}))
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
