package repair

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func isAlwaysStored(uint64) bool { return true }

func encodePayload(index *coholderIndex) []byte {
	var payload bytes.Buffer
	_ = index.writeIndex(&payload) // A buffer takes every write.
	return payload.Bytes()
}

func decodePayload(format byte, payload []byte, isStored func(uint64) bool) (*coholderIndex, error) {
	return decodeCoholders(format, bufio.NewReader(bytes.NewReader(payload)), isStored)
}

func makeKeyAt(position uint64) (key chunk.Key) {
	binary.BigEndian.PutUint64(key[:], position)
	return key
}

func sortKeys(keys []identity.PublicKey) []identity.PublicKey {
	return slices.SortedFunc(slices.Values(keys), func(a, b identity.PublicKey) int { return slices.Compare(a[:], b[:]) })
}

// assertIndexEquals compares every query of index with model, which has the co-holders of each learned position.
func assertIndexEquals(t *testing.T, index *coholderIndex, model map[uint64][]identity.PublicKey, nodes []identity.PublicKey) {
	t.Helper()
	for position, expected := range model {
		if actual, isLearned := index.appendCoholders(nil, makeKeyAt(position)); !isLearned || !slices.Equal(sortKeys(actual), sortKeys(expected)) {
			t.Fatalf("position %d has %d co-holders, isLearned %t; expected %d", position, len(actual), isLearned, len(expected))
		}
	}
	for _, node := range nodes {
		var shared []uint64
		var digest uint64
		for _, position := range slices.Sorted(maps.Keys(model)) {
			if slices.Contains(model[position], node) {
				shared = append(shared, position)
				digest += position
			}
		}
		sample, hasSample := index.findSample(node)
		if !slices.Equal(slices.Sorted(index.iterateShared(node)), shared) || index.findNode(node).digest != digest {
			t.Fatalf("node %v has the digest %d, expected %d of the positions %v", node, index.findNode(node).digest, digest, shared)
		}
		if hasSample != (len(shared) > 0) || hasSample && !slices.Contains(shared, sample) {
			t.Fatalf("node %v has the sample %d, %t; expected one of %v", node, sample, hasSample, shared)
		}
	}
	if index.countLearned() != len(model) {
		t.Fatalf("%d entries are learned, expected %d", index.countLearned(), len(model))
	}
}

