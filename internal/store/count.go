package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

// countName holds a lower bound of the number of replicas, from which Open learns of files that disappeared while the
// store was closed. It is valid only with its epoch, because earlier releases delete replicas without updating it.
const countName = "store.count"

// savedCount is the content of countName. Its zero value means no bound.
type savedCount struct{ epoch, replicaCount uint64 }

func (c savedCount) encodeBytes() []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.replicaCount), c.epoch)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

type countState struct {
	// saved is written under epochLock.
	saved atomic.Pointer[savedCount]
	// deletionCount is the number of running calls of Delete.
	deletionCount atomic.Int64
}

// reportMissingReplicas needs the complete index. previousEpoch is the last epoch before this Open.
func (s *Store) reportMissingReplicas(previousEpoch uint64) {
	data, _ := disk.ReadFile(s.config.FS, s.getPath(countName)) // An unreadable file gives no bound.
	if len(data) < 8 {
		return
	}
	saved := savedCount{previousEpoch, binary.BigEndian.Uint64(data)}
	// writeCount does not truncate, so a damaged file can keep bytes after the record.
	if missingCount := int64(saved.replicaCount) - int64(s.index.count()); missingCount > 0 && bytes.HasPrefix(data, saved.encodeBytes()) {
		s.corruptCount.Add(missingCount)
		s.config.Logger.Error("files of replicas were deleted while the node was stopped", "missing_count", missingCount, "chunk_count", s.index.count())
	}
}

// getCountBound returns no bound during a deletion, so that a drain does not write once for each chunk.
func (s *Store) getCountBound() savedCount {
	if s.count.deletionCount.Load() > 0 || s.index.count() == 0 {
		return savedCount{}
	}
	return savedCount{s.Epoch(), uint64(s.index.count())}
}

// saveCount does no I/O unless the bound has changed. A failure affects only the next Open's report.
func (s *Store) saveCount() {
	if s.getCountBound() == *s.count.saved.Load() || s.Err() != nil {
		return
	}
	_ = s.change(chunk.Key{}, s.writeCount)
}

func (s *Store) writeCount() error {
	s.epochLock <- struct{}{}
	defer func() { <-s.epochLock }()
	bound := s.getCountBound()
	if bound == *s.count.saved.Load() {
		return nil
	}
	err := disk.OverwriteFile(s.config.FS, s.getPath(countName), bound.encodeBytes())
	if err == nil {
		s.count.saved.Store(&bound)
	}
	return err
}
