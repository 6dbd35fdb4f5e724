package chunk

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// MaxBlockCount is the number of blocks in a chunk of MaxSize bytes.
const MaxBlockCount = MaxSize / BlockSize

// A block is one subtree of the chunk's BLAKE3 tree, and its hash is that subtree's chaining
// value. BlockSize is exactly the input of one 16-way SIMD compression.
const leavesPerBlock = BlockSize / guts.ChunkSize

// GetHashesSize returns the size of the block hash list of a chunk of size bytes.
func GetHashesSize(size int) int {
	if size <= BlockSize {
		return 0
	}
	return CountBlocks(size) * HashSize
}

// HashBlocks returns the key of data and its concatenated block hashes, in one pass. A chunk of
// one block has no block hashes, because its key verifies it.
func HashBlocks(data []byte) (Key, []byte) {
	if len(data) <= BlockSize {
		return hashRoot(compressBlock(0, data)), nil
	}
	hashes := make([]byte, 0, GetHashesSize(len(data)))
	for offset := 0; offset < len(data); offset += BlockSize {
		hash := hashNode(compressBlock(offset/BlockSize, data[offset:min(offset+BlockSize, len(data))]))
		hashes = append(hashes, hash[:]...)
	}
	return hashRoot(mergeHashes(hashes)), hashes
}

// VerifyHashes reports whether hashes is a list of 2 to MaxBlockCount subtree hashes of key.
//
// It does not prove the length of the list: a list that names an inner node in place of its
// blocks has the same root. No wrong block verifies against such a list, but right ones fail.
// So compare len(hashes) with GetHashesSize of a trusted size, or blame a failed block on its
// sender only once the last block has verified, which proves both the list and the chunk's size.
func VerifyHashes(key Key, hashes []byte) bool {
	count := len(hashes) / HashSize
	if len(hashes)%HashSize != 0 || count < 2 || count > MaxBlockCount {
		return false
	}
	return hashRoot(mergeHashes(hashes)) == key
}

// VerifyBlock reports whether block is the block at index in the chunk named key. hashes must
// have passed VerifyHashes, or be empty for a chunk of one block.
func VerifyBlock(key Key, hashes []byte, index int, block []byte) bool {
	if len(block) > BlockSize {
		return false
	}
	if len(hashes) == 0 {
		return index == 0 && hashRoot(compressBlock(0, block)) == key
	}
	count := len(hashes) / HashSize
	// Without the length check, a smaller subtree could pass for a block.
	if index < 0 || index >= count || len(block) == 0 || (index < count-1 && len(block) != BlockSize) {
		return false
	}
	return HashBlock(index, block) == [HashSize]byte(hashes[index*HashSize:])
}

// HashBlock returns the block hash of the block at index in a chunk of several blocks. Unlike VerifyBlock,
// it leaves the check of the block's length, which is at most BlockSize, to the caller.
func HashBlock(index int, block []byte) [HashSize]byte { return hashNode(compressBlock(index, block)) }

func compressBlock(index int, block []byte) guts.Node {
	// CompressSlice reads into spare capacity, which another goroutine may be writing.
	block = block[:len(block):len(block)]
	return guts.CompressSlice(block, &guts.IV, uint64(index)*leavesPerBlock, 0)
}

// mergeHashes returns the parent of two or more adjacent subtrees. As in BLAKE3, the left child
// takes the largest power of two that leaves the right child something.
func mergeHashes(hashes []byte) guts.Node {
	split := HashSize << (bits.Len(uint(len(hashes)/HashSize-1)) - 1)
	return guts.ParentNode(reduceHashes(hashes[:split]), reduceHashes(hashes[split:]), &guts.IV, 0)
}

func reduceHashes(hashes []byte) (words [8]uint32) {
	if len(hashes) > HashSize {
		return guts.ChainingValue(mergeHashes(hashes))
	}
	for i := range words {
		words[i] = binary.LittleEndian.Uint32(hashes[4*i:])
	}
	return words
}

func hashNode(node guts.Node) (hash [HashSize]byte) {
	for i, word := range guts.ChainingValue(node) {
		binary.LittleEndian.PutUint32(hash[4*i:], word)
	}
	return hash
}

func hashRoot(node guts.Node) Key {
	node.Flags |= guts.FlagRoot
	return hashNode(node)
}
