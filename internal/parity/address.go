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
)

// Query asks for the chunks that may be the parity lists of a manifest.
type Query struct {
	Manifest chunk.Key
	// Known has the results of earlier queries, which are left out.
	Known []Ref
	// IsExhaustive asks many nodes, also those that have spilled records, before it finds nothing.
	IsExhaustive bool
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
	nonce := findSmallestNonce(func(nonce uint32) bool {
		node := last
		node.Block[0] = nonce
		for _, left := range slices.Backward(leftSubtrees) {
			node = guts.ParentNode(left, guts.ChainingValue(node), &guts.IV, 0)
		}
		node.Flags |= guts.FlagRoot
		return bits.LeadingZeros32(bits.ReverseBytes32(guts.ChainingValue(node)[0])^prefix) >= prefixBits
	})
	binary.LittleEndian.PutUint32(data[len(data)-int(last.BlockLen):], nonce)
	return data
}

// findSmallestNonce searches on all cores. Batches start in ascending order, and each one that has
// started is completed, so the result does not depend on scheduling.
func findSmallestNonce(isMatch func(nonce uint32) bool) uint32 {
	const batchLength = 1024
	var nextNonce atomic.Uint32
	var isFound atomic.Bool
	var workers sync.WaitGroup
	matches := slices.Repeat([]uint32{math.MaxUint32}, runtime.GOMAXPROCS(0))
	for index := range matches {
		workers.Go(func() {
			for !isFound.Load() {
				end := nextNonce.Add(batchLength)
				for nonce := end - batchLength; nonce < end; nonce++ {
					if isMatch(nonce) {
						matches[index] = nonce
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
