package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

func sortKeys(keys []chunk.Key) []chunk.Key {
	slices.SortFunc(keys, func(a, b chunk.Key) int { return compareKeys(&a, &b) })
	return keys
}

func drawReplica(random *rand.Rand, keyCount int) replica {
	number := random.IntN(keyCount)
	// Pairs of keys share their position.
	key := chunk.Key{byte(number >> 9), byte(number >> 1), 31: byte(1 + number%2)}
	return replica{
		Entry:     chunkfile.Entry{Key: key, Size: random.Int32N(chunk.MaxSize + 1), Part: chunkfile.Part(random.IntN(3)), Retired: random.IntN(2) == 0},
		condition: condition(random.IntN(4)), isRetired: random.IntN(2) == 0, replicaCount: uint8(random.IntN(maxReplicaCount + 1)),
	}
}

func TestIndexMatchesAMap(t *testing.T) {
	const keyCount = 3 * maxVisitCount
	random, x, model := rand.New(rand.NewPCG(1, 0)), newIndex(), map[chunk.Key]replica{}
	// The index grows to many blocks, shrinks to a few, and grows again.
	for _, setPercent := range []int{90, 50, 0, 0, 0, 90} {
		for range keyCount {
			if stored := drawReplica(random, keyCount); random.IntN(100) < setPercent {
				x.set(stored)
				model[stored.Key] = stored
			} else {
				x.remove(stored.Key)
				delete(model, stored.Key)
			}
		}
		assertIndexEquals(t, x, model)
		var batch []packedReplica
		for range 300 {
			batch = append(batch, packReplica(drawReplica(random, keyCount)))
		}
		x.addBatch(batch, func(stored replica, isAdded bool) {
			if _, isKnown := model[stored.Key]; isKnown == isAdded {
				t.Errorf("isAdded is %t for a key whose presence is %t", isAdded, isKnown)
			} else if isAdded {
				model[stored.Key] = stored
			}
		})
		assertIndexEquals(t, x, model)
	}
}

func assertIndexEquals(t *testing.T, x *index, model map[chunk.Key]replica) {
	t.Helper()
	var all, inPart []replica
	var retiredKeys, damagedKeys []chunk.Key
	part := chunkfile.Part(1)
	for rank, key := range sortKeys(slices.Collect(maps.Keys(model))) {
		stored, _ := x.get(key)
		if ranked, _ := x.findByRank(rank); stored != model[key] || ranked != key || x.countBefore(key) != rank {
			t.Fatalf("key %s has %+v and rank %d, expected %+v and %d", key, stored, x.countBefore(key), model[key], rank)
		}
		all = append(all, stored)
		if stored.Part == part {
			inPart = append(inPart, stored)
		}
		if stored.isRetired {
			retiredKeys = append(retiredKeys, key)
		}
		if stored.condition == damaged {
			damagedKeys = append(damagedKeys, key)
		}
	}
	if !slices.Equal(slices.Collect(x.iterate(all[0].Key, nil)), all[1:]) || x.count() != len(all) {
		t.Fatalf("the iteration differs from the %d replicas", len(all))
	}
	if !slices.Equal(slices.Collect(x.iterate(chunk.Key{}, &part)), inPart) || x.countInPart(part) != len(inPart) {
		t.Fatalf("the iteration of part %d differs from its %d replicas", part, len(inPart))
	}
	if !slices.Equal(sortKeys(x.listRetired()), retiredKeys) || !slices.Equal(sortKeys(x.listDamaged()), damagedKeys) {
		t.Fatal("the retired or the damaged keys differ")
	}
}

func TestBlocksOfTheIndexAreNearlyFull(t *testing.T) {
	random, list := rand.NewChaCha8([32]byte{}), newReplicaList()
	for range 50_000 {
		var stored replica
		_, _ = random.Read(stored.Key[:])
		list.set(stored)
	}
	if ratio := float64(list.length) / float64(len(list.blocks)*blockCapacity); ratio < 0.88 {
		t.Errorf("the blocks are %.2f full, expected at least 0.88", ratio)
	}
}
