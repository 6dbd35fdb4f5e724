package placement

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func makeAddress(octets ...byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(octets)), 1)
}

// makeInput returns SearchWidth reachable nodes in distinct allocations, every fourth always-on,
// and 8 behind NAT.
func makeInput(keyIndex, size int) Input {
	input := Input{Key: makeKey(keyIndex), Size: size, Goal: Goal{Count: ReplicaCount}}
	for index := range SearchWidth {
		input.Reachable = append(input.Reachable, wire.Contact{
			ID: identity.PublicKey{byte(index)}.ID(), Address: makeAddress(10, byte(index), 0, 1), Weight: 1, AlwaysOn: index%4 == 0,
		})
	}
	for index := range 8 {
		input.Attached = append(input.Attached, wire.Contact{ID: identity.PublicKey{byte(index), 1}.ID(), Via: &input.Reachable[0]})
	}
	return input
}

func makeHolders(state State, contacts ...wire.Contact) (holders []Holder) {
	for _, contact := range contacts {
		holders = append(holders, Holder{contact, state})
	}
	return holders
}

func TestReplacementIsOfTheKindThatWasLost(t *testing.T) {
	for keyIndex := range 100 {
		input := makeInput(keyIndex, chunk.MaxSize)
		placed := PlanCopies(input).Targets[:ReplicaCount]
		if !placed[0].AlwaysOn || !placed[1].AlwaysOn || !placed[2].AlwaysOn || placed[3].Via != nil || placed[4].Via == nil {
			t.Fatalf("key %d has holders %+v", keyIndex, placed)
		}
		for _, lostIndex := range []int{0, 4} {
			input.Holders = makeHolders(Verified, placed...)
			input.Holders[lostIndex].State = Absent
			plan := PlanCopies(input)
			target, lost := plan.Targets[0], placed[lostIndex]
			isSameKind := (target.Via == nil) == (lost.Via == nil) && (target.AlwaysOn == lost.AlwaysOn || placed[3].AlwaysOn)
			if plan.CopyCount != 1 || !isSameKind || slices.ContainsFunc(plan.Targets, func(c wire.Contact) bool { return slices.Contains(placed, c) }) {
				t.Fatalf("key %d: holder %+v is replaced by %d copies, first on %+v", keyIndex, lost, plan.CopyCount, target)
			}
		}
	}
}

func TestUnknownHoldersCountOnlyIfTheGoalSaysSo(t *testing.T) {
	input := makeInput(0, 1000)
	input.Holders = slices.Concat(makeHolders(Verified, input.Reachable[:2]...), makeHolders(Unknown, input.Reachable[2:4]...), makeHolders(Absent, input.Reachable[4]))
	for countsUnknown, expected := range map[bool]int{false: 3, true: 1} {
		input.Goal.CountsUnknown = countsUnknown
		if actual := PlanCopies(input).CopyCount; actual != expected {
			t.Errorf("CountsUnknown %t: %d copies, expected %d", countsUnknown, actual, expected)
		}
	}
}

func TestOnlyLargeChunksLeaveTheTwentyClosest(t *testing.T) {
	for size, expectedCount := range map[int]int{MinLargeChunkSize - 1: 5, MinLargeChunkSize: PrimaryChoiceCount} {
		firstHolders := make(map[identity.NodeID]bool)
		for keyIndex := range 500 {
			firstHolders[PlanCopies(makeInput(keyIndex, size)).Targets[0].ID] = true
		}
		if len(firstHolders) != expectedCount {
			t.Errorf("%d nodes are first holders of chunks of %d bytes, expected %d", len(firstHolders), size, expectedCount)
		}
	}
}

func TestPredictionStartsWithHoldersOfBothPlacements(t *testing.T) {
	for keyIndex := range 200 {
		input := makeInput(keyIndex, chunk.MaxSize)
		predicted, planned := Predict(input.Key, input.Size, input.Reachable), PlanCopies(input).Targets
		if predicted[0] != planned[0] || !slices.Contains(predicted[:2], Rank(input.Key, input.Reachable[:20])[0]) {
			t.Fatalf("key %d: the first two predictions are %+v", keyIndex, predicted[:2])
		}
		for _, contact := range slices.Concat(planned[:ReplicaCount-1], input.Reachable[:20]) {
			if !slices.Contains(predicted, contact) {
				t.Fatalf("key %d: %+v is not predicted", keyIndex, contact)
			}
		}
	}
}

