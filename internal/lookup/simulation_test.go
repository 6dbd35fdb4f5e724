package lookup

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The simulation runs routing.Table, Search and placement.Rank over a model of the reachable nodes
// of scenarios/peak.toml. It has their delays, loss, versions and absences, but no queues, and a
// short form of the downloader's choice of whom to ask.

var simulatesScale = flag.Bool("simulate", false, "print simulated lookups in networks of up to 200,000 nodes")

const (
	reachableShare, alwaysOnShare, wideShare = 0.7, 0.2 / reachableShare, 0.6
	homeAvailability, lossRate               = 0.8, 0.03
	// unreportedShare of the absent nodes are still live in a complete table: 20 s of a 450 s absence.
	unreportedShare = 0.045
	retransmitDelay = 280 * time.Millisecond
	lookupTimeout   = 30 * time.Second
)

var regionDelaysMs = [3][3]int{{0, 32, 95}, {32, 0, 60}, {95, 60, 0}}

type location struct{ region, delayMs int }

func drawLocation(random *rand.Rand) location {
	return location{region: sort.SearchFloat64s([]float64{0.45, 0.8}, random.Float64()), delayMs: 5 + random.IntN(11)}
}

func (l location) getRoundTrip(other location) time.Duration {
	return 2 * time.Duration(regionDelaysMs[l.region][other.region]+l.delayMs+other.delayMs) * time.Millisecond
}

type simulatedNode struct {
	wire.Contact
	location
	isUp, isReported bool
}

type simulation struct {
	random *rand.Rand
	nodes  []*simulatedNode // Sorted by ID.
	byID   map[identity.NodeID]*simulatedNode
	// bucketWidth is that of version 3, and tableShare the share of all nodes that such a table has.
	bucketWidth int
	tableShare  float64
}

func (s *simulation) drawID() (id identity.NodeID) {
	for index := range id {
		id[index] = byte(s.random.Uint32())
	}
	return id
}

func newSimulation(nodeCount, bucketWidth int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(1, 1)), byID: map[identity.NodeID]*simulatedNode{}, bucketWidth: bucketWidth}
	for index := range int(reachableShare * float64(nodeCount)) {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(11 + index>>16), byte(index >> 8), byte(index), 1}), 1)
		n := &simulatedNode{Contact: wire.Contact{ID: s.drawID(), Address: address, Version: 1, Weight: 5}, location: drawLocation(s.random)}
		if s.random.Float64() < wideShare {
			n.Version = 3
		}
		if n.AlwaysOn = s.random.Float64() < alwaysOnShare; n.AlwaysOn {
			n.Weight = 29
		}
		n.isUp = n.AlwaysOn || s.random.Float64() < homeAvailability
		n.isReported = !n.isUp && s.random.Float64() > unreportedShare
		s.nodes, s.byID[n.ID] = append(s.nodes, n), n
	}
	slices.SortFunc(s.nodes, func(a, b *simulatedNode) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	s.tableShare = min(float64(routing.WideBucketWidth)/float64(len(s.nodes)), 1)
	return s
}

// listPrefix returns the nodes that share at least bitCount leading bits with id.
func (s *simulation) listPrefix(id identity.NodeID, bitCount int) []*simulatedNode {
	search := func(isEnd bool) int {
		return sort.Search(len(s.nodes), func(index int) bool {
			if other := s.nodes[index].ID; routing.CountCommonBits(id, other) < bitCount {
				return bytes.Compare(other[:], id[:]) > 0
			}
			return !isEnd
		})
	}
	return s.nodes[search(false):search(true)]
}

func (s *simulation) listClosest(id identity.NodeID, count int) []*simulatedNode {
	bitCount := 0
	for len(s.listPrefix(id, bitCount+1)) >= count {
		bitCount++
	}
	nodes := slices.Clone(s.listPrefix(id, bitCount))
	slices.SortFunc(nodes, func(a, b *simulatedNode) int { return routing.CompareDistance(id, a.ID, b.ID) })
	return nodes[:min(count, len(nodes))]
}

