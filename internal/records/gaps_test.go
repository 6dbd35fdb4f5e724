package records_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// gapNodeCount puts the farthest table beyond the 40 that every copy may ask.
const gapNodeCount = 44

var gapKey, gapHolder = chunk.Key{0x55}, identity.NewKeyPair([32]byte{})

func configureGapNode(_ int, options *nodetest.Options) {
	options.Config.Version = wire.LatestVersion
	options.Config.ProviderLimit = 19 // The share of revoked keys has capacity for one key.
}

// announceKey sends 5 authorized receipts of key, those of signers and gapHolder included, to each of tables.
func (n *network) announceKey(key chunk.Key, tables []*nodetest.Member, expectsAccept bool, signers ...identity.KeyPair) {
	n.t.Helper()
	request := &wire.AddProvider{Key: key, Authorization: n.Publisher.Authorize(n.Network.ID, key)}
	for index := range byte(5 - len(signers)) {
		signers = append(signers, identity.NewKeyPair([32]byte{index}))
	}
	for _, signer := range signers {
		request.Receipts = append(request.Receipts, signer.SignReceipt(n.Network.ID, key, 1, 1, identity.Nonce{}))
	}
	for _, member := range tables {
		if err := n.inspector.Call(n.t.Context(), getContact(member), request, &wire.Accept{}); (err == nil) != expectsAccept {
			n.t.Fatalf("ADD_PROVIDER returned %v, and expectsAccept is %v", err, expectsAccept)
		}
	}
}

// endsLookup reports whether member claims that no record of gapKey has spilled.
func (n *network) endsLookup(member *nodetest.Member) bool {
	var peers wire.Peers
	_, _ = n.inspector.Ping(n.t.Context(), getContact(member)) // The first call after a restart finds the session gone.
	requireSuccess(n.t, n.inspector.Call(n.t.Context(), getContact(member), &wire.FindNode{Target: identity.NodeID(gapKey), Providers: true}, &peers))
	return peers.SpillBits == nil
}

func (n *network) assertNoFalseClaims(tables []*nodetest.Member) {
	n.t.Helper()
	for rank, member := range tables {
		if n.endsLookup(member) && len(n.selectTables(tables[rank:rank+1], gapKey, gapHolder.Public())) == 0 {
			n.t.Fatalf("table %d lacks the record, but ends the lookup", rank)
		}
	}
}

func (n *network) setDisksFull(members []*nodetest.Member, isFull bool) {
	for _, member := range members {
		requireSuccess(n.t, member.Options.Config.FS.(*diskem.Disk).SetConditions(diskem.Conditions{Full: isFull}))
	}
}

func TestTableOfAFullDiskIsIncompleteUntilItHasCopiedTheRecord(t *testing.T) {
	runNetwork(t, gapNodeCount, configureGapNode, func(n *network) {
		time.Sleep(2 * time.Minute) // The first handover is over.
		tables := n.listTables(gapKey)
		closest := tables[:routing.NeighborhoodSize]
		n.setDisksFull(closest, true)
		n.announceKey(gapKey, closest, false)
		n.announceKey(gapKey, tables[gapNodeCount-1:], true)
		time.Sleep(70 * time.Second) // The write error expires.
		n.assertNoFalseClaims(closest)
		n.setDisksFull(closest, false)
		for _, member := range closest {
			n.waitUntil(20*time.Minute, "the table is complete", func() bool { return n.endsLookup(member) })
			n.assertNoFalseClaims(closest)
		}
	})
}

