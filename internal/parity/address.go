package parity

import (
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"lukechampine.com/blake3/guts"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// A manifest cannot name its parity list without changing its CID. Instead the list's trailer makes
// its key start like the manifest's, and its size end like it. A reader finds it among the provider
// records of that prefix, so the link is stored, signed for and repaired as any chunk is.
const (
	// prefixBits selects one neighborhood in a network of up to 5 million nodes, and one in 262,144
	// of its keys. Each further bit doubles the time of the search for a nonce.
	prefixBits = 18
	// sizeModulus is the number of values of a size tag.
	sizeModulus = 256
	// Every size leaves at least nonceSize bytes in the last BLAKE3 block.
	nonceSize      = 4
	maxTrailerSize = 1 + guts.BlockSize + sizeModulus
	// nonceGroupLength nonces are hashed together.
	nonceGroupLength = 16
)

// Query asks for the chunks that may be the parity lists of a manifest.
type Query struct {
	Manifest chunk.Key
	// Known has the results of earlier queries, which are left out.
	Known []Ref
	// IsExhaustive asks many nodes, also those that have spilled records, before it finds nothing.
	IsExhaustive bool
	// IsSpeculative says that no chunk needs parity yet. Only the nodes that have just served the manifest are
	// asked, and none if it is hot, so an empty result proves nothing.
	IsSpeculative bool
}

// Accepts reports whether ref is a candidate that the query does not know.
func (q Query) Accepts(ref Ref) bool {
	return IsCandidate(q.Manifest, ref) && !slices.Contains(q.Known, ref)
}

// GetKeyRange returns the keys that a list of the manifest can have.
func GetKeyRange(manifest chunk.Key) keyspace.Range {
	return keyspace.NewPrefix(keyspace.GetPosition(manifest), prefixBits)
}

// GetSizeTag returns the size of the manifest's lists, modulo 256.
func GetSizeTag(manifest chunk.Key) uint8 { return manifest[len(manifest)-1] | nonceSize }

// IsCandidate reports whether ref has the key and the size of a list of the manifest.
func IsCandidate(manifest chunk.Key, ref Ref) bool {
	hasSize := ref.Size > 0 && ref.Size <= MaxListSize && uint8(ref.Size) == GetSizeTag(manifest)
	return hasSize && ref.Key != manifest && GetKeyRange(ref.Key) == GetKeyRange(manifest)
}

// appendTrailer makes data a candidate for the manifest, with zeros and the smallest nonce that fits.
func appendTrailer(data []byte, manifest chunk.Key) []byte {
	paddingSize := guts.BlockSize + int(GetSizeTag(manifest)-uint8(len(data)+guts.BlockSize))
	data = append(data, make([]byte, paddingSize)...)
	last, leftSubtrees := hashAllButLastBlock(data)
	prefix := binary.BigEndian.Uint32(manifest[:])
	nonce := findSmallestNonce(func(first uint32) (index int) {
		outputs := hashNonces(last, leftSubtrees, first)
		return slices.IndexFunc(outputs[:], func(output [8]uint32) bool {
			return bits.LeadingZeros32(bits.ReverseBytes32(output[0])^prefix) >= prefixBits
		})
	})
	binary.LittleEndian.PutUint32(data[len(data)-int(last.BlockLen):], nonce)
	return data
}

// hashNonces returns the root hashes for the nonces from first on. It goes up the tree one level at a time, so that
// the processor overlaps the compressions, each of which is one long chain of dependent instructions.
func hashNonces(last guts.Node, leftSubtrees [][8]uint32, first uint32) (outputs [nonceGroupLength][8]uint32) {
	var blocks [nonceGroupLength][16]uint32
	var results [nonceGroupLength][16]uint32
	for index := range blocks {
		blocks[index] = last.Block
		blocks[index][0] = first + uint32(index)
	}
	for node, level := last, len(leftSubtrees); ; level-- {
		if level == 0 {
			node.Flags |= guts.FlagRoot
		}
		for index := range blocks {
			guts.Compress(&results[index], &node.CV, &blocks[index], node.Counter, node.BlockLen, node.Flags)
		}
		if level == 0 {
			break
		}
		node = guts.ParentNode(leftSubtrees[level-1], [8]uint32{}, &guts.IV, 0)
		for index := range blocks {
			blocks[index] = node.Block
			*(*[8]uint32)(blocks[index][8:]) = [8]uint32(results[index][:])
		}
	}
	for index := range outputs {
		outputs[index] = [8]uint32(results[index][:])
	}
	return outputs
}

// findSmallestNonce searches on all cores. Batches start in ascending order, and each one that has
// started is completed, so the result does not depend on scheduling.
func findSmallestNonce(findInGroup func(first uint32) (index int)) uint32 {
	const batchLength = 1024
	var nextNonce atomic.Uint32
	var isFound atomic.Bool
	var workers sync.WaitGroup
	matches := slices.Repeat([]uint32{math.MaxUint32}, runtime.GOMAXPROCS(0))
	for index := range matches {
		workers.Go(func() {
			for !isFound.Load() {
				end := nextNonce.Add(batchLength)
				for nonce := end - batchLength; nonce < end; nonce += nonceGroupLength {
					if offset := findInGroup(nonce); offset >= 0 {
						matches[index] = nonce + uint32(offset)
						isFound.Store(true)
						return
					}
				}
				runtime.Gosched() // Transfers in progress would otherwise wait for the preemption after 10 ms.
			}
		})
	}
	workers.Wait()
	return slices.Min(matches)
}

// hashAllButLastBlock returns the node of the last block in the BLAKE3 tree of data, and the left
// siblings on the path from the root to it. A nonce then costs one compression for each of them.
func hashAllButLastBlock(data []byte) (last guts.Node, leftSubtrees [][8]uint32) {
	offset := 0
	for len(data)-offset > guts.ChunkSize {
		size := getLeftSize(len(data) - offset)
		leftSubtrees = append(leftSubtrees, guts.ChainingValue(hashSubtree(data[offset:][:size], offset)))
		offset += size
	}
	return hashSubtree(data[offset:], offset), leftSubtrees
}

// getLeftSize returns the bytes of the left child of a subtree of size bytes.
func getLeftSize(size int) int { return 1 << (bits.Len(uint(size-1)) - 1) }

func hashSubtree(data []byte, offset int) guts.Node {
	if len(data) <= guts.ChunkSize {
		return guts.CompressSlice(slices.Clip(data), &guts.IV, uint64(offset/guts.ChunkSize), 0)
	}
	size := getLeftSize(len(data))
	left, right := hashSubtree(data[:size], offset), hashSubtree(data[size:], offset+size)
	return guts.ParentNode(guts.ChainingValue(left), guts.ChainingValue(right), &guts.IV, 0)
}
