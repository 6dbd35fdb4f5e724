package chunkfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// Directory is a directory of chunk files. Reads may overlap anything; the caller serializes the
// changes to each key.
type Directory struct {
	fs      disk.FS
	path    string
	handles handleCache
}

// NewDirectory returns the Directory at path. It does no I/O.
func NewDirectory(fileSystem disk.FS, path string) *Directory {
	return &Directory{fs: fileSystem, path: path}
}

func (d *Directory) getPath(entry Entry) string { return filepath.Join(d.path, entry.formatName()) }

// Scan calls visit for each chunk file, and returns the paths of the partial files that a crash
// left. It ignores all other files.
func (d *Directory) Scan(visit func(Entry)) (partialPaths []string, err error) {
	err = d.fs.ListDirectory(d.path, func(name string) {
		finalName, isPartial := strings.CutSuffix(name, disk.TemporarySuffix)
		entry, ok := parseName(finalName)
		if ok && isPartial {
			partialPaths = append(partialPaths, filepath.Join(d.path, name))
		} else if ok {
			visit(entry)
		}
	})
	return partialPaths, err
}

// Contents is what a chunk's file holds.
type Contents struct {
	Data []byte
	// Hashes is the result of Verify.
	Hashes        []byte
	Authorization identity.Authorization
}

// Write creates or atomically replaces entry's file. With shouldSync, the file is durable after
// the next Sync.
func (d *Directory) Write(entry Entry, contents Contents, shouldSync bool) error {
	metadata, err := encodeMetadata(entry.Key, contents)
	if err != nil {
		return err
	}
	return d.change(entry, func(path string) error {
		options := disk.WriteOptions{Mode: 0o600, Sync: shouldSync}
		return disk.ReplaceFile(d.fs, path, options, contents.Data, metadata)
	})
}

// ProbeSpace writes and deletes a file of size bytes, under the name of a partial write, which Scan
// reports after a crash. Calls must not overlap.
func (d *Directory) ProbeSpace(size int) error {
	path := d.getPath(Entry{}) + disk.TemporarySuffix
	file, err := d.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, size))
	return errors.Join(err, file.Close(), disk.RemoveIfExists(d.fs, path))
}

// Rename gives a file the name of newEntry.
func (d *Directory) Rename(entry, newEntry Entry) error {
	return d.change(entry, func(path string) error { return d.fs.Rename(path, d.getPath(newEntry)) })
}

// Remove deletes entry's file if it exists.
func (d *Directory) Remove(entry Entry) error {
	return d.change(entry, func(path string) error { return disk.RemoveIfExists(d.fs, path) })
}

// change invalidates entry's handle before apply, because Windows cannot rename or delete an open
// file, and after it, because a reader may have opened the old file meanwhile.
func (d *Directory) change(entry Entry, apply func(path string) error) error {
	d.handles.invalidate(entry)
	defer d.handles.invalidate(entry)
	return apply(d.getPath(entry))
}

// Sync makes the directory's entries durable.
func (d *Directory) Sync() error { return d.fs.SyncDirectory(d.path) }

// CloseFiles closes the cached file handles. Later reads open their files again.
func (d *Directory) CloseFiles() { d.handles.invalidateAll() }

// ReadBlocks reads and verifies count blocks from index first. The result uses buffer's memory if
// its capacity suffices; then, for a recently read chunk, nothing is allocated.
func (d *Directory) ReadBlocks(entry Entry, first, count int, buffer []byte) ([]byte, error) {
	start, end, err := locateBlocks(int(entry.Size), first, count)
	if err != nil {
		return nil, err
	}
	handle, err := d.acquire(entry)
	if err != nil {
		return nil, err
	}
	defer handle.release()
	data := slices.Grow(buffer[:0], end-start)[:end-start]
	if err := readFull(handle.file, data, start); err != nil {
		return nil, err
	}
	for i := range count {
		block := data[i*chunk.BlockSize : min((i+1)*chunk.BlockSize, len(data))]
		if !chunk.VerifyBlock(entry.Key, handle.hashes, first+i, block) {
			return nil, fmt.Errorf("%w: block %d has the wrong hash", ErrCorrupt, first+i)
		}
	}
	return data, nil
}

// ReadHashes returns the verified block hashes, which the caller must not modify.
func (d *Directory) ReadHashes(entry Entry) ([]byte, error) {
	handle, err := d.acquire(entry)
	if err != nil {
		return nil, err
	}
	defer handle.release()
	return handle.hashes, nil
}

// ReadAuthorization returns the authorization without reading the chunk.
func (d *Directory) ReadAuthorization(entry Entry) (identity.Authorization, error) {
	file, err := d.open(entry)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, err := readMetadata(file, entry)
	return contents.Authorization, err
}

// Read verifies every byte of the file. It bypasses the handle cache, so it also notices a file
// that was deleted or replaced, and a scrub does not displace the handles of popular chunks.
func (d *Directory) Read(entry Entry) (Contents, error) {
	file, err := d.open(entry)
	if err != nil {
		return Contents{}, err
	}
	defer file.Close()
	size := int(entry.Size)
	image := make([]byte, getFileSize(size))
	if err := readFull(file, image, 0); err != nil {
		return Contents{}, err
	}
	// The copy lets a caller keep the authorization without keeping the chunk in memory.
	contents, err := decodeMetadata(entry.Key, bytes.Clone(image[size:]))
	if err != nil {
		return Contents{}, err
	}
	contents.Data = image[:size:size]
	if hashes, err := Verify(entry.Key, contents.Data); err != nil || !bytes.Equal(hashes, contents.Hashes) {
		return Contents{}, fmt.Errorf("%w: data or block hashes do not match the key", ErrCorrupt)
	}
	return contents, nil
}

func (d *Directory) acquire(entry Entry) (*handle, error) {
	cached, generation := d.handles.acquire(entry)
	if cached != nil {
		return cached, nil
	}
	file, err := d.open(entry)
	if err != nil {
		return nil, err
	}
	hashes, err := readHashes(file, entry)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return d.handles.add(entry, file, hashes, generation), nil
}

func (d *Directory) open(entry Entry) (disk.File, error) {
	file, err := d.fs.OpenFile(d.getPath(entry), os.O_RDONLY, 0)
	return file, classifyReadError(err)
}

func readHashes(file disk.File, entry Entry) ([]byte, error) {
	if entry.Size <= chunk.BlockSize {
		return nil, nil
	}
	contents, err := readMetadata(file, entry)
	return contents.Hashes, err
}

func readMetadata(file disk.File, entry Entry) (Contents, error) {
	metadata := make([]byte, chunk.GetHashesSize(int(entry.Size))+trailerSize)
	if err := readFull(file, metadata, int(entry.Size)); err != nil {
		return Contents{}, err
	}
	return decodeMetadata(entry.Key, metadata)
}

func readFull(file disk.File, buffer []byte, offset int) error {
	if count, err := file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		return classifyReadError(err)
	}
	return nil
}

// classifyReadError marks the errors that mean a damaged file. Others, such as a lack of file
// descriptors or permissions, say nothing about the chunk and must not cause its deletion.
func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