func TestTableWithAFullShareIsIncompleteAfterRestartsAndJoins(t *testing.T) {
	runNetwork(t, gapNodeCount, configureGapNode, func(n *network) {
		revoked := *n.Network
		requireSuccess(n.t, revoked.Revoke(n.Root, n.Publisher.Public()))
		n.Network = &revoked
		err := n.AddClient(nodetest.Options{}).PublishRevocations(n.t.Context(), revoked.Revocations)
		requireSuccess(n.t, err)
		holder := n.startPassiveHolder() // A revoked key is offered only while a holder is reachable.
		time.Sleep(2 * time.Minute)
		tables := n.listTables(gapKey)
		closest := tables[:routing.NeighborhoodSize]
		n.announceKey(chunk.Key{0x55, 0, 0, 1}, closest, true, holder.Key)
		n.announceKey(gapKey, closest, false, holder.Key)
		n.announceKey(gapKey, tables[gapNodeCount-1:], true, holder.Key)
		n.assertNoFalseClaims(closest)
		n.restartNodes(closest[:3]...)
		n.assertNoFalseClaims(closest)
		n.assertNoFalseClaims(n.addNodesNear(gapKey, 3, node.Config{}))
	})
}

func TestGapOutlivesAnOutageOfTheSpillTargets(t *testing.T) {
	runNetwork(t, gapNodeCount, configureGapNode, func(n *network) {
		time.Sleep(2 * time.Minute)
		tables := n.listTables(gapKey)
		closest, spillTargets := tables[:routing.NeighborhoodSize], tables[routing.NeighborhoodSize:]
		n.setDisksFull(closest, true)
		n.announceKey(gapKey, closest, false)
		n.announceKey(gapKey, spillTargets, true)
		n.stopNodes(spillTargets...)
		time.Sleep(5 * time.Minute)
		n.assertNoFalseClaims(closest)

		n.stopNodes(closest...)
		for _, member := range closest {
			n.Start(member)
		}
		time.Sleep(5 * time.Minute)
		n.assertNoFalseClaims(closest)
	})
}

func TestReaderPassesGapsBeforeItDeniesAKeyWithoutAMark(t *testing.T) {
	runNetwork(t, gapNodeCount, configureGapNode, func(n *network) {
		time.Sleep(2 * time.Minute)
		tables := n.listTables(gapKey)
		refusing := tables[:gapNodeCount-1]
		n.setDisksFull(refusing, true)
		n.announceKey(gapKey, refusing, false)
		n.announceKey(gapKey, tables[gapNodeCount-1:], true)
		n.updateBootstrapPeers(chunk.Key{^gapKey[0]}) // No bootstrap peer has the record.
		if err := n.AddClient(nodetest.Options{}).Fetch(gapKey).Err; errors.Is(err, download.ErrNotFound) {
			n.t.Fatalf("the farthest table has a record, but Fetch returned: %v", err)
		}
	})
}

// A restarted table may end lookups while only the spill targets are offline. That must not hide their chunk.
func TestSpilledChunkIsReadableAfterAnOutageOfTheSpillTargets(t *testing.T) {
	runNetwork(t, 8, nil, func(n *network) {
		data := n.MakeData(1000)
		key := chunk.Sum(data)
		closest := n.addNodesNear(key, routing.NeighborhoodSize, node.Config{})
		spillTargets := n.addMatchingNodes(key, routing.NeighborhoodSize, node.Config{}, func(commonBitCount int) bool { return commonBitCount == 7 })
		time.Sleep(2 * time.Minute)
		n.setDisksFull(closest, true)
		holder := n.saveChunk(data)[0]
		if !slices.Contains(spillTargets, holder) || len(n.selectTables(closest, key, holder.Key.Public())) > 0 {
			n.t.Fatal("expected the replicas and their records on the spill targets only")
		}

		n.stopNodes(slices.Concat(closest, spillTargets)...)
		time.Sleep(time.Minute)
		for _, member := range closest {
			n.Start(member)
		}
		time.Sleep(3 * time.Minute)
		if err := n.AddClient(nodetest.Options{}).Fetch(key).Err; !errors.Is(err, download.ErrTimeout) {
			n.t.Fatalf("Fetch during the outage returned %v, expected ErrTimeout", err)
		}
		n.restartNodes(spillTargets...)
		time.Sleep(5 * time.Second)
		n.assertFetchable(data)
	})
}