func TestConcentratedChunkIsSpreadUnlessTheNetworkIsOneHost(t *testing.T) {
	for name, test := range map[string]struct {
		getOtherAddress func(index byte) netip.AddrPort
		expectedCount   int
	}{
		"one host":      {func(byte) netip.AddrPort { return makeAddress(10, 0, 0, 1) }, 0},
		"two hosts":     {func(byte) netip.AddrPort { return makeAddress(10, 0, 0, 2) }, 1},
		"one subnet":    {func(index byte) netip.AddrPort { return makeAddress(10, 0, 0, index) }, 2},
		"other subnets": {func(index byte) netip.AddrPort { return makeAddress(10, 0, index, 1) }, 2},
	} {
		input := makeInput(0, 1000)
		for index := range input.Reachable {
			input.Reachable[index].Address = makeAddress(10, 0, 0, 1)
			if index >= 10 {
				input.Reachable[index].Address = test.getOtherAddress(byte(index))
			}
		}
		input.Goal.Spreads = true
		input.Attached = nil
		input.Holders = makeHolders(Verified, input.Reachable[:ReplicaCount]...)
		for plan := PlanCopies(input); plan.CopyCount > 0; plan = PlanCopies(input) {
			input.Holders = append(input.Holders, makeHolders(Verified, plan.Targets[:plan.CopyCount]...)...)
		}
		isConcentrated := IsConcentrated(input.Reachable[:ReplicaCount], input.Reachable)
		if count := len(input.Holders) - ReplicaCount; count != test.expectedCount || isConcentrated != (count > 0) {
			t.Errorf("%s: %d copies, expected %d; concentrated: %t", name, count, test.expectedCount, isConcentrated)
		}
	}
}

func TestAllocationGetsReplicasUpToItsShareOfTheCandidates(t *testing.T) {
	for providerCount, expectedMax := range map[int]int{10: 1, 16: 2, 30: 3} {
		maxCount := 0
		for keyIndex := range 300 {
			input := makeInput(keyIndex, chunk.MaxSize)
			for index := range providerCount {
				input.Reachable[4*index].Address = makeAddress(11, 0, byte(index), 1)
			}
			outside := slices.DeleteFunc(PlanCopies(input).Targets[:PrimaryCount], func(c wire.Contact) bool { return c.Address.Addr().As4()[0] == 11 })
			maxCount = max(maxCount, PrimaryCount-len(outside))
		}
		if maxCount != expectedMax {
			t.Errorf("a /16 with %d of 32 candidates got up to %d always-on replicas, expected %d", providerCount, maxCount, expectedMax)
		}
	}
}

func TestRandomPlansListEachNodeOnceWithFullOnesLastAndAreNotConcentrated(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for keyIndex := range 1000 {
		input := makeInput(keyIndex, random.IntN(2*MinLargeChunkSize))
		input.Reachable = input.Reachable[:ReplicaCount+random.IntN(40)]
		input.Attached = input.Attached[:random.IntN(4)]
		nodeCount := len(input.Reachable) + len(input.Attached)
		input.Attached = append(input.Attached, wire.Contact{ID: input.Reachable[1].ID, Via: &input.Reachable[0]})
		for index := range input.Reachable {
			input.Reachable[index].Address = makeAddress(10, byte(random.IntN(20)/19), byte(random.IntN(10)/9), byte(random.IntN(10)/8))
		}
		if targets := PlanCopies(input).Targets; len(targets) != nodeCount || IsConcentrated(targets[:ReplicaCount], input.Reachable) {
			t.Fatalf("key %d: %d targets of %d nodes, starting with %+v", keyIndex, len(targets), nodeCount, targets[:ReplicaCount])
		}
		input.Full = map[identity.NodeID]bool{input.Reachable[0].ID: true}
		if last := PlanCopies(input).Targets[nodeCount-1]; last != input.Reachable[0] {
			t.Fatalf("key %d: the last target is %+v, expected the full node", keyIndex, last)
		}
	}
}

func BenchmarkPredict(b *testing.B) {
	for name, size := range map[string]int{"small": 1000, "large": chunk.MaxSize} {
		b.Run(name, func(b *testing.B) {
			input := makeInput(0, size)
			for b.Loop() {
				Predict(input.Key, size, input.Reachable)
			}
		})
	}
}
