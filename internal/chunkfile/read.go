package chunkfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// ReadBlocks reads and verifies count blocks from index first. With ErrCorruptBlock it returns
// verified blocks from index first, and none only if that block is damaged. The result uses buffer's
// memory if its capacity suffices; then, for a recently read chunk of several blocks, nothing is allocated.
func (d *Directory) ReadBlocks(entry Entry, first, count int, buffer []byte) ([]byte, error) {
	start, end, err := locateBlocks(int(entry.Size), first, count)
	if err != nil {
		return nil, err
	}
	// A reader of a chunk of one block never calls ReadHashes.
	handle, err := d.acquire(entry, entry.Size <= chunk.BlockSize)
	if err != nil {
		return nil, err
	}
	defer handle.release()
	data := slices.Grow(buffer[:0], end-start)[:end-start]
	rangeErr := readFull(handle.file, data, start)
	if rangeErr != nil && !errors.Is(rangeErr, ErrCorrupt) {
		return nil, rangeErr
	}
	for i := range count {
		offset := i * chunk.BlockSize
		block := data[offset:min(offset+chunk.BlockSize, len(data))]
		// One unreadable sector can fail the read of a whole range.
		isRead := rangeErr == nil || readFull(handle.file, block, start+offset) == nil
		if !isRead || !chunk.VerifyBlock(entry.Key, handle.hashes, first+i, block) {
			return data[:offset], errors.Join(fmt.Errorf("%w at index %d", ErrCorruptBlock, first+i), rangeErr)
		}
	}
	return data, nil
}

// ReadHashes returns the verified block hashes, which the caller must not modify. Every download and
// every proof begins with it, so it also notices a file that was deleted or replaced while open.
func (d *Directory) ReadHashes(entry Entry) ([]byte, error) {
	handle, err := d.acquire(entry, true)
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
func (d *Directory) Read(entry Entry) (Contents, error) { return d.ReadInto(entry, new([]byte)) }

// ReadInto is Read whose Data uses the memory of *buffer, which it replaces if that is too small.
func (d *Directory) ReadInto(entry Entry, buffer *[]byte) (Contents, error) {
	file, err := d.open(entry)
	if err != nil {
		return Contents{}, err
	}
	defer file.Close()
	size := int(entry.Size)
	if cap(*buffer) < getFileSize(size) {
		*buffer = make([]byte, getFileSize(size))
	}
	image := (*buffer)[:getFileSize(size)]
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

// isCurrent reports whether the path of h still leads to its file, and that file is complete.
func (d *Directory) isCurrent(h *handle) bool {
	opened, openedErr := h.file.Stat()
	current, currentErr := d.fs.Stat(d.getPath(h.entry))
	if openedErr != nil || currentErr != nil {
		return false
	}
	return os.SameFile(opened, current) && current.Size() >= int64(h.entry.Size)
}

func (d *Directory) acquire(entry Entry, shouldRevalidate bool) (*handle, error) {
	cached, generation := d.handles.acquire(entry)
	if cached != nil {
		if !shouldRevalidate || d.isCurrent(cached) {
			return cached, nil
		}
		cached.release()
		generation = d.handles.invalidate(entry)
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

// classifyReadError marks every error as damage unless it is known to be the process's own. Systems
// report damage in many ways, such as EIO, EBADMSG, EUCLEAN and ERROR_CRC.
func classifyReadError(err error) error {
	if err == nil || disk.IsTransient(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}
