package provider

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

// update is a change to the groups of some keys.
type update struct {
	keys []chunk.Key
	// change returns the new group of keys[index]. It runs on the I/O goroutine, and may modify the
	// records of its argument.
	change func(index int, group storedGroup) storedGroup
	done   chan error
}

func (t *Table) runIO() {
	defer close(t.stopped)
	if t.config.LoadAfter != nil {
		select {
		case <-t.config.LoadAfter:
		case <-time.After(maxLoadDelay):
		case <-t.stop:
			return
		}
	}
	t.recoverFiles()
	t.restoreGaps()
	close(t.loaded)
	var retryDue <-chan time.Time
	for {
		if retryDue == nil && t.next.index.err != nil {
			retryDue = time.After(retryInterval)
		}
		select {
		case <-t.stop:
			return
		case <-retryDue:
			retryDue = nil
			t.recoverFiles()
		case task := <-t.tasks:
			task()
		case first := <-t.updates:
			batch := t.collectBatch(first)
			err := t.commitBatch(batch)
			t.publishState()
			for _, u := range batch {
				u.done <- err
			}
			t.compactFiles()
		}
	}
}

func (t *Table) runTask(task func() error) error {
	done := make(chan error, 1)
	select {
	case t.tasks <- func() { done <- task() }:
		return <-done
	case <-t.stop:
		return ErrClosed
	}
}

// getBatchKeyCount bounds an update, so that one commit adds less than getShardBytes to the files.
func (t *Table) getBatchKeyCount() int { return t.getShardBytes() / MaxGroupSize / 2 }

// updateGroups returns after the changes are durable. After an error, some of them may be.
func (t *Table) updateGroups(keys []chunk.Key, change func(index int, group storedGroup) storedGroup) error {
	for first := 0; first < len(keys); first += t.getBatchKeyCount() {
		u := &update{
			keys:   keys[first:min(first+t.getBatchKeyCount(), len(keys))],
			change: func(index int, group storedGroup) storedGroup { return change(first+index, group) },
			done:   make(chan error, 1),
		}
		select {
		case t.updates <- u:
		case <-t.stop:
			return ErrClosed
		}
		if err := <-u.done; err != nil {
			return err
		}
	}
	return nil
}

// collectBatch adds the updates that arrived during the previous commit, so that they share a sync.
func (t *Table) collectBatch(first *update) []*update {
	batch := []*update{first}
	for keyCount := len(first.keys); keyCount < t.getBatchKeyCount(); {
		select {
		case u := <-t.updates:
			batch = append(batch, u)
			keyCount += len(u.keys)
		default:
			return batch
		}
	}
	return batch
}

// countInFirstShard returns the length of the prefix of keys that belongs to one shard.
func (t *Table) countInFirstShard(keys []chunk.Key) int {
	count := 1
	for s := t.next.index.findShard(keys[0]); count < len(keys) && t.next.index.findShard(keys[count]) == s; {
		count++
	}
	return count
}

func (t *Table) readGroups(keys []chunk.Key) ([]storedGroup, error) {
	groups := make([]storedGroup, 0, len(keys))
	hasRecovered := false
	for len(groups) < len(keys) {
		remaining := keys[len(groups):]
		read, err := t.readShardGroups(remaining[:t.countInFirstShard(remaining)])
		if err != nil && hasRecovered {
			return nil, err
		}
		hasRecovered = err != nil
		if err != nil {
			t.recoverFiles()
		}
		groups = append(groups, read...)
	}
	return groups, nil
}

func (t *Table) readShardGroups(keys []chunk.Key) ([]storedGroup, error) {
	s := t.next.index.findShard(keys[0])
	if !t.isListed || !s.failedAt.IsZero() {
		return nil, t.next.index.err
	}
	groups, err := t.readFrames(s, keys)
	if err != nil {
		t.markUnreadable(s, err)
	}
	return groups, err
}

func (t *Table) commitBatch(batch []*update) error {
	var keys []chunk.Key
	for _, u := range batch {
		keys = append(keys, u.keys...)
	}
	slices.SortFunc(keys, compareKeys)
	keys = slices.Compact(keys)
	before, err := t.readGroups(keys)
	if err != nil {
		return err
	}
	after := slices.Clone(before)
	for _, u := range batch {
		for updateIndex, key := range u.keys {
			index, _ := slices.BinarySearchFunc(keys, key, compareKeys)
			group := after[index]
			group.Records = slices.Clone(group.Records)
			group = u.change(updateIndex, group)
			t.usage.replaceGroup(after[index], group)
			after[index] = group
		}
	}
	for first := 0; first < len(keys); {
		end := first + t.countInFirstShard(keys[first:])
		err = errors.Join(err, t.commitShard(before[first:end], after[first:end]))
		first = end
	}
	return err
}

// commitShard writes the changed groups of one shard, which t.usage already counts. It also syncs for
// unchanged records, which may come from the page cache of a process that crashed.
func (t *Table) commitShard(before, after []storedGroup) error {
	s := t.next.index.findShard(before[0].Key)
	var changed []storedGroup
	var frames []byte
	for index, group := range after {
		if !group.isEqual(before[index]) {
			changed = append(changed, group)
			frames = appendFrame(frames, group)
		}
	}
	if len(changed) == 0 && (s.isSynced || s.fileSize == 0) {
		return nil
	}
	if err := t.appendFrames(s, frames); err != nil {
		for index := range after {
			t.usage.replaceGroup(after[index], before[index])
		}
		return t.recordWriteError(s, err)
	}
	builder := newShardBuilder(*s)
	builder.isSynced = true
	for _, group := range changed {
		builder.addFrame(group)
	}
	t.replaceShard(s, builder.buildShard())
	t.next.writeErr = nil
	return nil
}

func isUnwritable(err error) bool {
	return disk.IsFull(err) || disk.IsReadOnly(err) || errors.Is(err, fs.ErrPermission)
}

// recordWriteError returns err, wrapped in ErrFull if a retry is unlikely to succeed.
func (t *Table) recordWriteError(s *shard, err error) error {
	if errors.Is(err, fs.ErrNotExist) && s.fileSize > 0 {
		t.markUnreadable(s, err)
	} else {
		t.markUnsynced(s)
	}
	if isUnwritable(err) {
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	t.next.writeErr = err
	t.next.writeErrAt = time.Now()
	return err
}
