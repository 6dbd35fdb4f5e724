package download

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestConcurrentStoresVerifyWheneverTheHashesArrive(t *testing.T) {
	const blockCount, wrongIndex = 8, 3
	data := bytes.Repeat([]byte("0123456"), blockCount*chunk.BlockSize/7)
	key, hashes := chunk.HashBlocks(data)
	for _, hashesStep := range []string{"before the reservations", "during the stores", "after the commits"} {
		a, sender := newAssembly(key, len(data), 0, len(data), nil), new(source)
		var faulty []*source
		addHashesAt := func(step string) {
			if step == hashesStep {
				faulty = append(faulty, a.addHashes(hashes, nil)...)
			}
		}
		addHashesAt("before the reservations")
		blocks, writes := slices.Collect(slices.Chunk(bytes.Clone(data), chunk.BlockSize)), make([]blockWrite, blockCount)
		blocks[wrongIndex][5]++
		var stores sync.WaitGroup
		for index := range writes {
			writes[index], _ = a.reserveBlock(index)
			if _, isReserved := a.reserveBlock(index); isReserved {
				t.Fatalf("block %d was reserved twice", index)
			}
			stores.Go(func() { writes[index].store(blocks[index]) })
		}
		addHashesAt("during the stores")
		stores.Wait()
		for _, w := range writes {
			if !a.commitBlock(w, sender) {
				faulty = append(faulty, sender)
			}
		}
		addHashesAt("after the commits")
		if a.getMissing() != newBlockRange(wrongIndex, 1) || len(faulty) != 1 {
			t.Fatalf("hashes %s: missing %x with %d faulty senders, expected block %d and 1", hashesStep, a.getMissing(), len(faulty), wrongIndex)
		}
		a.addBlock(wrongIndex, data[wrongIndex*chunk.BlockSize:][:chunk.BlockSize], sender)
		if !a.isComplete() || !bytes.Equal(a.data, data) {
			t.Errorf("hashes %s: isComplete is %t, expected true and the chunk's bytes", hashesStep, a.isComplete())
		}
	}
}

func TestSealedAssemblyReservesNoBlock(t *testing.T) {
	a := newAssembly(chunk.Key{}, chunk.MaxSize, 0, chunk.MaxSize, nil)
	a.seal()
	if _, isReserved := a.reserveBlock(0); isReserved {
		t.Error("a block was reserved after its buffer had been returned to the caller")
	}
}
