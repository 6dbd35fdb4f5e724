package audit

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/bbolt"
	"golang.org/x/sync/singleflight"

	"github.com/lumen-archive/lumen/internal/chunk"
)

var memoBucket = []byte("chunks")

// memoRecord is what a later entry needs of a chunk that has a live replica.
type memoRecord struct {
	_              struct{} `cbor:",toarray"`
	LiveReplicas   int
	Size           int
	IsConcentrated bool
}

// chunkMemo lets a pass check each chunk once, however many entries share it. It is a temporary file, so that the
// memory of a pass does not grow with the archive. A chunk without a live replica is not recorded: its check reads
// nothing, and the parity of another entry may restore it.
type chunkMemo struct {
	database *bbolt.DB
	checks   singleflight.Group
}

// openChunkMemo uses the default directory for temporary files if directory is empty.
func openChunkMemo(directory string) (*chunkMemo, error) {
	file, err := os.CreateTemp(directory, "lumen-checked-*.tmp")
	if err != nil {
		return nil, fmt.Errorf("create the record of checked chunks: %w", err)
	}
	_ = os.Remove(file.Name()) // That leaves nothing behind after a crash. Windows refuses it until close.
	database, err := bbolt.Open(file.Name(), 0, &bbolt.Options{
		NoSync: true, NoGrowSync: true, NoFreelistSync: true,
		OpenFile: func(string, int, os.FileMode) (*os.File, error) { return file, nil },
	})
	if err != nil {
		return nil, fmt.Errorf("create the record of checked chunks: %w", err)
	}
	return &chunkMemo{database: database}, nil
}

// runWithMemo calls run with a copy of c that checks each chunk once.
func (c Checker) runWithMemo(directory string, run func(*Checker) error) (err error) {
	if c.memo, err = openChunkMemo(directory); err != nil {
		return err
	}
	return cmp.Or(run(&c), c.memo.close())
}

func (m *chunkMemo) close() error {
	path := m.database.Path()
	err := m.database.Close()
	if removeErr := os.Remove(path); !errors.Is(removeErr, os.ErrNotExist) {
		err = errors.Join(err, removeErr)
	}
	return err
}

// checkOnce returns the result of an earlier or concurrent check of key, or else that of check. A nil memo has none.
func (m *chunkMemo) checkOnce(key chunk.Key, check func() (ChunkHealth, error)) (ChunkHealth, error) {
	if m == nil {
		return check()
	}
	isOwnCheck := false
	result, err, _ := m.checks.Do(string(key[:]), func() (any, error) {
		health, err := m.findHealth(key)
		if err != nil || health.LiveReplicas > 0 {
			return health, err
		}
		isOwnCheck = true
		health, err = check()
		if err == nil && health.LiveReplicas > 0 {
			err = m.recordHealth(health)
		}
		return health, err
	})
	health, _ := result.(ChunkHealth)
	// The other check may have been canceled with its own entry, or have lacked the parity of this one.
	if !isOwnCheck && (err != nil || health.LiveReplicas == 0) {
		return check()
	}
	health.IsRepaired = health.IsRepaired && isOwnCheck
	return health, err
}

func (m *chunkMemo) findHealth(key chunk.Key) (ChunkHealth, error) {
	var record memoRecord
	err := m.database.View(func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket(memoBucket); bucket != nil && bucket.Get(key[:]) != nil {
			return cbor.Unmarshal(bucket.Get(key[:]), &record)
		}
		return nil
	})
	return ChunkHealth{Key: key, LiveReplicas: record.LiveReplicas, size: record.Size, IsConcentrated: record.IsConcentrated}, err
}

func (m *chunkMemo) recordHealth(health ChunkHealth) error {
	encoded, err := cbor.Marshal(memoRecord{LiveReplicas: health.LiveReplicas, Size: health.size, IsConcentrated: health.IsConcentrated})
	if err != nil {
		return err
	}
	err = m.database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(memoBucket)
		if err != nil {
			return err
		}
		return bucket.Put(health.Key[:], encoded)
	})
	if err != nil {
		return fmt.Errorf("write the record of checked chunks: %w", err)
	}
	return nil
}
