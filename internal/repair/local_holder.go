package repair

import (
	"context"
	"math/big"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

// localHolder describes the replicas of this node, to its peers and to its own surveys.
type localHolder struct {
	store     *store.Store
	coholders *coholderIndex
	presence  *presenceTracker
	queue     *queue
	// These are the fields of Dependencies.
	getDenylistedBlocks, getUnpromisedBlocks func(key chunk.Key, size int) *big.Int
	// copying has the keys of the chunks that workers are sending.
	copying sync.Map
}

func (h *localHolder) describeHolding(key chunk.Key) *wire.Holding {
	size, isStored := h.store.GetSize(key)
	holding := &wire.Holding{HasReplica: isStored, Size: uint32(size), IsDamaged: h.store.IsDamaged(key), IsQueued: h.queue.hasUserTask(key)}
	_, holding.IsCopying = h.copying.Load(key)
	freeBytes := h.store.GetFreeBytes(wire.PriorityUrgent)
	holding.FreeBytes = uint64(freeBytes)
	holding.ReserveBytes = uint64(max(freeBytes-h.store.GetFreeBytes(wire.PriorityOptional), 0))
	coholders, _ := h.coholders.appendCoholders(nil, key)
	for _, coholder := range coholders {
		if !h.presence.isAbsent(coholder) {
			holding.Coholders = append(holding.Coholders, wire.Contact{Key: coholder})
		}
	}
	return holding
}

func (h *localHolder) examineOwnReplica(ctx context.Context, key chunk.Key, depth surveyDepth) HolderStatus {
	if h.store.Err() != nil {
		return Unreachable
	}
	var err error
	if depth == fullDepth {
		select {
		case <-ctx.Done():
			return Busy
		case err = <-h.store.Supervise(ctx, func(context.Context) error {
			_, _, readErr := h.store.Read(key)
			return readErr
		}):
		}
	}
	switch {
	case !hasReplica(h.store, key):
		return Missing
	case h.store.IsDamaged(key):
		return Damaged
	case err != nil:
		return Unreachable
	}
	return Verified
}
