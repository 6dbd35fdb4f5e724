package repair

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
)

// pruneInterval and recordRetention govern the records of keys outside the neighborhood. Those
// that were spilled here stay, because their holders announce them again.
const pruneInterval, recordRetention = 6 * time.Hour, 14 * 24 * time.Hour

// pruneRecords deletes records that the node kept from when the network was smaller. Those near
// the owned region stay: ordinary churn brings them back into it every few minutes.
func (s *Service) pruneRecords() error {
	const batchSize = 1024
	if !s.Catchup.IsCaughtUp() {
		return nil
	}
	for region := (keyspace.Set{keyspace.All}).Subtract(keyspace.Set{s.Catchup.GetNeighborhood()}); ; {
		var keys []chunk.Key
		err := s.Table.Scan(region, func(entry *provider.IndexEntry) bool {
			keys = append(keys, entry.Key)
			return len(keys) < batchSize
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := s.Table.Prune(keys, time.Now().Add(-recordRetention)); err != nil {
			return err
		}
		region = region.Subtract(keyspace.Set{{Last: keyspace.GetPosition(keys[len(keys)-1])}})
	}
}