// buildTable offers nodes to a new table. Reports of unresponsive nodes spread only among complete tables.
func buildTable(self identity.NodeID, width int, nodes []*simulatedNode, hasReports bool) *routing.Table {
	var page wire.SnapshotPage
	for _, n := range nodes {
		if !hasReports || !n.isReported {
			page.Contacts, page.Sequences = append(page.Contacts, n.Contact), append(page.Sequences, 1)
		}
	}
	table := routing.NewTable(self, width)
	table.MergeSnapshot([]wire.SnapshotPage{page}, func(wire.Contact) bool { return true })
	return table
}

// listKnown returns n's closest nodes to target. It builds only the part of n's table that they are in.
func (s *simulation) listKnown(n *simulatedNode, target identity.NodeID) (contacts []wire.Contact, isComplete bool) {
	width, share := routing.NeighborhoodSize, 1.0
	if n.Version == 3 {
		width, share = s.bucketWidth, s.tableShare
	}
	bucket := s.listPrefix(target, routing.CountCommonBits(n.ID, target)+1)
	if len(bucket) > 4*routing.NeighborhoodSize {
		share = min(share, float64(width)/float64(len(bucket)))
	} else {
		share = 1
	}
	var known []*simulatedNode
	if sampleSize := int(share * float64(len(bucket))); share < 0.05 {
		for range sampleSize {
			known = append(known, bucket[s.random.IntN(len(bucket))])
		}
	} else {
		known = slices.DeleteFunc(s.listClosest(target, int(2*routing.NeighborhoodSize/share)), func(*simulatedNode) bool { return s.random.Float64() > share })
	}
	table := buildTable(n.ID, routing.WideBucketWidth, known, share == 1)
	return table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize}), share == 1 && n.Version == 3
}

type simulatedReader struct {
	location
	table *routing.Table
	// knowsRoundTrips gives it what no estimator can exceed: the true RTT to every node.
	knowsRoundTrips bool
}

type simulatedReply struct {
	node  *simulatedNode
	at    time.Duration
	round int
}

// orderCandidates puts listed holders first, and then follows the downloader's order.
func (s *simulation) orderCandidates(reader simulatedReader, search *Search, now time.Time, listed []wire.Contact) []wire.Contact {
	window := search.ListWindow(now)
	sortByDelay := func(contacts []wire.Contact) {
		if reader.knowsRoundTrips {
			slices.SortStableFunc(contacts, func(a, b wire.Contact) int {
				return int(reader.getRoundTrip(s.byID[a.ID].location) - reader.getRoundTrip(s.byID[b.ID].location))
			})
		}
	}
	if search.IsExact() {
		window = placement.Rank(chunk.Key(search.target), window)
		sortByDelay(window[:min(len(window), placement.ReplicaCount-1)])
	} else if s.bucketWidth > routing.NeighborhoodSize {
		slices.SortStableFunc(window, func(a, b wire.Contact) int { return int(b.Version) - int(a.Version) })
	}
	sortByDelay(listed)
	return slices.Concat(listed, window)
}

