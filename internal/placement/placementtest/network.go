// Package placementtest runs the planner on a model of a network, in which all nodes are online and all tables current.
// The testbed fills its disks with it.
package placementtest

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxEvictionFailures ends a pass. The next arrival starts another.
const maxEvictionFailures = 3

// Node is a storage node. Its space is in slots, of one large chunk each.
type Node struct {
	// Record needs an address, behind NAT too. The network sets its Space.
	Record      identity.Record
	IsBehindNAT bool
	SlotCount   int
	// Chunks are in the order of their arrival.
	Chunks []*Chunk

	contact wire.Contact
	isFast  bool
}

// GetFreeRatio returns the share of the node's slots that are free.
func (n *Node) GetFreeRatio() float64 { return 1 - float64(len(n.Chunks))/float64(max(n.SlotCount, 1)) }

// IsFull reports whether the node has no free slot.
func (n *Node) IsFull() bool { return len(n.Chunks) >= n.SlotCount }

// Chunk is a large chunk.
type Chunk struct {
	Key     chunk.Key
	Holders []*Node
}

type natPosition struct {
	position  uint64
	node      *Node
	isDerived bool
}

// Network is not safe for concurrent use.
type Network struct {
	Map *placement.Map
	// EvictionCount is the number of replicas that fast nodes have passed on.
	EvictionCount int

	table        *routing.Table
	nodes        map[identity.NodeID]*Node
	natPositions []natPosition // In ascending order.
	relay        wire.Contact
	random       *rand.Rand
}

// NewNetwork returns a network of nodes, which are empty.
func NewNetwork(nodes []*Node) *Network {
	n := &Network{table: routing.NewTable(identity.NodeID{}, routing.WideBucketWidth), nodes: make(map[identity.NodeID]*Node)}
	n.random = rand.New(rand.NewPCG(1, 2))
	n.Map = placement.NewMap(n.table)
	n.AddNodes(nodes)
	return n
}

// AddNodes adds nodes, which are empty.
func (n *Network) AddNodes(nodes []*Node) {
	for _, node := range nodes {
		n.nodes[node.Record.Key.ID()] = node
		n.announceSpace(node)
	}
	n.Map.Refresh()
	n.natPositions = n.natPositions[:0]
	for id, node := range n.nodes {
		if !node.IsBehindNAT {
			node.isFast = placement.IsFastNode(node.contact, n.table.FindClosest(routing.Query{Target: id, Count: placement.SearchWidth}))
			continue
		}
		for index := range n.Map.GetScale().CountPositions(node.Record.Space) {
			n.natPositions = append(n.natPositions, natPosition{placement.GetPosition(id, index), node, index > 0})
		}
	}
	slices.SortFunc(n.natPositions, func(a, b natPosition) int { return cmp.Compare(a.position, b.position) })
}

// RemoveNode repairs the chunks of node, and returns the number of those for which there was no room.
func (n *Network) RemoveNode(node *Node) (refusedCount int) {
	n.table.ReportUnresponsive(node.contact.ID)
	delete(n.nodes, node.contact.ID)
	n.natPositions = slices.DeleteFunc(n.natPositions, func(entry natPosition) bool { return entry.node == node })
	for _, c := range node.Chunks {
		c.Holders = slices.DeleteFunc(c.Holders, func(holder *Node) bool { return holder == node })
	}
	for _, c := range node.Chunks {
		if !n.completeHolders(c, placement.UnknownDemand) {
			refusedCount++
		}
	}
	return refusedCount
}

func (n *Network) announceSpace(node *Node) {
	space := identity.NewSpace(int64(node.SlotCount)*chunk.MaxSize, int64(node.SlotCount-len(node.Chunks))*chunk.MaxSize)
	if space == node.Record.Space {
		return
	}
	changesRoom := space.IsFull() != node.Record.Space.IsFull()
	node.Record.Space = space
	node.Record.Sequence++
	node.contact = wire.NewContact(node.Record)
	if node.IsBehindNAT {
		node.contact.HostTag = wire.NewHostTag(node.Record.Address.Addr())
		node.contact.Address = netip.AddrPort{}
		node.contact.Via = &n.relay
		return
	}
	n.table.ReportAlive(node.Record, nil, 0)
	// A rebuild for each change would take most of the time in a large network.
	if changesRoom && int(node.contact.ID[0]) <= 1<<16/len(n.nodes) {
		n.Map.Refresh()
	}
}

