package density

import (
	"bytes"
	"io/fs"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

// pageSize is the part of a large chunk that is written. The rest is zeros.
const pageSize = 4096

var chunkPadding = make([]byte, chunk.MaxSize-pageSize)

// sparseFS leaves a hole for the padding of a large chunk, so that a terabyte of replicas takes 4 GB.
type sparseFS struct{ disk.FS }

func (s sparseFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	file, err := s.FS.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return &sparseFile{File: file}, nil
}

// sparseFile has to be new, and not opened for appending.
type sparseFile struct {
	disk.File
	offset int64
}

func (f *sparseFile) Write(data []byte) (int, error) {
	written := data
	if len(data) == chunk.MaxSize && bytes.Equal(data[pageSize:], chunkPadding) {
		written = data[:pageSize]
	}
	if _, err := f.WriteAt(written, f.offset); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return len(data), f.Truncate(f.offset)
}
