package voter

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func addRandomMarks(set *markSet, random *rand.Rand, count int) (positions []position) {
	for range count {
		positions = append(positions, position(random.Uint64()>>4))
	}
	for _, marks := range groupMarks(positions)[0] {
		set.add(marks, maxSavedMarkCount)
	}
	return positions
}

func startFiveVoters(t testing.TB) *checker {
	c := newChecker(1, QuorumSize, QuorumSize)
	t.Cleanup(c.stopAll)
	c.startHosts(c.hosts, true)
	c.expectAvailable()
	return c
}

func restoreMember(contents []byte) (restored *member, ignoredSize int) {
	restored = &member{machine: &machine{random: rand.New(rand.NewPCG(1, 1))}}
	return restored, restored.restore(1, readBytes(contents), origin{})
}

func (m *member) encodeSnapshot() []byte {
	write := m.createSnapshot()
	return slices.Concat(write.data, slices.Concat(write.marks...))
}

func TestListEncodingIsStable(t *testing.T) {
	voter := peer{Key: identity.PublicKey{31: 7}, Address: netip.MustParseAddrPort("192.0.2.1:4747"), AlwaysOn: true}
	original := newList(listContents{Epoch: 1, Generation: 2, IsComplete: true}).addSeats([]peer{voter}, 9)
	const expected = "a40101030204f50581865820" + "0000000000000000000000000000000000000000000000000000000000000007" + "46c00002018b12f5090000"
	if actual := hex.EncodeToString(original.encode()); actual != expected {
		t.Errorf("encoding %s, expected %s", actual, expected)
	}
}

func TestCompactionCopiesSetsOfManyPages(t *testing.T) {
	c := startFiveVoters(t)
	positions := slices.Concat(addRandomMarks(&c.hosts[0].getShard().marks, c.random, 5*pageMarkCount), addRandomMarks(&c.hosts[1].getShard().marks, c.random, 100))
	source := c.hosts[0].getShard()
	c.runCompaction(c.hosts[0])
	for index, h := range c.hosts[2:] {
		restored, _ := restoreMember(h.disk)
		marks := &restored.shards[0].marks
		if marks.digest != source.marks.digest || slices.ContainsFunc(positions, func(p position) bool { return !marks.contains(p) }) {
			t.Errorf("the journal of voter %d lacks some of %d marks", index+2, len(positions))
		}
	}
}

func TestNodeWithoutASeatChangesNeitherListNorMarks(t *testing.T) {
	state := startFiveVoters(t).hosts[0].getShard()
	original, originalDigest := state.list, state.marks.digest
	changed := original.removeClosedSeats()
	state.handleRequest(caller{isReachable: true}, wire.ShardRequest{ListDigest: changed.digest, List: changed.encode()}, func(*wire.ShardAnswer) {})
	for _, request := range []wire.ShardRequest{{Buckets: []wire.MarkBucket{position(1 << 40).getMark()}}, {BucketDigests: []uint64{1}}} {
		request.ListDigest = original.digest
		state.handleRequest(caller{isReachable: true}, request, func(answer *wire.ShardAnswer) {
			if answer != nil {
				t.Errorf("a node without a seat got an answer to %+v", request)
			}
		})
	}
	if state.list != original || state.marks.digest != originalDigest {
		t.Error("a caller without a seat changed the list or the marks")
	}
}

func TestFullBucketRefusesOnlyNewMarks(t *testing.T) {
	var set markSet
	set.add(wire.MarkBucket{Suffixes: wire.MarkSuffixes{2, 4}}, 2)
	_, acceptsKnown := set.add(wire.MarkBucket{Suffixes: wire.MarkSuffixes{4}}, 2)
	_, acceptsNew := set.add(wire.MarkBucket{Suffixes: wire.MarkSuffixes{3}}, 2)
	if !acceptsKnown || acceptsNew || set.contains(3<<20) {
		t.Errorf("a full bucket accepts a known mark: %t, a new one: %t", acceptsKnown, acceptsNew)
	}
}

func TestEveryDamagedByteOfTheJournalIsDetected(t *testing.T) {
	intact := startFiveVoters(t).hosts[0].disk
	if restored, ignoredSize := restoreMember(intact); ignoredSize != 0 || !restored.origin.IsFounder || !restored.shards[0].marks.contains(0) {
		t.Fatalf("%d bytes of an intact journal were ignored, or its state is incomplete", ignoredSize)
	}
	for offset := range intact {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 0x10
		if _, ignoredSize := restoreMember(damaged); ignoredSize < len(intact)-offset {
			t.Fatalf("after damage at offset %d of %d, only %d bytes were ignored", offset, len(intact), ignoredSize)
		}
	}
}

func FuzzRequests(f *testing.F) {
	c := startFiveVoters(f)
	contents, current, key := c.hosts[0].disk, c.hosts[0].getShard().list, c.hosts[0].Key
	c.stopAll()
	f.Add(encode([]wire.ShardRequest{{List: current.removeClosedSeats().encode()}, {ListDigest: current.digest, Saved: []wire.SavedKey{{Key: makeKey(9)}}}}))
	f.Add(encode([]wire.ShardRequest{{ListDigest: current.digest, Buckets: []wire.MarkBucket{position(1 << 40).getMark()}, BucketDigests: []uint64{1, 2}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		requests, _ := decodeRequests(body)
		voter, _ := restoreMember(contents)
		voter.key = key
		voter.environment = &process{simulator: &c.simulator}
		for _, request := range requests {
			voter.shards[0].handleRequest(caller{key: key}, request, func(*wire.ShardAnswer) {})
		}
		snapshot := voter.encodeSnapshot()
		if restored, _ := restoreMember(snapshot); !bytes.Equal(restored.encodeSnapshot(), snapshot) {
			t.Fatal("the state after the requests does not survive a restart")
		}
	})
}
