package placement_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/placement/placementtest"
	"github.com/lumen-archive/lumen/internal/wire"
)

var (
	fillNodeCount   = flag.Int("fill-nodes", 0, "fill a model network of this many nodes, and print its figures")
	fillMedianSlots = flag.Int("fill-slots", 80, "large chunks that the median node of that network holds")
	fillSeed        = flag.Uint64("fill-seed", 1, "seed of that network")
	fillEqualLinks  = flag.Bool("fill-equal-links", false, "give all its nodes the same uplink and uptime")
	fillTurnovers   = flag.Float64("fill-turnovers", 0, "replace this share of its nodes at 90% full")
)

// uploadShare is the part of a node's space that uploads of large chunks may use.
const uploadShare = 0.965

// filledNetwork has lognormal capacities. A fifth of its nodes are rented, and 30% are behind NAT.
type filledNetwork struct {
	*placementtest.Network
	random        *rand.Rand
	hasEqualLinks bool
	nodes         []*placementtest.Node
	chunks        []*placementtest.Chunk
	totalSlots    int
}

func (f *filledNetwork) createNode(index, slotCount int) *placementtest.Node {
	node := &placementtest.Node{SlotCount: slotCount, IsBehindNAT: index%10 >= 7, Record: identity.Record{Weight: 1, UplinkRate: 20e6 / 8}}
	switch {
	case f.hasEqualLinks:
	case index%10 < 2:
		node.Record.AlwaysOn = true
		node.Record.UplinkRate = 100e6 / 8
	default:
		node.Record.UplinkRate = 5e6 / 8 << f.random.IntN(4)
	}
	node.Record.Key = identity.PublicKey(f.drawKey())
	node.Record.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte(node.Record.Key[:4])), 1)
	return node
}

func (f *filledNetwork) drawKey() (key chunk.Key) {
	for index := range key {
		key[index] = byte(f.random.Uint32())
	}
	return key
}

// newFilledNetwork takes the capacities from quantiles, in an order that gives each class of nodes about its share.
func newFilledNetwork(nodeCount, medianSlots int, seed uint64, hasEqualLinks bool) *filledNetwork {
	f := &filledNetwork{random: rand.New(rand.NewPCG(seed, 0)), hasEqualLinks: hasEqualLinks}
	for first := 0; first < nodeCount; first += 10 {
		for index, offset := range f.random.Perm(10) {
			deviation := math.Sqrt2 * math.Erfinv(2*(float64(first+offset)+0.5)/float64(nodeCount)-1)
			f.nodes = append(f.nodes, f.createNode(index, int(float64(medianSlots)*min(max(math.Exp(1.4*deviation), 0.25), 100))))
			f.totalSlots += f.nodes[len(f.nodes)-1].SlotCount
		}
	}
	f.Network = placementtest.NewNetwork(f.nodes)
	return f
}

func (f *filledNetwork) getFill() float64 {
	return uploadShare * float64(placement.ReplicaCount*len(f.chunks)) / float64(f.totalSlots)
}

// fillTo returns false at the first refusal.
func (f *filledNetwork) fillTo(ratio float64) bool {
	for f.getFill() < ratio {
		c := f.Upload(f.drawKey())
		if c == nil {
			return false
		}
		f.chunks = append(f.chunks, c)
		f.EvictReplicas(c)
	}
	return true
}

func (f *filledNetwork) computeUse(matches func(*placementtest.Node) bool) float64 {
	usedCount, slotCount := 0, 0
	for _, node := range f.nodes {
		if matches(node) {
			usedCount += len(node.Chunks)
			slotCount += node.SlotCount
		}
	}
	return uploadShare * float64(usedCount) / float64(slotCount)
}

