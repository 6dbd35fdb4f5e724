package voter

import (
	"math"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// shardFlag is a permanent fact about a shard. It is stored as a pair of marks, so every merge, handoff
// and repair carries it along, in releases that do not know it too.
type shardFlag string

const (
	// flagLoss means that derived marks may have been lost.
	flagLoss shardFlag = "voter-loss/1"
	// flagNarrowWriter means that a client without wire.ShardRequest.HasWideWrites has had a denial. Only earlier releases set it.
	flagNarrowWriter shardFlag = "voter-narrow-writer/1"
)

func (f shardFlag) getKeys(shardIndex uint8) (keys [2]chunk.Key) {
	for index := range keys {
		keys[index] = deriveStatement(string(f), []byte{byte(index)})
		keys[index][0] = shardIndex<<4 | keys[index][0]&0x0f
	}
	return keys
}

// GetLossMarks returns two keys that FindDerivedMark finds if the shard of key may have lost derived marks.
func GetLossMarks(key chunk.Key) [2]chunk.Key {
	return flagLoss.getKeys(getPosition(key).getShardIndex())
}

func (r *replica) hasFlag(f shardFlag) bool {
	keys := f.getKeys(r.index)
	return r.marks.contains(getPosition(keys[0])) && r.marks.contains(getPosition(keys[1]))
}

func (r *replica) storeFlag(f shardFlag) {
	for _, key := range f.getKeys(r.index) {
		r.storeMarks(math.MaxInt, getPosition(key).getMark())
	}
}

// countKeyMarks returns the number of marks that are not those of a flag.
func (r *replica) countKeyMarks() int {
	count := r.marks.count
	for _, f := range []shardFlag{flagLoss, flagNarrowWriter} {
		if r.hasFlag(f) {
			count -= len(f.getKeys(r.index))
		}
	}
	return count
}
