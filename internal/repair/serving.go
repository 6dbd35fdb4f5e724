package repair

import (
	"math/big"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

// requireBlocksExcept returns the condition that a signer serves all of a chunk of size bytes, apart from exemptBlocks.
func requireBlocksExcept(exemptBlocks *big.Int, size int) *wire.ServingCondition {
	blocks := new(big.Int)
	for index := range chunk.CountBlocks(size) {
		blocks.SetBit(blocks, index, 1-exemptBlocks.Bit(index))
	}
	return &wire.ServingCondition{AllOf: blocks.Bytes()}
}

// ignoreTakedowns gives each holder the denylisted blocks by which it answers a wire.ServingCondition.
func (v *survey) ignoreTakedowns() {
	for index, holder := range v.holders {
		if len(holder.unpromisedBlocks) > 0 {
			v.holders[index].denylistedBlocks = holder.unpromisedBlocks
		}
	}
}

// markHandoffSigners makes those holders Verified that sign the handoff of a replica which withholds exemptBlocks.
// Each verifies its replica before it signs.
func (v *survey) markHandoffSigners(exemptBlocks *big.Int, size int) {
	v.ignoreTakedowns()
	v.discountDenylistedReplicas()
	condition := requireBlocksExcept(exemptBlocks, size)
	for index, holder := range v.holders {
		if holder.isWithheld && exemptBlocks.Sign() != 0 && condition.IsSatisfied(new(big.Int).SetBytes(holder.denylistedBlocks)) {
			v.holders[index].status = Verified
		}
	}
}

// hasStoredReplicas reports whether the chunk has goal.Count replicas if those that denylists withhold count too.
func (v *survey) hasStoredReplicas(goal placement.Goal) bool {
	goal.Spreads = false // Other subnets may have no room.
	return v.includeWithheldReplicas().countCopies(goal) == 0
}

// includeWithheldReplicas returns a copy of v in which the replicas that denylists withhold are Verified.
func (v *survey) includeWithheldReplicas() *survey {
	stored := &survey{key: v.key, holders: slices.Clone(v.holders), closest: v.closest}
	for index, holder := range stored.holders {
		if holder.isWithheld {
			stored.holders[index].status = Verified
		}
	}
	return stored
}

// buildServingCondition admits a further replica only if it serves a block that fewer than goal.Count holders
// serve, or the whole chunk. Otherwise each repair would add replicas on nodes that share one denylist.
func (v *survey) buildServingCondition(goal placement.Goal, size int) *wire.ServingCondition {
	servingCounts := make([]int, chunk.CountBlocks(size))
	for _, holder := range v.holders {
		if holder.status == Verified || holder.isWithheld && len(holder.denylistedBlocks) > 0 {
			denylisted := new(big.Int).SetBytes(holder.denylistedBlocks)
			for index := range servingCounts {
				servingCounts[index] += 1 - int(denylisted.Bit(index))
			}
		}
	}
	shortBlocks := new(big.Int)
	for index, count := range servingCounts {
		if count < goal.Count {
			shortBlocks.SetBit(shortBlocks, index, 1)
		}
	}
	if shortBlocks.Sign() == 0 {
		return requireBlocksExcept(new(big.Int), size)
	}
	return &wire.ServingCondition{AnyOf: shortBlocks.Bytes()}
}