func TestIndexMatchesAModel(t *testing.T) {
	for seed := range uint64(10) {
		random, nodes := rand.New(rand.NewPCG(seed, 0)), makeHolderKeys(20)
		index, model := newCoholderIndex(isAlwaysStored), make(map[uint64][]identity.PublicKey)
		for range 300 {
			position, node := 1+random.Uint64N(20), nodes[random.IntN(len(nodes))]
			isNode := func(other identity.PublicKey) bool { return other == node }
			switch operation := random.IntN(10); {
			case operation < 5:
				random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
				count := random.IntN(maxCoholders + 3)
				index.setCoholders(makeKeyAt(position), nodes[:count])
				model[position] = slices.Clone(nodes[:min(count, maxCoholders)])
			case operation < 7 && model[position] != nil:
				index.removeCoholder(position, node)
				model[position] = slices.DeleteFunc(model[position], isNode)
			case operation == 7:
				index.removeChunk(makeKeyAt(position))
				delete(model, position)
			case operation == 8:
				index.compactIndex(isNode)
				for position, coholders := range model {
					model[position] = slices.DeleteFunc(coholders, isNode)
				}
			default:
				var err error
				if index, err = decodePayload(coholdersFormat, encodePayload(index), isAlwaysStored); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			assertIndexEquals(t, index, model, nodes)
		}
	}
}

// With few nodes, leaves split by their length, and with many by the nodes that they name.
func TestIndexOfManyLeavesMatchesAModel(t *testing.T) {
	for _, nodeCount := range []int{20, 2 * maxLeafNodes} {
		random, nodes := rand.New(rand.NewPCG(1, 0)), makeHolderKeys(nodeCount)
		index, model := newCoholderIndex(isAlwaysStored), make(map[uint64][]identity.PublicKey)
		for _, setPercent := range []int{90, 50, 0, 0, 90} {
			for range 6 * maxLeafLength {
				position := random.Uint64N(4*maxLeafLength) << 52
				if random.IntN(100) < setPercent {
					first := random.IntN(nodeCount - maxCoholders)
					model[position] = nodes[first : first+random.IntN(maxCoholders+1)]
					index.setCoholders(makeKeyAt(position), model[position])
				} else {
					index.removeChunk(makeKeyAt(position))
					delete(model, position)
				}
			}
			restored, err := decodePayload(coholdersFormat, encodePayload(index), isAlwaysStored)
			if err != nil {
				t.Fatal(err)
			}
			assertIndexEquals(t, index, model, nodes[:20])
			assertIndexEquals(t, restored, model, nodes[:20])
		}
	}
}

func TestIndexHasNoEntryOfAChunkThatIsNotStored(t *testing.T) {
	index, nodes := newCoholderIndex(func(position uint64) bool { return position < 3 }), makeHolderKeys(2)
	index.setCoholders(makeKeyAt(1), nodes[:1])
	index.setCoholders(makeKeyAt(2), nodes)
	index.setCoholders(makeKeyAt(3), nodes)
	restored, err := decodePayload(coholdersFormat, encodePayload(index), func(position uint64) bool { return position != 2 })
	if err != nil {
		t.Fatal(err)
	}
	assertIndexEquals(t, restored, map[uint64][]identity.PublicKey{1: nodes[:1]}, nodes)
	index.isStored = restored.isStored
	index.compactIndex(func(identity.PublicKey) bool { return false })
	assertIndexEquals(t, index, map[uint64][]identity.PublicKey{1: nodes[:1]}, nodes)
	if !slices.Equal(restored.listAll(), nodes) {
		t.Errorf("the nodes to probe are %v, expected also that of the lost chunk", restored.listAll())
	}
}

func TestFullIndexLeavesOutNewNodesUntilCompaction(t *testing.T) {
	index, nodes := newCoholderIndex(isAlwaysStored), makeHolderKeys(maxCoholderNodes+1)
	for _, node := range nodes {
		index.setCoholders(makeKeyAt(1), []identity.PublicKey{node})
	}
	assertIndexEquals(t, index, map[uint64][]identity.PublicKey{1: nil}, nil)
	index.compactIndex(func(identity.PublicKey) bool { return false })
	index.setCoholders(makeKeyAt(1), nodes[maxCoholderNodes:])
	assertIndexEquals(t, index, map[uint64][]identity.PublicKey{1: nodes[maxCoholderNodes:]}, nodes[maxCoholderNodes:])
}

// format1Payload has two nodes, and the entries of positions 258 and 2.
var format1Payload, _ = hex.DecodeString("0002" + "00000001" + strings.Repeat("00", 28) + "00000002" + strings.Repeat("00", 28) +
	"0000000000000102" + strings.Repeat("0000", 6) + "00010002" + "0000000000000002" + strings.Repeat("0000", 7) + "0002")

func TestIndexOfFormat1IsRead(t *testing.T) {
	index, err := decodePayload(1, format1Payload, isAlwaysStored)
	if err != nil {
		t.Fatal(err)
	}
	nodes := makeHolderKeys(2)
	assertIndexEquals(t, index, map[uint64][]identity.PublicKey{258: nodes, 2: nodes[1:]}, nodes)
}

func FuzzDecodeCoholders(f *testing.F) {
	seed := newCoholderIndex(isAlwaysStored)
	seed.setCoholders(chunk.Key{1}, makeHolderKeys(3))
	f.Add(false, encodePayload(seed))
	f.Add(true, format1Payload)
	f.Fuzz(func(t *testing.T, isFormat1 bool, encoded []byte) {
		format := byte(coholdersFormat)
		if isFormat1 {
			format = 1
		}
		index, err := decodePayload(format, encoded, isAlwaysStored)
		if err != nil {
			return
		}
		again, err := decodePayload(coholdersFormat, encodePayload(index), isAlwaysStored)
		if err != nil || again.countLearned() != index.countLearned() {
			t.Fatalf("the index changed in a round trip, with error %v", err)
		}
		for _, node := range index.listAll() {
			if !slices.Equal(slices.Collect(again.iterateShared(node)), slices.Collect(index.iterateShared(node))) {
				t.Errorf("the chunks of node %v changed in a round trip", node)
			}
		}
	})
}
