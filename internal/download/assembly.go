package download

import (
	"bytes"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// assembly collects and verifies the blocks of a chunk under one assumption about its size.
// Whatever the assumption, a block counts as verified only if it hashes up to the key.
type assembly struct {
	key  chunk.Key
	size int
	// data holds the required blocks, starting with firstBlock.
	data       []byte
	firstBlock int
	hashes     []byte

	required, received, verified blockSet
	// isResumed is set if data may already hold some blocks. reused are those that the hashes confirmed.
	isResumed bool
	reused    blockSet
	// senders names who sent each block that is waiting for the hashes.
	senders map[int]*source
}

// newAssembly prepares to collect the bytes [offset, end) of a chunk of size bytes.
func newAssembly(key chunk.Key, size, offset, end int, buffer []byte) *assembly {
	firstBlock, endBlock := offset/chunk.BlockSize, chunk.CountBlocks(end)
	length := min(endBlock*chunk.BlockSize, size) - firstBlock*chunk.BlockSize
	if cap(buffer) < length {
		buffer = make([]byte, length)
	}
	return &assembly{
		key: key, size: size, data: buffer[:length], firstBlock: firstBlock,
		required: newBlockRange(firstBlock, endBlock-firstBlock),
	}
}

func (a *assembly) needsHashes() bool { return a.hashes == nil && a.size > chunk.BlockSize }

func (a *assembly) getMissing() blockSet { return a.required.subtract(a.received) }

// getRequestable is getMissing, but empty until a resumed assembly knows which blocks it has.
func (a *assembly) getRequestable() blockSet {
	if a.isResumed && a.needsHashes() {
		return blockSet{}
	}
	return a.getMissing()
}

func (a *assembly) isComplete() bool { return a.verified == a.required }

func (a *assembly) getBlock(index int) []byte {
	start := (index - a.firstBlock) * chunk.BlockSize
	return a.data[start:min(start+chunk.BlockSize, len(a.data))]
}

// getRange returns the bytes [offset, end) of the chunk.
func (a *assembly) getRange(offset, end int) []byte {
	start := a.firstBlock * chunk.BlockSize
	return a.data[offset-start : end-start]
}

// addBlock stores a missing block. It returns false if the block is known to be wrong.
func (a *assembly) addBlock(index int, block []byte, sender *source) bool {
	if a.needsHashes() {
		if a.senders == nil {
			a.senders = make(map[int]*source)
		}
		a.senders[index] = sender
	} else if chunk.VerifyBlock(a.key, a.hashes, index, block) {
		a.verified.add(index)
	} else {
		return false
	}
	a.received.add(index)
	copy(a.getBlock(index), block)
	return true
}

// addHashes stores the block hashes, and verifies the blocks that were waiting for them. It
// returns the sources that sent something wrong.
func (a *assembly) addHashes(hashes []byte, sender *source) (faulty []*source) {
	if len(hashes) != chunk.GetHashesSize(a.size) || !chunk.VerifyHashes(a.key, hashes) {
		return []*source{sender}
	}
	a.hashes = bytes.Clone(hashes)
	for index, blockSender := range a.senders {
		if chunk.VerifyBlock(a.key, a.hashes, index, a.getBlock(index)) {
			a.verified.add(index)
		} else {
			faulty = append(faulty, blockSender)
		}
	}
	for index := 0; a.isResumed && index < maxBlocks; index++ {
		if a.getMissing().has(index) && chunk.VerifyBlock(a.key, a.hashes, index, a.getBlock(index)) {
			a.reused.add(index)
		}
	}
	a.verified = a.verified.union(a.reused)
	a.received = a.verified
	a.senders = nil
	return faulty
}
