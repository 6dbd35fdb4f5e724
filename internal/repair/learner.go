package repair

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
)

const (
	// maxLearningRequests holds the traffic for unindexed chunks near 400 B/s. That is still four
	// times the rate at which an always-on node of the archive gains chunks at peak.
	maxLearningRequests = 64
	// informantCount is how many record keepers are asked before a chunk counts as unrecorded.
	informantCount = 3
)

// runLearner adds new chunks to the co-holder index. A chunk waits one round, so that its writer
// has announced the receipts. One whose records are not found gets an empty entry, and so a survey.
func (s *Service) runLearner(ctx context.Context) {
	var waiting []chunk.Key
	for s.sleepWithJitter(ctx, s.config.GetScanInterval()) {
		for _, key := range waiting {
			if s.Endpoint.Throttle.Wait(ctx, 0) && s.isConnected() {
				s.addCoholders(key, s.askRecordKeepers(ctx, key))
			}
		}
		waiting = waiting[:0]
		for key := range s.Store.IterateKeys(chunk.Key{}) {
			if _, isIndexed := s.coholders.appendCoholders(nil, key); isIndexed {
				continue
			}
			if recorded := s.Table.Find(key).Holders; len(recorded) > 1 {
				s.addCoholders(key, recorded)
			} else if len(waiting) < maxLearningRequests {
				waiting = append(waiting, key)
			}
		}
	}
}

// addCoholders merges holders into the index entry of key.
func (s *Service) addCoholders(key chunk.Key, holders []identity.PublicKey) {
	merged, _ := s.coholders.appendCoholders(nil, key)
	for _, holder := range holders {
		if holder != s.Endpoint.Self.KeyPair.Public() && !slices.Contains(merged, holder) {
			merged = append(merged, holder)
		}
	}
	slices.SortStableFunc(merged, s.compareAbsences)
	s.coholders.setCoholders(key, merged)
}

// askRecordKeepers returns the holders that the nearest neighbors of key list. A holder's chunks lie
// near its ID, so even a narrow routing table knows such neighbors.
func (s *Service) askRecordKeepers(ctx context.Context, key chunk.Key) (holders []identity.PublicKey) {
	for _, keeper := range s.Endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: informantCount}) {
		replicas, _ := s.listReplicas(ctx, keeper, key)
		for _, contact := range replicas {
			if !slices.Contains(holders, contact.Key) {
				holders = append(holders, contact.Key)
			}
		}
		if len(holders) >= placement.ReplicaCount {
			break
		}
	}
	return holders
}
