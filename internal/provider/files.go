package provider

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	// fileSuffix carries the format version, where a flipped bit in the content cannot change it.
	fileSuffix = ".v1"
	// From minSpanReadCount frames on, one read that spans them is cheaper than a seek for each.
	minSpanReadCount = 16
)

var errDamaged = errors.New("a frame has a wrong checksum")

func (t *Table) getPath(first chunk.Key) string {
	return filepath.Join(t.config.Directory, hex.EncodeToString(first[:])+fileSuffix)
}

// listFiles returns the first key of each file, in ascending order, and removes temporary files.
func (t *Table) listFiles() (firsts []chunk.Key, err error) {
	names, err := disk.ListNames(t.config.FS, t.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		digits, isShard := strings.CutSuffix(name, fileSuffix)
		if first, err := hex.DecodeString(digits); isShard && err == nil && len(first) == len(chunk.Key{}) {
			firsts = append(firsts, chunk.Key(first))
		} else if strings.HasSuffix(name, disk.TemporarySuffix) {
			_ = t.config.FS.Remove(filepath.Join(t.config.Directory, name)) // The disk may be read-only.
		}
	}
	slices.SortFunc(firsts, compareKeys)
	return slices.Compact(firsts), nil
}

func (t *Table) createDirectory() error {
	if t.config.CheckParent != nil {
		if err := t.config.CheckParent(); err != nil {
			return err
		}
	}
	if err := t.config.FS.Mkdir(t.config.Directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return t.config.FS.SyncDirectory(filepath.Dir(t.config.Directory))
}

// readFile returns the file of s, without any frames that a failed append has left after s.fileSize.
func (t *Table) readFile(s *shard) ([]byte, error) {
	file, err := t.config.FS.OpenFile(t.getPath(s.first), os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := s.fileSize
	if size == 0 {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		size = int(min(info.Size(), maxFileSize))
	}
	return readRange(file, 0, size)
}

// readRange returns fewer than size bytes at the end of the file.
func readRange(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

// readFrames returns the groups of keys, which all belong to s.
func (t *Table) readFrames(s *shard, keys []chunk.Key) ([]storedGroup, error) {
	groups := make([]storedGroup, len(keys))
	// entries has the entry of each index of keys in found.
	var found []int
	var entries []entry
	for index, key := range keys {
		groups[index].Key = key
		if entryIndex, isFound := searchEntries(s.entries, key); isFound {
			found = append(found, index)
			entries = append(entries, s.entries[entryIndex])
		}
	}
	if len(found) == 0 {
		return groups, nil
	}
	file, err := t.config.FS.OpenFile(t.getPath(s.first), os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	source, sourceOffset := io.ReaderAt(file), uint32(0)
	if len(found) >= minSpanReadCount {
		compareOffsets := func(a, b entry) int { return cmp.Compare(a.offset, b.offset) }
		sourceOffset = slices.MinFunc(entries, compareOffsets).offset
		last := slices.MaxFunc(entries, compareOffsets)
		data, err := readRange(file, int64(sourceOffset), int(last.offset-sourceOffset)+int(last.frameSize))
		if err != nil {
			return nil, err
		}
		source = bytes.NewReader(data)
	}
	for index, e := range entries {
		data, err := readRange(source, int64(e.offset-sourceOffset), int(e.frameSize))
		if err != nil {
			return nil, err
		}
		group, isValid := decodeFrame(data)
		if !isValid || group.Key != e.key {
			return nil, errDamaged
		}
		groups[found[index]] = group
	}
	return groups, nil
}

// appendFrames makes the file of s durable, with frames added to its end.
func (t *Table) appendFrames(s *shard, frames []byte) error {
	if s.fileSize+len(frames) > maxFileSize {
		return fmt.Errorf("%w: %s cannot be compacted", ErrFull, t.getPath(s.first))
	}
	flag := os.O_WRONLY
	if s.fileSize == 0 {
		flag |= os.O_CREATE
		if err := t.createDirectory(); err != nil {
			return err
		}
	}
	file, err := t.config.FS.OpenFile(t.getPath(s.first), flag, 0o600)
	if err != nil {
		return err
	}
	if !s.isSynced {
		// The frames of a failed append are never synced again, because a retried fsync proves nothing.
		err = file.Truncate(int64(s.fileSize))
	}
	if err == nil && len(frames) > 0 {
		_, err = file.WriteAt(frames, int64(s.fileSize))
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		_ = file.Truncate(int64(s.fileSize)) // Otherwise the next start would report a partial frame as damage.
	}
	err = errors.Join(err, file.Close())
	if err == nil && !s.isSynced {
		err = t.config.FS.SyncDirectory(t.config.Directory)
	}
	return err
}
