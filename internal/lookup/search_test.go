package lookup

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

var testTime = time.Unix(1, 0)

// rankedNetwork answers a search for the zero ID. A node's index is its rank.
type rankedNetwork struct {
	nodes []wire.Contact
	// The fullCount closest nodes answer with spillBits.
	fullCount int
	spillBits uint8
	isFailed  map[int]bool
	// listsReplica makes each answer name an unreachable holder, which shortens the first page.
	listsReplica bool
	isAsked      map[int]bool
}

func newRankedNetwork(nodeCount int, seed byte) *rankedNetwork {
	n := &rankedNetwork{isFailed: make(map[int]bool), isAsked: make(map[int]bool)}
	random := rand.NewChaCha8([32]byte{seed})
	for index := range nodeCount {
		contact := wire.Contact{Weight: 1, Version: 3, Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1))}
		_, _ = random.Read(contact.ID[:])
		n.nodes = append(n.nodes, contact)
	}
	slices.SortFunc(n.nodes, func(a, b wire.Contact) int { return routing.CompareDistance(identity.NodeID{}, a.ID, b.ID) })
	return n
}

// startSearch returns a search that knows only the bootstrapCount most distant nodes.
func (n *rankedNetwork) startSearch(bootstrapCount int) *Search {
	search := NewSearch(identity.NodeID{}, identity.NodeID{0xff})
	search.Add(n.nodes[len(n.nodes)-bootstrapCount:])
	return search
}

func (n *rankedNetwork) buildAnswer(rank int, after *identity.NodeID) (reply wire.Peers) {
	if rank < n.fullCount {
		reply.SpillBits = &n.spillBits
	}
	count := routing.NeighborhoodSize
	if n.listsReplica && after == nil {
		count = NeighborsWithProviders
	}
	for index, contact := range n.nodes {
		isListed := index != rank && (after == nil || routing.CompareDistance(identity.NodeID{}, contact.ID, *after) > 0)
		if isListed && len(reply.Contacts) < count {
			reply.Contacts = append(reply.Contacts, contact)
		}
	}
	if n.listsReplica {
		reply.Contacts = append(reply.Contacts, wire.Contact{Replica: true})
	}
	return reply
}

func (n *rankedNetwork) settleSearch(search *Search) {
	for !search.IsSettled(testTime) {
		for _, contact := range search.ListWindow(testTime) {
			if !search.IsReady(contact, testTime) {
				continue
			}
			rank := slices.Index(n.nodes, contact)
			n.isAsked[rank] = true
			search.MarkAsked(contact, testTime, time.Second)
			if n.isFailed[rank] {
				search.MarkFailed(contact)
			} else {
				search.MarkAnswered(contact, n.buildAnswer(rank, search.GetAfter()))
			}
		}
	}
}

func (n *rankedNetwork) completeSearch(t *testing.T, search *Search) {
	t.Helper()
	for n.settleSearch(search); !search.IsComplete(testTime); n.settleSearch(search) {
		if !search.Extend(testTime) {
			t.Fatalf("the search is incomplete at width %d, but cannot be extended", search.width)
		}
	}
}

func (n *rankedNetwork) assertAsked(t *testing.T, rankCount int) {
	t.Helper()
	for rank := range rankCount {
		if !n.isAsked[rank] {
			t.Fatalf("the node of rank %d was not asked, expected all below %d", rank, rankCount)
		}
	}
}

func TestSpillSearchSkipsNoNodeInAShortOrPaddedWindow(t *testing.T) {
	for seed := range byte(40) {
		network := newRankedNetwork(70, seed)
		network.fullCount = 24
		network.listsReplica = seed%2 == 0
		for _, rank := range rand.New(rand.NewPCG(uint64(seed), 0)).Perm(routing.NeighborhoodSize)[:4] {
			network.isFailed[rank] = true
		}
		network.completeSearch(t, network.startSearch(1+int(seed)%5))
		network.assertAsked(t, network.fullCount+routing.NeighborhoodSize/4)
	}
}

func TestSpillSearchCompletesFromAnyWidth(t *testing.T) {
	for width := 1; width <= routing.NeighborhoodSize; width++ {
		network := newRankedNetwork(70, 0)
		network.fullCount = 12
		network.listsReplica = true
		search := network.startSearch(3)
		search.width = width
		network.completeSearch(t, search)
		network.assertAsked(t, network.fullCount)
	}
}

