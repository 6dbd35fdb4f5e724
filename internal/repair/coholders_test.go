package repair

import (
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func isAlwaysStored(uint64) bool { return true }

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
			position, node := 1+random.Uint64N(20)*indexShardCount/4, nodes[random.IntN(len(nodes))]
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
				if index, err = decodeCoholders(coholdersFormat, index.appendIndex(nil), isAlwaysStored); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			assertIndexEquals(t, index, model, nodes)
		}
	}
}

func TestIndexHasNoEntryOfAChunkThatIsNotStored(t *testing.T) {
	index, nodes := newCoholderIndex(func(position uint64) bool { return position < 3 }), makeHolderKeys(2)
	index.setCoholders(makeKeyAt(1), nodes[:1])
	index.setCoholders(makeKeyAt(2), nodes)
	index.setCoholders(makeKeyAt(3), nodes)
	restored, err := decodeCoholders(coholdersFormat, index.appendIndex(nil), func(position uint64) bool { return position != 2 })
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
	index, err := decodeCoholders(1, format1Payload, isAlwaysStored)
	if err != nil {
		t.Fatal(err)
	}
	nodes := makeHolderKeys(2)
	assertIndexEquals(t, index, map[uint64][]identity.PublicKey{258: nodes, 2: nodes[1:]}, nodes)
}

func FuzzDecodeCoholders(f *testing.F) {
	seed := newCoholderIndex(isAlwaysStored)
	seed.setCoholders(chunk.Key{1}, makeHolderKeys(3))
	f.Add(false, seed.appendIndex(nil))
	f.Add(true, format1Payload)
	f.Fuzz(func(t *testing.T, isFormat1 bool, encoded []byte) {
		format := byte(coholdersFormat)
		if isFormat1 {
			format = 1
		}
		index, err := decodeCoholders(format, encoded, isAlwaysStored)
		if err != nil {
			return
		}
		again, err := decodeCoholders(coholdersFormat, index.appendIndex(nil), isAlwaysStored)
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

func TestMeasureLargeIndex(t *testing.T) {
	if flag.Lookup("measure").Value.String() != "true" {
		t.Skip("takes minutes; run with -measure")
	}
	const chunkCount, nodeCount = 5_000_000, 12_000
	measureHeap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	measureTime := func(name string, run func()) {
		startTime := time.Now()
		run()
		fmt.Printf("%s: %v\n", name, time.Since(startTime))
	}
	random, nodes, heapBytes := rand.New(rand.NewPCG(1, 0)), makeHolderKeys(nodeCount), measureHeap()
	index := newCoholderIndex(isAlwaysStored)
	measureTime("insert all", func() {
		for range chunkCount {
			first := random.IntN(nodeCount - 3)
			index.setCoholders(makeKeyAt(random.Uint64()), nodes[first:first+4])
		}
	})
	fmt.Printf("%d bytes of heap for each chunk\n", (measureHeap()-heapBytes)/chunkCount)
	measureTime("probe all nodes", func() {
		for _, node := range nodes {
			index.findSample(node)
			index.findNode(node)
		}
	})
	measureTime("list one node's chunks", func() { _ = slices.Collect(index.iterateShared(nodes[100])) })
	var encoded []byte
	measureTime("encode", func() { encoded = index.appendIndex(nil) })
	measureTime(fmt.Sprintf("decode %d bytes", len(encoded)), func() { _, _ = decodeCoholders(coholdersFormat, encoded, isAlwaysStored) })
}
