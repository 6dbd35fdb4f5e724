package provider

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lumen-archive/lumen/internal/disk"
)

// maxBatchSize bounds the dirty pages of one commit.
const maxBatchSize = 256

// transaction is one group commit. contents is a private copy until the commit succeeds.
type transaction struct {
	*bbolt.Tx
	contents
	isModified     bool
	addedFlags     SpillFlags
	generation     uint64
	maxRecordCount int
	departed       map[HolderTag]bool
}

type operation struct {
	// apply may run more than once. If it returns an error, the whole commit fails.
	apply func(*transaction) error
	// needsSpace is false for changes that reuse free pages, which a full disk must not block.
	needsSpace bool
	done       chan error
}

// submit returns after op is durable.
func (t *Table) submit(op operation) error {
	op.done = make(chan error, 1)
	select {
	case t.operations <- &op:
		return <-op.done
	case <-t.stop:
		return ErrUnavailable
	}
}

// runWriter commits together all operations that arrived during the previous commit.
func (t *Table) runWriter() {
	defer close(t.stopped)
	for {
		select {
		case <-t.stop:
			return
		case report := <-t.corrupt:
			if report.db == t.getContents().db {
				t.replaceCorrupt(report.cause)
			}
		case first := <-t.operations:
			t.commitBatch(first)
		}
	}
}

func (t *Table) commitBatch(first *operation) {
	err := t.probeDisk()
	batch := []*operation{first}
	for isWaiting := true; isWaiting && len(batch) < maxBatchSize; {
		select {
		case op := <-t.operations:
			batch = append(batch, op)
		default:
			isWaiting = false
		}
	}
	if err == nil {
		err = t.commit(batch)
	}
	if disk.IsFull(err) || errors.Is(err, bolterrors.ErrMaxSizeReached) {
		batch = slices.DeleteFunc(batch, func(op *operation) bool {
			if op.needsSpace {
				op.done <- fmt.Errorf("%w: %w", ErrFull, err)
			}
			return op.needsSpace
		})
		err = t.commit(batch)
	}
	if errors.Is(err, errCorrupt) {
		t.replaceCorrupt(err)
	}
	for _, op := range batch {
		op.done <- err
	}
}

// probeDisk syncs one byte through Config.FS, which bbolt bypasses.
func (t *Table) probeDisk() error {
	if t.config.FS == disk.OS {
		return nil
	}
	file, err := t.config.FS.OpenFile(t.config.Path+".probe", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write([]byte{0}); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (t *Table) commit(batch []*operation) error {
	if t.current.Load() == nil {
		if err := t.openOrReplace(); err != nil {
			return err
		}
	}
	return catchCorruption(func() error {
		current := t.getContents()
		t.limitFileSize(current.db, batch)
		boltTx, err := current.db.Begin(true)
		if err != nil {
			return err
		}
		defer func() { _ = boltTx.Rollback() }() // It fails only after a commit.
		tx := &transaction{
			Tx: boltTx, contents: current, generation: t.generation.Load(), maxRecordCount: t.config.Limit, departed: *t.departed.Load(),
		}
		for _, op := range batch {
			if err := op.apply(tx); err != nil {
				return err
			}
		}
		if err := tx.writeFlags(); err != nil || !tx.isModified {
			return err
		}
		tx.sequence = uint64(tx.ID())
		if err := tx.Commit(); err != nil {
			return err
		}
		committed := tx.contents
		t.current.Store(&committed)
		return nil
	})
}

// limitFileSize applies Config.MaxBytes to the commit of batch. New records leave an eighth of it
// free, because deletions and spill flags also copy pages.
func (t *Table) limitFileSize(db *bbolt.DB, batch []*operation) {
	if t.config.MaxBytes == 0 {
		return
	}
	db.MaxSize, db.AllocSize = t.config.MaxBytes, min(growthStep, t.config.MaxBytes/16)
	if slices.ContainsFunc(batch, func(op *operation) bool { return op.needsSpace }) {
		db.MaxSize -= db.MaxSize / 8
	}
}

func (tx *transaction) writeFlags() error {
	if len(tx.addedFlags) == 0 {
		return nil
	}
	tx.flags, tx.isModified = tx.flags.add(tx.addedFlags), true
	encoded, _ := tx.flags.MarshalBinary()
	return writeMeta(tx.Tx, flagsName, encoded)
}

func (t *Table) openOrReplace() error {
	opened, err := openDatabase(t.config.Path)
	if errors.Is(err, errCorrupt) {
		if err = t.discardDatabase(err); err == nil {
			opened, err = openDatabase(t.config.Path)
		}
	}
	if err != nil {
		return err
	}
	if err := disk.OS.SyncDirectory(filepath.Dir(t.config.Path)); err != nil {
		return errors.Join(err, opened.db.Close())
	}
	t.current.Store(opened)
	return nil
}

func (t *Table) discardDatabase(cause error) error {
	t.config.Logger.Warn("discarding the corrupt provider database; its records will be fetched again", "error", cause)
	t.generation.Add(1)
	// Windows can rename, but not delete, a file that bbolt left mapped when it panicked.
	discardedPath := t.config.Path + ".corrupt"
	err := os.Rename(t.config.Path, discardedPath)
	if err == nil && t.config.MaxBytes > 0 {
		_ = os.Remove(discardedPath)
	}
	return err
}

func (t *Table) replaceCorrupt(cause error) {
	if damaged := t.current.Swap(nil); damaged != nil {
		_ = catchCorruption(damaged.db.Close) // Its contents are being discarded.
	}
	err := t.discardDatabase(cause)
	if err == nil {
		err = t.openOrReplace()
	}
	if err != nil {
		t.config.Logger.Error("cannot replace the provider database", "error", err)
	}
}