// computeHitRatio returns the share of chunks that one of the first probeCount predicted nodes holds.
func (f *filledNetwork) computeHitRatio(chunks []*placementtest.Chunk, probeCount int) float64 {
	hitCount, sampleCount := 0, 0
	for index := 0; index < len(chunks); index += len(chunks)/2000 + 1 {
		c := chunks[index]
		if slices.ContainsFunc(f.Map.Predict(c.Key, chunk.MaxSize)[:probeCount], func(probed wire.Contact) bool {
			return slices.ContainsFunc(c.Holders, func(holder *placementtest.Node) bool { return holder.Record.Key == probed.Key })
		}) {
			hitCount++
		}
		sampleCount++
	}
	return float64(hitCount) / float64(sampleCount)
}

func (f *filledNetwork) listNewest() []*placementtest.Chunk { return f.chunks[len(f.chunks)*97/100:] }

func (f *filledNetwork) describeChunks(chunks []*placementtest.Chunk) string {
	var rentedCount, natCount, withoutRentedCount float64
	for _, c := range chunks {
		previousCount := rentedCount
		for _, holder := range c.Holders {
			if holder.Record.AlwaysOn {
				rentedCount++
			} else if holder.IsBehindNAT {
				natCount++
			}
		}
		if rentedCount == previousCount {
			withoutRentedCount++
		}
	}
	count := float64(len(chunks))
	return fmt.Sprintf("hit in 1, 2, 4 probes %.2f, %.2f, %.3f; rented %.2f, none %.2f; NAT %.2f", f.computeHitRatio(chunks, 1),
		f.computeHitRatio(chunks, 2), f.computeHitRatio(chunks, 4), rentedCount/count, withoutRentedCount/count, natCount/count)
}

func (f *filledNetwork) describe(medianSlots int) string {
	coholders, largest := map[*placementtest.Node]bool{}, slices.MaxFunc(f.nodes, func(a, b *placementtest.Node) int { return len(a.Chunks) - len(b.Chunks) })
	for _, c := range largest.Chunks {
		for _, holder := range c.Holders {
			coholders[holder] = true
		}
	}
	return fmt.Sprintf("fill %.3f: use of rented %.2f, NAT %.2f, small home %.2f, large %.2f; %.2f moves a chunk; %d co-holders\n  all: %s\n  new: %s", f.getFill(),
		f.computeUse(func(node *placementtest.Node) bool { return node.Record.AlwaysOn }),
		f.computeUse(func(node *placementtest.Node) bool { return node.IsBehindNAT }),
		f.computeUse(func(node *placementtest.Node) bool { return node.SlotCount < medianSlots && !node.Record.AlwaysOn }),
		f.computeUse(func(node *placementtest.Node) bool { return node.SlotCount > 25*medianSlots }),
		float64(f.EvictionCount)/float64(len(f.chunks)), len(coholders), f.describeChunks(f.chunks), f.describeChunks(f.listNewest()))
}

// replaceNodes replaces count nodes, one after another, by empty ones of the same class and capacity.
func (f *filledNetwork) replaceNodes(count int) (refusedCount int) {
	for range count {
		index := f.random.IntN(len(f.nodes))
		departed := f.nodes[index]
		f.nodes[index] = f.createNode(index, departed.SlotCount)
		f.AddNodes(f.nodes[index : index+1])
		refusedCount += f.RemoveNode(departed)
		for _, c := range departed.Chunks {
			f.EvictReplicas(c)
		}
	}
	return refusedCount
}

func TestUnequalDisksFillTogetherAndStayPredictable(t *testing.T) {
	const nodeCount, medianSlots = 400, 16
	for _, hasEqualLinks := range []bool{false, true} {
		f := newFilledNetwork(nodeCount, medianSlots, 1, hasEqualLinks)
		for _, ratio := range []float64{0.5, 0.9} {
			if !f.fillTo(ratio) {
				t.Fatalf("an upload is refused at %s", f.describe(medianSlots))
			}
			largeUse := f.computeUse(func(node *placementtest.Node) bool { return node.SlotCount > 10*medianSlots })
			if math.Abs(largeUse-ratio) > 0.1 || f.computeHitRatio(f.listNewest(), 4) < 0.95 || f.computeHitRatio(f.chunks, 4) < 0.9 {
				t.Errorf("large disks are %.2f used, expected %.2f and hits of 0.95 at %s", largeUse, ratio, f.describe(medianSlots))
			}
		}
	}
}

