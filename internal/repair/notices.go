package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/wire"
)

// doubt is a co-holder that a notice about the chunk at position has left out.
type doubt struct {
	holder   identity.PublicKey
	position uint64
}

// addCoholders merges holders into the entry of a stored chunk. If that is full, the longest absent give way.
func (w *watcher) addCoholders(position uint64, isLearned bool, holders ...identity.PublicKey) {
	w.index.updateEntry(position, isLearned, func(merged []identity.PublicKey) []identity.PublicKey {
		for _, holder := range holders {
			if holder != w.endpoint.Self.KeyPair.Public() && !slices.Contains(merged, holder) {
				w.presence.trackCoholder(holder)
				merged = append(merged, holder)
			}
		}
		if len(merged) > maxCoholders {
			slices.SortStableFunc(merged, w.presence.compareAbsences)
		}
		return merged
	})
}

// applyNotice takes a list of the holders of key from a writer, a repair or a handoff. Anyone can forge
// one, so a co-holder that it leaves out is asked, and not removed.
func (w *watcher) applyNotice(key chunk.Key, contacts wire.Contacts) {
	var holders []identity.PublicKey
	for _, contact := range contacts[:min(len(contacts), maxCoholders+1)] {
		holders = append(holders, contact.Key)
	}
	position := keyspace.GetPosition(key)
	previous, _ := w.index.appendCoholders(nil, key)
	w.addCoholders(position, true, holders...)
	for _, coholder := range previous {
		if !slices.Contains(holders, coholder) && !w.presence.isAbsent(coholder) {
			w.doubts.addItems(doubt{coholder, position})
		}
	}
}

func (w *watcher) resolveDoubts(ctx context.Context, doubts []doubt) {
	runLimited(ctx, w.endpoint.Throttle, doubts, func(doubted doubt) {
		if w.presence.isAbsent(doubted.holder) {
			return
		}
		// The usual cause is a handoff, which needs no alert. After an error, the next probe is the retry.
		if key, isLost, _ := w.comparer.queryChunk(ctx, doubted.holder, doubted.position); isLost {
			w.index.removeCoholder(doubted.position, doubted.holder)
			w.onShortage(key)
		}
	})
}

// notifyHolders tells each of a chunk's holders about the others, and tells others about them too. One that
// misses it is told by the new holders' comparisons, or learns it from its own survey.
func (w *watcher) notifyHolders(ctx context.Context, key chunk.Key, holders, others []identity.PublicKey) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	request := &wire.Repair{Query: &key}
	for _, holder := range holders[:min(len(holders), maxCoholders+1)] {
		// The receiver's timer of a holder starts at 0, so one that has ceased to count is left out.
		if tracked, absence := w.presence.findHolder(provider.GetHolderTag(holder)); tracked.State != placement.Absent || absence < w.config.AbsenceTimeout {
			request.Holders = append(request.Holders, newContact(holder))
		}
	}
	var group sync.WaitGroup
	receivers := slices.Concat(holders, others)
	for index, receiver := range receivers {
		isOther := receiver != w.endpoint.Self.KeyPair.Public() && slices.Index(receivers, receiver) == index
		if isOther && !w.presence.isAbsent(receiver) {
			group.Go(func() { w.tryRoutes(ctx, w.findRoute(receiver), false, request) })
		}
	}
	group.Wait()
}
