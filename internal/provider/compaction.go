package provider

import (
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	// maxShardBytes makes a start on a hard disk spend about as long on reading as on seeking.
	maxShardBytes = 2 << 20
	// retryInterval separates attempts to read or compact a file that has failed.
	retryInterval = time.Second
	// unreadableTimeout is how long a file may be unreadable before it is replaced by an empty one.
	unreadableTimeout = time.Minute
)

// getShardBytes returns the size of live frames above which a file is split.
func (t *Table) getShardBytes() int {
	if t.config.MaxBytes == 0 {
		return maxShardBytes
	}
	return min(max(t.config.MaxBytes/16, 4*MaxGroupSize), maxShardBytes)
}

// replaceShard publishes replacements, in ascending order, in place of old. It does not update t.usage.
func (t *Table) replaceShard(old *shard, replacements ...*shard) {
	shards, index := t.next.index.shards, t.next.index.searchShards(old.first)
	t.next.index.shards = slices.Concat(shards[:index], replacements, shards[index+1:])
}

// recoverFiles reads the files that have not been read yet, or whose last read failed.
func (t *Table) recoverFiles() {
	defer t.publishState()
	t.next.index.err = nil
	if !t.isListed {
		firsts, err := t.listFiles()
		if err != nil {
			t.next.index.err = err
			return
		}
		t.isListed = true
		shards := []*shard{{}}
		for _, first := range firsts {
			if first == (chunk.Key{}) {
				shards = nil
			}
			shards = append(shards, &shard{first: first, failedAt: time.Now()})
		}
		t.next.index.shards = shards
	}
	for _, s := range t.next.index.shards {
		if s.failedAt.IsZero() {
			continue
		}
		if err := t.recoverShard(s); err != nil {
			t.next.index.err = err
		}
	}
}

// markUnreadable makes recoverFiles read the file of s again.
func (t *Table) markUnreadable(s *shard, cause error) {
	failed := *s
	failed.failedAt = time.Now()
	t.replaceShard(s, &failed)
	t.next.index.err = cause
}

func (t *Table) recoverShard(s *shard) error {
	loaded, data, isDamaged, err := t.loadShard(s)
	if err != nil && time.Since(s.failedAt) >= unreadableTimeout && !disk.IsTransient(err) && t.discardFile(s, err) == nil {
		return nil
	}
	if isDamaged {
		t.rewriteShard(loaded, data)
	}
	return err
}

// discardFile succeeds only on a disk that still takes writes, so the fault is in this file.
func (t *Table) discardFile(s *shard, cause error) error {
	if err := t.createDirectory(); err != nil {
		return err
	}
	empty, err := t.writeShard(s.first, nil)
	if err != nil {
		return err
	}
	t.usage.countShard(s, -1)
	t.replaceShard(s, empty)
	t.reportDamage(s, cause)
	return nil
}

func (t *Table) reportDamage(s *shard, cause error) {
	t.next.status.DamageCount++
	t.config.Logger.Warn("provider records are lost, and will be copied from neighbors", "file", t.getPath(s.first), "error", cause)
}

// loadShard replaces s with the index of the intact frames in its file.
func (t *Table) loadShard(s *shard) (loaded *shard, data []byte, isDamaged bool, err error) {
	isInRange := func(key chunk.Key) bool { return t.next.index.findShard(key) == s }
	damagedBytes := 0
	// The second attempt tells a damaged file from a faulty read.
	for range 2 {
		if data, err = t.readFile(s); err != nil {
			return nil, nil, false, err
		}
		loaded, damagedBytes = parseShard(s.first, data, isInRange)
		damagedBytes += max(s.fileSize-len(data), 0)
		if damagedBytes == 0 {
			break
		}
	}
	if damagedBytes > 0 {
		t.reportDamage(s, fmt.Errorf("%d bytes are damaged or missing", damagedBytes))
	}
	t.usage.countShard(s, -1)
	t.usage.countShard(loaded, 1)
	t.replaceShard(s, loaded)
	return loaded, data, damagedBytes > 0, nil
}

// compactFiles rewrites the files that are too large, or of which a fifth is replaced frames.
func (t *Table) compactFiles() {
	shardBytes := t.getShardBytes()
	for _, s := range t.next.index.shards {
		isDue := s.liveSize > shardBytes || s.fileSize-s.liveSize > max(s.liveSize/4, shardBytes/32)
		if !isDue || !s.failedAt.IsZero() || time.Since(t.compactionFailedAt) < retryInterval {
			continue
		}
		if loaded, data, _, err := t.loadShard(s); err != nil {
			t.markUnreadable(s, err)
		} else {
			t.rewriteShard(loaded, data)
		}
		t.publishState()
	}
}

// rewriteShard replaces the file of s, whose content is data, with files of its live frames. After a
// failure or a crash at any step, the files still have every record.
func (t *Table) rewriteShard(s *shard, data []byte) {
	var err error
	for err == nil && s.liveSize > t.getShardBytes() {
		s, err = t.splitShard(s, data)
	}
	switch {
	case err != nil:
	case len(s.entries) == 0 && s.first != chunk.Key{}:
		err = t.removeShard(s)
	default:
		var rewritten *shard
		if rewritten, err = t.writeShard(s.first, collectFrames(s.entries, data)); err == nil {
			t.replaceShard(s, rewritten)
		}
	}
	if err != nil {
		t.compactionFailedAt = time.Now()
		t.config.Logger.Debug("cannot compact provider records", "error", err)
	}
}

// splitShard moves the highest keys of s to a new file, and returns the shard of the others.
func (t *Table) splitShard(s *shard, data []byte) (*shard, error) {
	index := len(s.entries)
	for size := 0; size < t.getShardBytes()/2; size += int(s.entries[index].frameSize) {
		index--
	}
	upper, err := t.writeShard(s.entries[index].key, collectFrames(s.entries[index:], data))
	if err != nil {
		return nil, err
	}
	lower := s.replaceEntries(s.entries[:index])
	t.replaceShard(s, lower, upper)
	return lower, nil
}

// removeShard gives the range of the empty shard s to its predecessor, whose next append makes the
// removal durable.
func (t *Table) removeShard(s *shard) error {
	if err := t.config.FS.Remove(t.getPath(s.first)); err != nil {
		return err
	}
	t.replaceShard(s)
	t.markUnsynced(t.next.index.findShard(s.first))
	return nil
}

func (t *Table) markUnsynced(s *shard) {
	unsynced := *s
	unsynced.isSynced = false
	t.replaceShard(s, &unsynced)
}

func collectFrames(entries []entry, data []byte) (frames []byte) {
	for _, e := range entries {
		frames = append(frames, data[e.offset:][:e.frameSize]...)
	}
	return frames
}

// writeShard atomically replaces or creates a file, and returns its index.
func (t *Table) writeShard(first chunk.Key, frames []byte) (*shard, error) {
	// A file that an earlier split created must be durable before its keys leave this one.
	if err := t.config.FS.SyncDirectory(t.config.Directory); err != nil {
		return nil, err
	}
	if err := disk.ReplaceFile(t.config.FS, t.getPath(first), disk.WriteOptions{Mode: 0o600, Sync: true}, frames); err != nil {
		return nil, err
	}
	written, _ := parseShard(first, frames, func(chunk.Key) bool { return true })
	return written, nil
}
