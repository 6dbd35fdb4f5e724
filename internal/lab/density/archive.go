// Package density fills the disks of a run's storage nodes with chunks and their provider
// records, as if they had been uploaded. Every machine derives the same archive from the trace, and
// writes only its own nodes' part.
package density

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// natChoiceCount is how many of the closest NAT nodes compete for a replica, as in an upload.
	natChoiceCount = 8
	// minOwnerCount includes the 21st table that rounded regions give some keys, which would otherwise
	// copy their records during the run.
	minOwnerCount = routing.NeighborhoodSize + 1
)

// archive says which founders hold each chunk, and which have its records.
type archive struct {
	seed                 uint64
	keyCount, ownerCount int
	keyPairs             map[identity.NodeID]identity.KeyPair
	records              map[identity.NodeID]identity.Record
	reachable, behindNAT *routing.Table
}

func newArchive(t *trace.Trace, getAddress func(node int) netip.Addr) *archive {
	a := &archive{
		seed: t.Header.Seed, ownerCount: max(t.Header.Density.OwnerCount, minOwnerCount),
		keyPairs: map[identity.NodeID]identity.KeyPair{}, records: map[identity.NodeID]identity.Record{},
		reachable: routing.NewTable(identity.NodeID{}, routing.WideBucketWidth), behindNAT: routing.NewTable(identity.NodeID{}, routing.WideBucketWidth),
	}
	for _, node := range listFounders(t) {
		keyPair, table := trace.DeriveNodeKey(a.seed, node.ID), a.reachable
		if node.NAT.Type != "" {
			table = a.behindNAT
		}
		a.keyPairs[keyPair.Public().ID()] = keyPair
		record := identity.Record{
			Key: keyPair.Public(), Address: netip.AddrPortFrom(getAddress(node.ID), 1),
			Weight: placement.GetWeight(int64(node.Quota)), AlwaysOn: node.AlwaysOn, UplinkRate: uint32(node.Link.Uplink / 8),
		}
		a.records[record.Key.ID()] = record
		table.ReportAlive(record, nil, 0)
	}
	a.keyCount = len(a.keyPairs) * t.Header.Density.ChunksPerNode / placement.ReplicaCount
	return a
}

func listFounders(t *trace.Trace) []trace.Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node trace.Node) bool { return node.Role != trace.RoleStorage || node.JoinAt != 0 })
}

// MakeChunk returns the bytes of the tiny chunk with the given index. A large one continues with zeros.
func MakeChunk(seed uint64, index int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, seed), uint64(index))
}

// placedChunk is a chunk and the nodes that keep it.
type placedChunk struct {
	key             chunk.Key
	index, size     int
	holders, owners []wire.Contact
}

func (a *archive) findOwners(key chunk.Key) []wire.Contact {
	return a.reachable.FindClosest(routing.Query{Target: identity.NodeID(key), Count: a.ownerCount})
}

// placeChunk chooses the holders of a tiny chunk as a writer does: the best-ranked reachable nodes, and one behind NAT.
func (a *archive) placeChunk(index int) placedChunk {
	data := MakeChunk(a.seed, index)
	key := chunk.Sum(data)
	owners := a.findOwners(key)
	holders := placement.Rank(key, a.behindNAT.FindClosest(routing.Query{Target: identity.NodeID(key), Count: natChoiceCount}))
	holders = append(holders[:min(len(holders), 1)], placement.Rank(key, owners[:min(len(owners), routing.NeighborhoodSize)])...)
	return placedChunk{key: key, index: index, size: len(data), holders: holders[:min(len(holders), placement.ReplicaCount)], owners: owners}
}
