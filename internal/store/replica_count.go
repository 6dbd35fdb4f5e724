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
		raised := stored
		raised.replicaCount = min(count, maxReplicaCount)
		if raised.replicaCount <= stored.replicaCount {
			return nil
		}
		s.index.set(raised)
		err := s.setReplicaCountMarker(raised, true)
		if err == nil && stored.replicaCount > 0 {
			_ = s.setReplicaCountMarker(stored, false) // The highest marker counts.
		}
		return err
	})
}

func (s *Store) setReplicaCountMarker(stored replica, exists bool) error {
	return s.files.SetMarker(chunkfile.File{Entry: stored.Entry, Kind: chunkfile.ReplicaCountMarker, ReplicaCount: stored.replicaCount}, exists)
}