// lookUp returns the time until a holder of a random key answers, and the round trips that it took.
func (s *simulation) lookUp(reader simulatedReader) (elapsed time.Duration, roundTripCount int) {
	target := s.drawID()
	var owners, holders, listed []wire.Contact
	var writeTargets []wire.Contact // The nodes that were up at the time of the upload.
	for _, n := range s.listClosest(target, 2*routing.NeighborhoodSize) {
		if n.isUp && len(owners) < routing.NeighborhoodSize {
			owners = append(owners, n.Contact)
		}
		if (n.AlwaysOn || s.random.Float64() < homeAvailability) && len(writeTargets) < routing.NeighborhoodSize {
			writeTargets = append(writeTargets, n.Contact)
		}
	}
	holders = placement.Rank(chunk.Key(target), writeTargets)[:placement.ReplicaCount-1] // The fifth is behind NAT.

	search := NewSearch(target, identity.NodeID{})
	search.Add(reader.table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize + 4}))
	search.isExact = reader.table.Covers(target)
	var replies []simulatedReply
	for answeredRound := 0; elapsed < lookupTimeout; elapsed += time.Millisecond {
		now := time.Unix(1, 0).Add(elapsed)
		hasNews := elapsed%(10*time.Millisecond) == 0
		for _, reply := range replies {
			if reply.at != elapsed {
				continue
			}
			if slices.Contains(holders, reply.node.Contact) {
				return elapsed, reply.round
			}
			var peers wire.Peers
			peers.Contacts, peers.Wide = s.listKnown(reply.node, target)
			if slices.Contains(owners, reply.node.Contact) {
				listed = slices.DeleteFunc(slices.Clone(holders), func(holder wire.Contact) bool { return s.byID[holder.ID].isReported })
				search.Add(listed)
			}
			search.MarkAnswered(reply.node.Contact, peers)
			answeredRound, hasNews = max(answeredRound, reply.round), true
		}
		if !hasNews || search.CountActive(now) >= Parallelism {
			continue
		}
		for _, contact := range s.orderCandidates(reader, search, now, listed) {
			if search.CountActive(now) >= Parallelism || !search.IsReady(contact, now) {
				continue
			}
			n, estimate := s.byID[contact.ID], 110*time.Millisecond
			delay := reader.getRoundTrip(n.location)
			if reader.knowsRoundTrips {
				estimate = delay
			}
			for s.random.Float64() < 2*lossRate {
				delay += retransmitDelay
			}
			if search.MarkAsked(contact, now, GetHedgeDelay(estimate)); n.isUp {
				replies = append(replies, simulatedReply{node: n, at: elapsed + delay, round: answeredRound + 1})
			}
		}
	}
	return lookupTimeout, 0
}

type simulatedFigures struct {
	p50, p99, worst time.Duration
	meanRoundTrips  float64
	tableSize       int
}

func simulateLookups(nodeCount, bucketWidth, readerCount int, knowsRoundTrips bool) (figures simulatedFigures) {
	const lookupsPerReader = 100
	s := newSimulation(nodeCount, bucketWidth)
	var times []time.Duration
	for range readerCount {
		reader := simulatedReader{location: drawLocation(s.random), knowsRoundTrips: knowsRoundTrips}
		reader.table = buildTable(s.drawID(), bucketWidth, s.nodes, s.tableShare == 1 && bucketWidth > routing.NeighborhoodSize)
		figures.tableSize = reader.table.CountEntries()
		for range lookupsPerReader {
			elapsed, roundTripCount := s.lookUp(reader)
			times = append(times, elapsed)
			figures.meanRoundTrips += float64(roundTripCount) / float64(readerCount*lookupsPerReader)
		}
	}
	slices.Sort(times)
	figures.p50, figures.p99, figures.worst = times[len(times)/2], times[len(times)*99/100], times[len(times)-1]
	return figures
}

func TestLookupBeyondTheEntryCapTakesFewHops(t *testing.T) {
	figures := simulateLookups(4*routing.WideBucketWidth, routing.WideBucketWidth, 2, false)
	if figures.meanRoundTrips > 2.5 || figures.tableSize > routing.WideBucketWidth+500 || figures.tableSize < routing.WideBucketWidth {
		t.Errorf("figures are %+v, expected at most 2.5 round trips from a table at its cap", figures)
	}
}

func TestSimulateScale(t *testing.T) {
	if !*simulatesScale {
		t.Skip("takes minutes; run with -simulate")
	}
	for _, nodeCount := range []int{1000, 5000, 20_000, 50_000, 100_000, 400_000} {
		for _, design := range []struct {
			bucketWidth     int
			knowsRoundTrips bool
		}{{20, false}, {512, false}, {routing.WideBucketWidth, false}, {routing.WideBucketWidth, true}} {
			figures := simulateLookups(nodeCount, design.bucketWidth, 40, design.knowsRoundTrips)
			fmt.Printf("%6d nodes, width %5d, true RTTs %5t: %5d entries, p50 %v, p99 %v, worst %v, %.2f round trips\n", nodeCount,
				design.bucketWidth, design.knowsRoundTrips, figures.tableSize, figures.p50, figures.p99, figures.worst, figures.meanRoundTrips)
		}
	}
}
