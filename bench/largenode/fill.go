//go:build linux

package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
)

const (
	// A chunk of chunkSize bytes fits in its inode.
	chunkSize = 16
	partSize  = 32 << 10
)

func makeChunk(index int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, chunkSize-8, chunkSize), uint64(index))
}

// listSortedKeys returns the keys of the first chunkCount chunks.
func listSortedKeys(chunkCount int) []chunk.Key {
	keys := make([]chunk.Key, chunkCount)
	for index := range keys {
		keys[index] = chunk.Sum(makeChunk(index))
	}
	slices.SortFunc(keys, func(a, b chunk.Key) int { return bytes.Compare(a[:], b[:]) })
	return keys
}

// unsyncedFS skips the sync of each file.
type unsyncedFS struct{ disk.FS }

type unsyncedFile struct{ disk.File }

func (unsyncedFile) Sync() error { return nil }

func (u unsyncedFS) OpenFile(path string, flag int, mode os.FileMode) (disk.File, error) {
	file, err := u.FS.OpenFile(path, flag, mode)
	return unsyncedFile{file}, err
}

// getEntry returns the file of a chunk. The newest part is full, which is the worst case for a start.
func getEntry(index, chunkCount int, isFlat bool) chunkfile.Entry {
	entry := chunkfile.Entry{Key: chunk.Sum(makeChunk(index)), Size: chunkSize}
	if !isFlat {
		entry.Part = chunkfile.Part(1 + (chunkCount-1)/partSize - (chunkCount-1-index)/partSize)
	}
	return entry
}

// writeChunks writes the files that a node would have, or with isFlat those of an earlier release.
func writeChunks(path string, chunkCount int, isFlat bool) error {
	files, lastPart := chunkfile.NewDirectory(unsyncedFS{disk.OS}, path), chunkfile.RootPart
	for index := range chunkCount {
		entry := getEntry(index, chunkCount, isFlat)
		if entry.Part != lastPart {
			lastPart = entry.Part
			if err := files.CreatePart(lastPart); err != nil {
				return err
			}
		}
		if err := files.Write(entry, chunkfile.Contents{Data: makeChunk(index)}); err != nil {
			return err
		}
	}
	time.Sleep(chunkfile.VersionResolution)
	for part := range lastPart {
		if err := saveListing(files, part); err != nil {
			return err
		}
	}
	return nil
}

func saveListing(files *chunkfile.Directory, part chunkfile.Part) error {
	version, err := files.GetVersion(part)
	if err != nil {
		return err
	}
	return files.SaveListing(part, version, func(add func(chunkfile.File)) error {
		return files.List(part, func(file chunkfile.File) bool {
			add(file)
			return true
		})
	})
}

// writeCoholders writes a coholders.bin of format 3, in which every key has all of coholders.
func writeCoholders(path string, coholders []identity.PublicKey, keys []chunk.Key) error {
	const format, nodeHeader, learnedFlag = 3, 0x40, 0x80
	return disk.ReplaceFileWith(disk.OS, path, disk.WriteOptions{Mode: 0o600}, func(file io.Writer) error {
		checksum := crc32.NewIEEE()
		output := bufio.NewWriter(io.MultiWriter(file, checksum))
		record, numbers := []byte{format}, []byte{}
		for index, coholder := range coholders {
			record = slices.Concat(record, []byte{nodeHeader}, coholder[:], make([]byte, 8))
			numbers = append(numbers, byte(index+1))
		}
		for _, key := range keys {
			_, _ = output.Write(append(append(append(record, learnedFlag|byte(len(numbers))), key[:8]...), numbers...)) // Flush reports errors.
			record = record[:0]
		}
		if err := output.Flush(); err != nil {
			return err
		}
		_, err := file.Write(checksum.Sum(nil))
		return err
	})
}

// writeRecords writes a provider table with a receipt of each holder for each key. A table verifies only the records that it receives.
func writeRecords(path string, holders []identity.PublicKey, keys []chunk.Key) error {
	table, err := provider.Open(provider.Config{FS: unsyncedFS{disk.OS}, Directory: path, Limit: len(keys) * len(holders)})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, 2048) {
		groups := make([]provider.Group, len(batch))
		for index, key := range batch {
			var receipts []identity.Receipt
			for _, holder := range holders {
				receipts = append(receipts, identity.Receipt{Key: key, Size: chunkSize, Epoch: 1, Signer: holder})
			}
			groups[index] = provider.NewGroup(key, nil, receipts...)
		}
		if _, err := table.Merge(groups); err != nil {
			return errors.Join(err, table.Close())
		}
	}
	return table.Close()
}

// linkFiles gives target hard links to the files of source.
func linkFiles(source, target string) error {
	names, err := disk.ListNames(disk.OS, source)
	if err := errors.Join(err, os.Mkdir(target, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Link(filepath.Join(source, name), filepath.Join(target, name)); err != nil {
			return fmt.Errorf("share the provider table: %w", err)
		}
	}
	return nil
}
