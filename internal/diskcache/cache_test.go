package diskcache

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

type testChunk struct {
	key          chunk.Key
	hashes, data []byte
}

func makeChunk(size int, seed byte) (c testChunk) {
	c.data = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(c.data)
	c.key, c.hashes = chunk.HashBlocks(c.data)
	return c
}

func (c testChunk) getRange(firstBlock, blockCount int) Range {
	offset := firstBlock * chunk.BlockSize
	return Range{Key: c.key, ChunkSize: len(c.data), Offset: offset, Length: min(blockCount*chunk.BlockSize, len(c.data)-offset)}
}

func (c testChunk) write(cache *Cache, r Range) {
	done := make(chan struct{})
	cache.StartWrite(r, c.hashes, c.data[r.Offset:r.getEnd()], func() { close(done) })
	<-done
}

// read fails the test for wrong bytes.
func (c testChunk) read(t *testing.T, cache *Cache, r Range) (isHit bool) {
	t.Helper()
	buffer, expected := make([]byte, r.Length), make([]byte, r.Length)
	if isHit = cache.Read(t.Context(), r, buffer); isHit {
		expected = c.data[r.Offset:r.getEnd()]
	}
	if !bytes.Equal(buffer, expected) {
		t.Fatalf("a read of %d bytes at %d returned %t and wrong bytes", r.Length, r.Offset, isHit)
	}
	return isHit
}

func openCache(t *testing.T, fileSystem disk.FS, directory string, limit int64) *Cache {
	cache, err := Open(fileSystem, directory, limit, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cache.Close() })
	return cache
}

func measureDirectory(t *testing.T, directory string) (total int64) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestRandomUseStaysCorrectAndWithinTheLimit(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	var chunks []testChunk
	for seed, size := range []int{1, chunk.BlockSize, chunk.BlockSize + 1, 1e6, 3e6, 4e6, chunk.MaxSize, chunk.MaxSize, chunk.MaxSize, chunk.MaxSize} {
		chunks = append(chunks, makeChunk(size, byte(seed)))
	}
	cache := openCache(t, disk.OS, directory, MinLimit)
	for step := range 150 {
		c := chunks[random.IntN(len(chunks))]
		r := c.getRange(random.IntN(chunk.CountBlocks(len(c.data))), 1+random.IntN(chunk.MaxBlockCount))
		c.read(t, cache, r)
		if c.write(cache, r); step%10 == 0 {
			cache.Close()
			cache = openCache(t, disk.OS, directory, MinLimit)
		}
		if size := measureDirectory(t, directory); !c.read(t, cache, r) || size > MinLimit {
			t.Fatalf("step %d: the range is absent, or the directory has %d bytes", step, size)
		}
	}
}

func TestDamagedFilesAreMissesAndAreReplaced(t *testing.T) {
	c := makeChunk(5*chunk.BlockSize-7, 1)
	r := c.getRange(2, 3)
	flipByte := func(index int) func([]byte) []byte {
		return func(data []byte) []byte {
			data[index] ^= 1
			return data
		}
	}
	other := makeChunk(len(c.data), 2)
	for name, damage := range map[string]func([]byte) []byte{
		"empty":         func([]byte) []byte { return nil },
		"truncated":     func(data []byte) []byte { return data[:len(data)-1] },
		"zeros":         func(data []byte) []byte { return make([]byte, len(data)) },
		"hash":          flipByte(0),
		"last byte":     flipByte(len(c.hashes) + r.Length - 1),
		"another chunk": func([]byte) []byte { return append(other.hashes, other.data[r.Offset:]...) },
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, r.formatName())
		if err := os.WriteFile(path, damage(append(bytes.Clone(c.hashes), c.data[r.Offset:]...)), 0o600); err != nil {
			t.Fatal(err)
		}
		cache := openCache(t, disk.OS, directory, MinLimit)
		isHit := c.read(t, cache, r)
		if c.write(cache, r); isHit || !c.read(t, cache, r) {
			t.Errorf("%s: the first read returned %t, or the file was not replaced", name, isHit)
		}
	}
}

func TestOpenLocksShrinksAndKeepsOtherFiles(t *testing.T) {
	directory := t.TempDir()
	otherPath := filepath.Join(directory, "a-1-0-1.blocks")
	if err := os.WriteFile(otherPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	cache := openCache(t, disk.OS, directory, 2*MinLimit)
	for seed := range byte(7) {
		c := makeChunk(chunk.MaxSize, seed)
		c.write(cache, c.getRange(0, chunk.MaxBlockCount))
	}
	if _, err := Open(disk.OS, directory, MinLimit, nil); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second Open returned %v, expected ErrLocked", err)
	}
	cache.Close()
	openCache(t, disk.OS, directory, MinLimit)
	if _, err := os.Stat(otherPath); err != nil || measureDirectory(t, directory) > MinLimit {
		t.Errorf("the directory has %d bytes, and the other file has error %v", measureDirectory(t, directory), err)
	}
}

// faultyFS calls beforeOpen, if it is set, and fails with its error.
type faultyFS struct {
	disk.FS
	beforeOpen filestest.Hook[func() error]
}

func (f *faultyFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if beforeOpen := f.beforeOpen.Get(); beforeOpen != nil {
		if err := beforeOpen(); err != nil {
			return nil, err
		}
	}
	return f.FS.OpenFile(path, flag, mode)
}

func TestHungDiskIsBypassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, c := &faultyFS{FS: disk.OS}, makeChunk(chunk.MaxSize, 1)
		cache, r := openCache(t, fileSystem, t.TempDir(), MinLimit), c.getRange(0, chunk.MaxBlockCount)
		c.write(cache, r)
		resumed := make(chan struct{})
		fileSystem.beforeOpen.Set(func() error {
			<-resumed
			return syscall.EINTR
		})
		startTime := time.Now()
		for range 100 {
			if c.read(t, cache, r) {
				t.Fatal("a hung disk returned data")
			}
		}
		close(resumed)
		if elapsed := time.Since(startTime); elapsed > maxReadBytes/chunk.MaxSize*diskTimeout {
			t.Errorf("100 reads took %v, expected one timeout for each read that the disk may hold", elapsed)
		}
		synctest.Wait()
		fileSystem.beforeOpen.Set(nil)
		if !c.read(t, cache, r) {
			t.Error("the file is absent after the disk has resumed")
		}
	})
}

func TestFullDiskEvictsTheOldestFiles(t *testing.T) {
	fileSystem, c := &faultyFS{FS: disk.OS}, makeChunk(1e6, 1)
	cache := openCache(t, fileSystem, t.TempDir(), MinLimit)
	for index := range 4 {
		c.write(cache, c.getRange(index, 1))
	}
	fileSystem.beforeOpen.Set(func() error { return syscall.ENOSPC })
	c.write(cache, c.getRange(4, 1))
	fileSystem.beforeOpen.Set(nil)
	for index, expected := range []bool{false, false, true, true, false} {
		if actual := c.read(t, cache, c.getRange(index, 1)); actual != expected {
			t.Errorf("block %d: got %t, expected %t", index, actual, expected)
		}
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(makeChunk(1e5, 1).getRange(1, 2).formatName())
	f.Fuzz(func(t *testing.T, name string) {
		if r, isValid := parseName(name); isValid && (filepath.Base(name) != name || r.Length <= 0 || r.getEnd() > chunk.MaxSize) {
			t.Fatalf("%q gives %+v", name, r)
		}
	})
}