func TestSpillSearchCoversTheStatedPrefix(t *testing.T) {
	network := newRankedNetwork(1000, 0)
	network.fullCount = routing.NeighborhoodSize
	network.spillBits = uint8(routing.CountCommonBits(identity.NodeID{}, network.nodes[70].ID))
	network.completeSearch(t, network.startSearch(3))
	network.assertAsked(t, 71)
}

func TestMinorityOfFullTablesNeedsNoExtension(t *testing.T) {
	network := newRankedNetwork(200, 0)
	network.fullCount = routing.NeighborhoodSize / 2
	search := network.startSearch(3)
	network.completeSearch(t, search)
	if search.width != routing.NeighborhoodSize || search.CountEmptyAnswers() != routing.NeighborhoodSize {
		t.Errorf("width %d with %d empty answers, expected 20 of each", search.width, search.CountEmptyAnswers())
	}
}

func TestExtensionEndsAtMaxWidthOrTheLastNode(t *testing.T) {
	for _, nodeCount := range []int{5, 19, 20, 21, 59, 1000} {
		for _, listsReplica := range []bool{false, true} {
			network := newRankedNetwork(nodeCount, 1)
			network.listsReplica = listsReplica
			search := network.startSearch(3)
			network.settleSearch(search)
			for search.Extend(testTime) {
				network.settleSearch(search)
			}
			network.assertAsked(t, min(nodeCount, MaxWidth))
			if limit := MaxWidth + routing.NeighborhoodSize; len(network.isAsked) > limit {
				t.Errorf("%d of %d nodes were asked, expected at most %d", len(network.isAsked), nodeCount, limit)
			}
		}
	}
}

func TestSearchWithoutAnswersIsIncomplete(t *testing.T) {
	network := newRankedNetwork(30, 0)
	network.isFailed[29] = true
	search := network.startSearch(1)
	network.settleSearch(search)
	if search.IsComplete(testTime) || search.Extend(testTime) {
		t.Error("a search whose only candidate failed is complete or extensible")
	}
}

func TestSearchIsExactOnlyAfterACloseNodeAnswers(t *testing.T) {
	network := newRankedNetwork(200, 0)
	search := network.startSearch(1)
	for _, step := range []struct {
		rank     int
		expected bool
	}{{199, false}, {3, true}} {
		search.MarkAnswered(network.nodes[step.rank], network.buildAnswer(step.rank, nil))
		if search.IsExact() != step.expected {
			t.Errorf("IsExact after the answer of rank %d = %t, expected %t", step.rank, search.IsExact(), step.expected)
		}
	}
}

func TestSlowCandidateLeavesTheWindowUntilItAnswers(t *testing.T) {
	network := newRankedNetwork(2, 0)
	search, slow, later := network.startSearch(2), network.nodes[0], testTime.Add(2*time.Second)
	search.MarkAsked(slow, testTime, 100*time.Millisecond)
	if search.CountActive(testTime) != 1 || search.countOverdue(later) != 1 || slices.Contains(search.ListWindow(later), slow) {
		t.Fatal("an unanswered request is not first active, then overdue and outside the window")
	}
	search.MarkAnswered(slow, wire.Peers{})
	if !slices.Contains(search.ListWindow(later), slow) {
		t.Error("a late answer did not return the candidate to the window")
	}
}

func TestFalseAddressCannotHideANode(t *testing.T) {
	network := newRankedNetwork(1, 0)
	genuine, forged := network.nodes[0], network.nodes[0]
	forged.Address = netip.AddrPortFrom(netip.IPv6Loopback(), 9999)
	search := NewSearch(identity.NodeID{}, identity.NodeID{0xff})
	search.Add([]wire.Contact{forged, genuine})
	search.MarkFailed(forged)
	if window := search.ListWindow(testTime); !slices.Equal(window, []wire.Contact{genuine}) {
		t.Errorf("window = %v, expected only the genuine address", window)
	}
}

// A reader asks all of the closest nodes at once only after empty answers.
func TestAnswersOfFullTablesCountAsEmpty(t *testing.T) {
	search := NewSearch(identity.NodeID{}, identity.NodeID{0xff})
	search.isExact = true
	for range routing.NeighborhoodSize {
		search.candidates = append(search.candidates, &candidate{
			contact: wire.Contact{ID: identity.NodeID{byte(len(search.candidates) + 1)}}, status: answered, reply: wire.Peers{SpillBits: new(uint8(0))},
		})
	}
	if count := search.CountEmptyAnswers(); count != routing.NeighborhoodSize {
		t.Errorf("%d empty answers, expected 20", count)
	}
}
