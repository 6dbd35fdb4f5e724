package store

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// GetReplicaCount returns the highest count that RaiseReplicaCount has set for a stored chunk, or 0. It does no I/O.
func (s *Store) GetReplicaCount(key chunk.Key) int {
	stored, _ := s.index.get(key)
	return int(stored.replicaCount)
}

// RaiseReplicaCount records that the network should keep at least count replicas of a stored chunk. The count lasts
// until Close even if its marker cannot be written. The marker is not synced, because every other holder has one.
func (s *Store) RaiseReplicaCount(key chunk.Key, count uint8) error {
	return s.changeReplica(key, func(stored replica) error {
		if count <= stored.replicaCount {
			return nil
		}
		err := s.files.SetReplicaCountMarker(chunkfile.ReplicaCountMarker{Entry: stored.Entry, Count: count}, true)
		if err == nil {
			s.removeReplicaCountMarker(stored)
		}
		stored.replicaCount = count
		s.index.set(stored)
		return err
	})
}

// removeReplicaCountMarker leaves a marker that it cannot delete to the next Open.
func (s *Store) removeReplicaCountMarker(stored replica) {
	if stored.replicaCount > 0 {
		_ = s.files.SetReplicaCountMarker(chunkfile.ReplicaCountMarker{Entry: stored.Entry, Count: stored.replicaCount}, false)
	}
}

// loadReplicaCounts applies the markers to the index, and deletes those that have no chunk.
func (s *Store) loadReplicaCounts(markers []chunkfile.ReplicaCountMarker) {
	for _, marker := range markers {
		stored, isStored := s.index.get(marker.Key)
		if !isStored {
			_ = s.files.SetReplicaCountMarker(marker, false) // The next Open tries again.
			continue
		}
		stored.replicaCount = max(stored.replicaCount, marker.Count)
		s.index.set(stored)
	}
}
