package diskcache

// A file holds consecutive blocks of one chunk: the chunk's block hashes, and then the blocks. Its name is
// KEY-CHUNKSIZE-OFFSET-LENGTH.blocks. Nothing in it is trusted, so it needs no checksum, rename or sync.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	nameSuffix = ".blocks"
	// allocationUnit is that of common file systems. A file counts one more for its inode and name.
	allocationUnit = 4096
)

var errDamaged = errors.New("the file does not match its key")

// Range is whole blocks of a chunk.
type Range struct {
	Key                       chunk.Key
	ChunkSize, Offset, Length int
}

func (r Range) getEnd() int { return r.Offset + r.Length }

func (r Range) isValid() bool {
	isInChunk := r.ChunkSize <= chunk.MaxSize && r.Offset >= 0 && r.Offset < r.ChunkSize && r.Length > 0 && r.Length <= r.ChunkSize-r.Offset
	return isInChunk && r.Offset%chunk.BlockSize == 0 && (r.Length%chunk.BlockSize == 0 || r.getEnd() == r.ChunkSize)
}

func (r Range) getFootprint() int64 {
	return int64((chunk.GetHashesSize(r.ChunkSize)+r.Length+allocationUnit-1)/allocationUnit+1) * allocationUnit
}

func (r Range) formatName() string {
	return fmt.Sprintf("%s-%d-%d-%d%s", r.Key, r.ChunkSize, r.Offset, r.Length, nameSuffix)
}

// parseName accepts only what formatName returns, so that no other file is ever deleted.
func parseName(name string) (r Range, isValid bool) {
	fields := strings.Split(strings.TrimSuffix(name, nameSuffix), "-")
	if len(fields) != 4 {
		return Range{}, false
	}
	// After an error, the name differs.
	key, _ := hex.DecodeString(fields[0])
	copy(r.Key[:], key)
	for index, number := range []*int{&r.ChunkSize, &r.Offset, &r.Length} {
		*number, _ = strconv.Atoi(fields[index+1])
	}
	return r, r.isValid() && r.formatName() == name
}

func writeFile(fileSystem disk.FS, path string, hashes, data []byte) error {
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(hashes); err == nil {
		_, err = file.Write(data)
	}
	return errors.Join(err, file.Close())
}

// readFile fills data with the verified blocks from offset on, of the file that holds stored.
func readFile(fileSystem disk.FS, path string, stored Range, offset int, data []byte) error {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	hashes := make([]byte, chunk.GetHashesSize(stored.ChunkSize))
	if _, err := file.ReadAt(hashes, 0); err != nil {
		return err
	}
	if _, err := file.ReadAt(data, int64(len(hashes)+offset-stored.Offset)); err != nil {
		return err
	}
	if len(hashes) > 0 && !chunk.VerifyHashes(stored.Key, hashes) {
		return errDamaged
	}
	index := offset / chunk.BlockSize
	for block := range slices.Chunk(data, chunk.BlockSize) {
		if !chunk.VerifyBlock(stored.Key, hashes, index, block) {
			return errDamaged
		}
		index++
	}
	return nil
}
