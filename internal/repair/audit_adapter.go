package repair

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// auditState is what the audit keeps between its passes.
type auditState struct {
	auditDue chan struct{}

	mu sync.Mutex
	// removedKeys are chunks whose receipts the next audit has to withdraw.
	removedKeys []chunk.Key
}

// auditAdapter implements RecordKeeper with the audit of this package.
type auditAdapter struct{ *Service }

func (a auditAdapter) ReportStaleReceipt(key chunk.Key) {
	const maxReportedKeys = 8
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.removedKeys) < maxReportedKeys {
		a.removedKeys = append(a.removedKeys, key)
	}
	rpc.Signal(a.auditDue)
}

func (a auditAdapter) HandOver(ctx context.Context, isLeaving bool) error {
	if _, err := a.audit(ctx); err != nil {
		a.Logger.Warn("some receipts of drained chunks are not withdrawn yet", "error", err)
	}
	if !isLeaving {
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	return a.Catchup.Leave(ctx)
}

func (auditAdapter) Resume() {}

// ReportRemoved implements RecordKeeper.
func (s *Service) ReportRemoved(key chunk.Key) {
	s.addRemovedKey(key)
	rpc.Signal(s.auditDue)
}

func (s *Service) enqueue(message *wire.Repair) { s.enqueueRequest(message) }

func (s *Service) addRemovedKey(key chunk.Key) {
	// An audit covers whole ranges, so a sample of the keys leads it to all of them.
	const maxRemovedKeys = 1024
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.removedKeys) < maxRemovedKeys {
		s.removedKeys = append(s.removedKeys, key)
	} else {
		s.removedKeys[rand.N(maxRemovedKeys)] = key
	}
}

// task is a repair that the audit requests.
type task struct {
	key         chunk.Key
	targetCount int
}

func (q *queue) push(pushed task, reachableCount int) {
	q.pushTask(pushed.key, repairTask{level: uint8(reachableCount), targetCount: uint8(pushed.targetCount)})
}

// listRecordedHolders returns every holder that the provider table names.
func (s *Service) listRecordedHolders() (holders []identity.PublicKey) {
	samples := make(map[provider.HolderTag]chunk.Key)
	_ = s.Table.Scan(keyspace.Set{keyspace.All}, func(entry *provider.IndexEntry) bool {
		for _, tag := range entry.Holders {
			samples[tag] = entry.Key
		}
		return true
	})
	for tag, key := range samples {
		for _, signer := range s.Table.Find(key).Holders {
			if provider.GetHolderTag(signer) == tag {
				holders = append(holders, signer)
			}
		}
	}
	return holders
}
