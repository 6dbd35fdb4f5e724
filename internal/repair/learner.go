package repair

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A round asks for at least minLearningRequests chunks, at about 500 B/s, and for enough to learn
	// the whole store in maxLearningTime.
	minLearningRequests = 128
	maxLearningTime     = 12 * time.Hour
	// informantCount is how many record keepers are asked before a lookup.
	informantCount = 3
)

// learner finds, in the provider records, the co-holders of chunks whose writer has sent no notice. One goroutine owns it.
type learner struct {
	*watcher
	table       *provider.Table
	findHolders func(context.Context, chunk.Key) ([]identity.PublicKey, error)
	// waiting chunks are asked for in the next round, by when their writer has announced the receipts.
	waiting []chunk.Key
	sweep   sweep
}

// learnChunks is one round. A chunk that has no records gets an entry all the same, and so a survey.
func (l *learner) learnChunks(ctx context.Context) {
	runLimited(ctx, l.endpoint.Throttle, l.waiting, func(key chunk.Key) {
		if _, isLearned := l.index.appendCoholders(nil, key); isLearned || !isConnected(l.endpoint) {
			return
		}
		if holders, err := l.findHolders(ctx, key); err == nil {
			l.addCoholders(keyspace.GetPosition(key), true, holders...)
		}
	})
	l.selectChunks()
}

// selectChunks learns what the node's own table knows about new chunks and the next ones of the sweep, and lets the others wait.
func (l *learner) selectChunks() {
	l.waiting = nil
	addedKeys, chunkCount := l.store.TakeAddedKeys(), l.store.GetUsage().ChunkCount
	if l.index.countLearned() == chunkCount {
		return
	}
	limit := max(chunkCount/int(maxLearningTime/l.config.GetScanInterval()), minLearningRequests)
	isWaiting := make(map[chunk.Key]bool)
	var coholders []identity.PublicKey
	var firstSkipped *chunk.Key
	selectChunk := func(key chunk.Key) {
		var isLearned bool
		if coholders, isLearned = l.index.appendCoholders(coholders[:0], key); isLearned || isWaiting[key] {
			return
		}
		switch recorded := l.table.Find(key).Holders; {
		case len(recorded) > 1:
			l.addCoholders(keyspace.GetPosition(key), true, recorded...)
		case len(l.waiting) < limit:
			isWaiting[key] = true
			l.waiting = append(l.waiting, key)
		case firstSkipped == nil:
			firstSkipped = new(key)
		}
	}
	for _, key := range addedKeys {
		selectChunk(key)
	}
	firstSkipped = nil
	l.sweep.visitKeys(newStoreIterator(l.store), max(l.config.SweepLength, limit), selectChunk)
	if firstSkipped != nil {
		l.sweep.next = keyspace.GetPosition(*firstSkipped)
	}
}

// findRecordedHolders first asks the nearest known neighbors of key. A lookup follows only if they list
// no other holder, as when the key is distant or its records have spilled.
func (l holderLocator) findRecordedHolders(ctx context.Context, key chunk.Key) (holders []identity.PublicKey, err error) {
	addHolders := func(replicas []wire.Contact) {
		for _, contact := range replicas {
			if !slices.Contains(holders, contact.Key) {
				holders = append(holders, contact.Key)
			}
		}
	}
	for _, keeper := range l.endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: informantCount}) {
		replicas, _ := l.listReplicas(ctx, keeper, key)
		addHolders(replicas)
		if len(holders) >= placement.ReplicaCount {
			break
		}
	}
	if len(holders) > 1 {
		return holders, nil
	}
	neighborhood, _ := l.findHolders(ctx, key) // After a failure, the survey looks again.
	addHolders(neighborhood.Replicas)
	return holders, ctx.Err()
}