// buildInput returns what a writer learns from its table and its lookup.
func (n *Network) buildInput(c *Chunk) placement.Input {
	input := n.Map.BuildInput(c.Key, chunk.MaxSize)
	target, radius := placement.GetPosition(identity.NodeID(c.Key), 0), uint64(math.MaxUint64)
	if len(input.Reachable) == routing.NeighborhoodSize {
		radius = placement.GetPosition(input.Reachable[len(input.Reachable)-1].ID, 0) ^ target
	}
	prefix := target &^ (math.MaxUint64 >> bits.LeadingZeros64(radius))
	first, _ := slices.BinarySearchFunc(n.natPositions, prefix, func(entry natPosition, position uint64) int { return cmp.Compare(entry.position, position) })
	for _, entry := range n.natPositions[first:] {
		if bits.Len64(entry.position^target) > bits.Len64(radius) {
			break
		}
		switch {
		case entry.position^target > radius:
		case entry.isDerived:
			input.Distant = append(input.Distant, entry.node.contact)
		default:
			input.Attached = append(input.Attached, entry.node.contact)
		}
	}
	slices.SortFunc(input.Attached, func(a, b wire.Contact) int { return routing.CompareDistance(identity.NodeID(c.Key), a.ID, b.ID) })
	copy(input.Attached, placement.RankAttached(c.Key, chunk.MaxSize, input.Attached[:min(len(input.Attached), placement.AttachedChoiceCount)], placement.Group{}))
	for _, holder := range c.Holders {
		input.Holders = append(input.Holders, placement.Holder{Contact: holder.contact, State: placement.Verified})
	}
	return input
}

// Upload places a new chunk. It returns nil if too few of the candidates have room.
func (n *Network) Upload(key chunk.Key) *Chunk {
	c := &Chunk{Key: key}
	if !n.completeHolders(c, placement.HighDemand) {
		return nil
	}
	return c
}

func (n *Network) completeHolders(c *Chunk, demand placement.Demand) (isComplete bool) {
	input := n.buildInput(c)
	input.Goal.Demand = demand
	plan := placement.PlanCopies(input)
	targets := slices.DeleteFunc(plan.Targets, plan.IsFull)
	if len(targets) < plan.CopyCount {
		return false
	}
	for _, target := range targets[:plan.CopyCount] {
		n.storeReplica(c, n.nodes[target.ID])
	}
	return true
}

func (n *Network) storeReplica(c *Chunk, node *Node) {
	c.Holders = append(c.Holders, node)
	node.Chunks = append(node.Chunks, c)
	n.announceSpace(node)
}

// EvictReplicas lets the holders of c make room, as their rebalancers would. No chunk has been read.
func (n *Network) EvictReplicas(c *Chunk) {
	for _, node := range slices.Clone(c.Holders) {
		if node.isFast && node.GetFreeRatio() < placement.EvictionStartRatio {
			n.runEvictionPass(node)
		}
	}
}

func (n *Network) runEvictionPass(node *Node) {
	for failureCount := 0; failureCount < maxEvictionFailures && node.GetFreeRatio() < placement.EvictionEndRatio && len(node.Chunks) > 0; {
		chunkIndex := n.random.IntN(len(node.Chunks))
		for range placement.EvictionSampleSize - 1 {
			chunkIndex = min(chunkIndex, n.random.IntN(len(node.Chunks)))
		}
		c := node.Chunks[chunkIndex]
		input, holderIndex := n.buildInput(c), slices.Index(c.Holders, node)
		input.Holders[holderIndex].State = placement.Absent
		target, shouldEvict := placement.PlanEviction(input, node.GetFreeRatio())
		if !shouldEvict {
			failureCount++
			continue
		}
		c.Holders = slices.Delete(c.Holders, holderIndex, holderIndex+1)
		node.Chunks = slices.Delete(node.Chunks, chunkIndex, chunkIndex+1)
		n.announceSpace(node)
		n.storeReplica(c, n.nodes[target.ID])
		n.EvictionCount++
	}
}
