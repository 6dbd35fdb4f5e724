package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"

	"github.com/lumen-archive/lumen/internal/disk"
)

// epochName holds the epoch and its CRC-32, both big-endian. The file is overwritten in place,
// which needs no free space: a node must be able to hand off chunks from a full disk.
const epochName = "store.epoch"

// Epoch orders this node's receipts and withdrawals. It grows at each Open and AdvanceEpoch.
func (s *Store) Epoch() uint64 { return s.epoch.Load() }

// AdvanceEpoch durably sets the epoch to max(Epoch()+1, minimum), and returns it.
func (s *Store) AdvanceEpoch(minimum uint64) (uint64, error) {
	s.epochLock <- struct{}{}
	defer func() { <-s.epochLock }()
	if minimum > math.MaxInt64 {
		return 0, fmt.Errorf("minimum epoch %d exceeds %d", minimum, int64(math.MaxInt64))
	}
	defer s.watchdog.beginOperation().end()
	if s.config.IsSuspended() {
		return 0, ErrSuspended
	}
	if err := s.checkDirectory(); err != nil {
		return 0, err
	}
	epoch := max(s.Epoch()+1, minimum)
	if err := ignoreReadOnly(s.writeEpoch(epoch)); err != nil {
		return 0, fmt.Errorf("advance epoch: %w", err)
	}
	s.epoch.Store(epoch)
	return epoch, nil
}

// loadEpoch moves past the stored epoch. The clock usually also moves it past the epochs that an
// empty or restored disk has forgotten; if not, the node's neighbors supply the minimum.
func (s *Store) loadEpoch() (previousEpoch uint64, err error) {
	data, err := disk.ReadFile(s.config.FS, s.getPath(epochName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !isUnreadable(err) {
		return 0, err
	}
	if len(data) >= 12 && crc32.ChecksumIEEE(data[:8]) == binary.BigEndian.Uint32(data[8:]) {
		previousEpoch = binary.BigEndian.Uint64(data)
	}
	s.epoch.Store(max(previousEpoch+1, uint64(max(s.config.Now().UnixMicro(), 0))))
	return previousEpoch, nil
}

func (s *Store) writeEpoch(epoch uint64) error {
	data := binary.BigEndian.AppendUint64(nil, epoch)
	return disk.OverwriteFile(s.config.FS, s.getPath(epochName), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}
