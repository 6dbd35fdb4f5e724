package download

import (
	"bytes"
	"sync"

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
	// unverified are the received blocks that wait for the hashes.
	unverified []unverifiedBlock

	// mutex lets reserveBlock run outside the downloader's lock. It guards the fields below, and the writes of received and hashes.
	mutex sync.Mutex
	// reserved are the blocks that have a blockWrite. data must not be reused before stores is done.
	reserved blockSet
	stores   sync.WaitGroup
	isSealed bool
}

type unverifiedBlock struct {
	blockWrite
	sender *source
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

// blockWrite is the exclusive right to fill one missing block.
type blockWrite struct {
	assembly *assembly
	index    int
	// hashes are those of the assembly at the reservation.
	hashes []byte
	hash   [chunk.HashSize]byte
}

// reserveBlock fails if the block is not missing, or is being written. Each success needs one store and one commitBlock.
func (a *assembly) reserveBlock(index int) (_ blockWrite, isReserved bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isSealed || !a.getMissing().subtract(a.reserved).has(index) {
		return blockWrite{}, false
	}
	a.reserved.add(index)
	a.stores.Add(1)
	return blockWrite{assembly: a, index: index, hashes: a.hashes}, true
}

// seal returns once no blockWrite touches data, and none ever will. That takes the time of one block's hash at most.
func (a *assembly) seal() {
	a.mutex.Lock()
	a.isSealed = true
	a.mutex.Unlock()
	a.stores.Wait()
}

// store hashes block, and copies it unless it is known to be wrong. That is most of a download's CPU time,
// so it may run concurrently with the engine's events.
func (w *blockWrite) store(block []byte) {
	a := w.assembly
	defer a.stores.Done()
	destination := a.getBlock(w.index)
	switch {
	case len(block) != len(destination):
		return
	case a.size <= chunk.BlockSize:
		w.hash = chunk.Sum(block)
	default:
		w.hash = chunk.HashBlock(w.index, block)
	}
	if w.mayMatch(w.hashes) {
		copy(destination, block)
	}
}

// mayMatch reports whether the stored block is right according to hashes, or needs hashes that are nil.
func (w *blockWrite) mayMatch(hashes []byte) bool {
	if a := w.assembly; a.size <= chunk.BlockSize {
		return w.hash == a.key
	}
	return hashes == nil || w.hash == [chunk.HashSize]byte(hashes[w.index*chunk.HashSize:])
}

// commitBlock ends the reservation of a stored block. It returns false if the block is known to be wrong.
func (a *assembly) commitBlock(w blockWrite, sender *source) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reserved = a.reserved.subtract(newBlockRange(w.index, 1))
	switch {
	case !w.mayMatch(a.hashes):
		return false
	case a.needsHashes():
		a.unverified = append(a.unverified, unverifiedBlock{w, sender})
	default:
		a.verified.add(w.index)
	}
	a.received.add(w.index)
	return true
}

// addBlock reserves, stores and commits a block.
func (a *assembly) addBlock(index int, block []byte, sender *source) {
	if w, isReserved := a.reserveBlock(index); isReserved {
		w.store(block)
		a.commitBlock(w, sender)
	}
}

// addHashes stores the block hashes, and verifies the blocks that were waiting for them. It
// returns the sources that sent something wrong.
func (a *assembly) addHashes(hashes []byte, sender *source) (faulty []*source) {
	if len(hashes) != chunk.GetHashesSize(a.size) || !chunk.VerifyHashes(a.key, hashes) {
		return []*source{sender}
	}
	return a.addVerifiedHashes(bytes.Clone(hashes))
}

// addVerifiedHashes is addHashes for a list of the right length that has passed chunk.VerifyHashes. It keeps the list.
func (a *assembly) addVerifiedHashes(hashes []byte) (faulty []*source) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hashes = hashes
	for _, block := range a.unverified {
		if block.mayMatch(a.hashes) {
			a.verified.add(block.index)
		} else {
			faulty = append(faulty, block.sender)
		}
	}
	for index := 0; a.isResumed && index < maxBlocks; index++ {
		if a.getMissing().subtract(a.reserved).has(index) && chunk.VerifyBlock(a.key, a.hashes, index, a.getBlock(index)) {
			a.reused.add(index)
		}
	}
	a.verified = a.verified.union(a.reused)
	a.received = a.verified
	a.unverified = nil
	return faulty
}
