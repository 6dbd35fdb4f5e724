package chunk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lukechampine.com/blake3/guts"
	"pgregory.net/rapid"
)

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func getBlock(data []byte, index int) []byte {
	return data[index*BlockSize : min((index+1)*BlockSize, len(data))]
}

func TestEveryBlockVerifiesAgainstThePlainHash(t *testing.T) {
	sizes := []int{0, 1, 1023, 1024, 1025, MaxSize - 1, MaxSize}
	for _, blockCount := range []int{1, 2, 3, 4, 5, 16, 17, 129} {
		sizes = append(sizes, blockCount*BlockSize-1, blockCount*BlockSize, blockCount*BlockSize+1)
	}
	for _, size := range sizes {
		data := generateData(size)
		key, hashes := HashBlocks(data)
		if key != Sum(data) || len(hashes) != GetHashesSize(size) {
			t.Fatalf("size %d: key %s with %d hash bytes, expected %s with %d", size, key, len(hashes), Sum(data), GetHashesSize(size))
		}
		if VerifyHashes(key, hashes) != (size > BlockSize) {
			t.Fatalf("size %d: wrong VerifyHashes result", size)
		}
		for index := range CountBlocks(size) {
			if !VerifyBlock(key, hashes, index, getBlock(data, index)) {
				t.Fatalf("size %d: block %d does not verify", size, index)
			}
		}
	}
}

func TestAlteredBlocksAndHashesFail(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := generateData(rapid.IntRange(1, 9*BlockSize).Draw(t, "size"))
		key, hashes := HashBlocks(data)
		index := rapid.IntRange(0, CountBlocks(len(data))-1).Draw(t, "index")
		block := getBlock(data, index)
		offset := rapid.IntRange(0, len(block)-1).Draw(t, "offset")
		flipped := bytes.Clone(block)
		flipped[offset] ^= 1
		for name, isAccepted := range map[string]bool{
			"flipped":        VerifyBlock(key, hashes, index, flipped),
			"truncated":      VerifyBlock(key, hashes, index, block[:offset]),
			"extended":       VerifyBlock(key, hashes, index, append(bytes.Clone(block), 0)),
			"empty":          VerifyBlock(key, hashes, index, nil),
			"next index":     VerifyBlock(key, hashes, index+1, block),
			"previous index": VerifyBlock(key, hashes, index-1, block),
		} {
			if isAccepted {
				t.Fatalf("%s block verified", name)
			}
		}
		if hashes != nil {
			hashes[offset%len(hashes)] ^= 1
			if VerifyHashes(key, hashes) {
				t.Fatal("flipped hash list verified")
			}
		}
	})
}

func TestListsFromOtherTreeLevelsYieldNoWrongBlock(t *testing.T) {
	data := generateData(4 * BlockSize)
	key, hashes := HashBlocks(data)
	innerHash := hashNode(mergeHashes(hashes[2*HashSize:]))
	shortList := slices.Concat(hashes[:2*HashSize], innerHash[:])
	if !VerifyHashes(key, shortList) {
		t.Fatal("a list with an inner node is expected to have the same root")
	}
	if VerifyBlock(key, shortList, 2, getBlock(data, 2)) || VerifyBlock(key, shortList, 2, data[2*BlockSize:]) {
		t.Error("the last block of a shortened list verified")
	}

	data = generateData(2 * guts.ChunkSize)
	left := hashNode(guts.CompressSlice(data[:guts.ChunkSize], &guts.IV, 0, 0))
	right := hashNode(guts.CompressSlice(data[guts.ChunkSize:], &guts.IV, 1, 0))
	leafList := slices.Concat(left[:], right[:])
	if VerifyBlock(Sum(data), leafList, 0, data[:guts.ChunkSize]) || VerifyBlock(Sum(data), leafList, 1, data[guts.ChunkSize:]) {
		t.Error("a 1 KiB leaf verified as a block")
	}
}

func FuzzVerifyBlock(f *testing.F) {
	data := generateData(2*BlockSize + 5)
	key, hashes := HashBlocks(data)
	f.Add(hashes, 2, getBlock(data, 2))
	f.Add([]byte{}, 0, []byte{})
	f.Fuzz(func(t *testing.T, hashes []byte, index int, block []byte) {
		isTrusted := len(hashes) == 0 || VerifyHashes(key, hashes)
		if VerifyBlock(key, hashes, index, block) && isTrusted && !bytes.Equal(block, getBlock(data, index)) {
			t.Fatalf("wrong block %d verified", index)
		}
	})
}

func BenchmarkHashBlocks(b *testing.B) {
	data := generateData(MaxSize)
	b.SetBytes(MaxSize)
	for b.Loop() {
		HashBlocks(data)
	}
}

func BenchmarkVerifyHashes(b *testing.B) {
	key, hashes := HashBlocks(generateData(MaxSize))
	for b.Loop() {
		VerifyHashes(key, hashes)
	}
}

func BenchmarkVerifyBlock(b *testing.B) {
	data := generateData(MaxSize)
	key, hashes := HashBlocks(data)
	b.SetBytes(BlockSize)
	b.ReportAllocs()
	for b.Loop() {
		VerifyBlock(key, hashes, 7, getBlock(data, 7))
	}
}