// So the figures of networks with empty disks do not depend on the order by space.
func TestEmptyNetworkPlacesBySpeedAlone(t *testing.T) {
	f := newFilledNetwork(400, 16, 1, false)
	for range 200 {
		input := f.Map.BuildInput(f.drawKey(), chunk.MaxSize)
		actual := placement.PlanCopies(input).Targets[:placement.MaxReplicaCount]
		input.IgnoresSpace = true
		input.Distant = nil
		if expected := placement.PlanCopies(input).Targets[:placement.MaxReplicaCount]; !slices.Equal(actual, expected) {
			t.Fatalf("key %s has targets %v, expected %v", input.Key, actual, expected)
		}
	}
}

func TestUploadsFindTheFewNodesWithRoom(t *testing.T) {
	f := newFilledNetwork(400, 2, 1, true)
	f.fillTo(1)
	var joiners []*placementtest.Node
	for range 7 {
		joiners = append(joiners, f.createNode(0, 200))
	}
	f.AddNodes(joiners)
	for index := range 250 {
		if f.Upload(f.drawKey()) == nil {
			t.Fatalf("upload %d is refused, although 7 nodes have joined with room for 280", index)
		}
	}
}

func TestFalseCapacityAttractsLittle(t *testing.T) {
	const nodeCount, slotCount, chunkCount = 300, 100, 3000
	f := &filledNetwork{random: rand.New(rand.NewPCG(1, 0))}
	for index := range nodeCount {
		f.nodes = append(f.nodes, f.createNode(index, slotCount))
	}
	// An always-on node, a reachable home node and one behind NAT each claim a million times the capacity of the others.
	claimants := []*placementtest.Node{f.createNode(0, 1e6*slotCount), f.createNode(2, 1e6*slotCount), f.createNode(7, 1e6*slotCount)}
	f.Network = placementtest.NewNetwork(slices.Concat(f.nodes, claimants))
	for range chunkCount {
		f.EvictReplicas(f.Upload(f.drawKey()))
	}
	for index, claimant := range claimants {
		if share := float64(len(claimant.Chunks)) / (chunkCount * placement.ReplicaCount); share > 0.05 {
			t.Errorf("claimant %d has a share of %.3f of the replicas, expected at most 0.05, a quarter of what the claim would earn", index, share)
		}
	}
}

func TestMeasureFill(t *testing.T) {
	if *fillNodeCount == 0 {
		t.Skip("takes minutes; run with -fill-nodes")
	}
	f := newFilledNetwork(*fillNodeCount, *fillMedianSlots, *fillSeed, *fillEqualLinks)
	for _, ratio := range []float64{0.12, 0.25, 0.5, 0.75, 0.9, 0.94, 1} {
		isReached := f.fillTo(ratio)
		t.Log(f.describe(*fillMedianSlots))
		if !isReached {
			t.Logf("the first upload is refused at %.3f", f.getFill())
			return
		}
		if ratio == 0.9 && *fillTurnovers > 0 {
			refusedCount := f.replaceNodes(int(*fillTurnovers * float64(*fillNodeCount)))
			t.Logf("after the turnover, with %d refused repairs: %s", refusedCount, f.describe(*fillMedianSlots))
		}
	}
}

func BenchmarkMapPredict(b *testing.B) {
	for _, nodeCount := range []int{1000, 25_000, 100_000} {
		f := newFilledNetwork(nodeCount, 4, 1, false)
		f.fillTo(min(0.5, 2000/float64(nodeCount)))
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			for b.Loop() {
				f.Map.Predict(f.drawKey(), chunk.MaxSize)
			}
		})
		b.Run(fmt.Sprint(nodeCount, " index"), func(b *testing.B) {
			for b.Loop() {
				f.Map.Refresh()
				f.Map.GetScale()
			}
		})
	}
}
