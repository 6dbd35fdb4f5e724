package source

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
)

var errChanged = errors.New("changed while it was being read")

// File reads a regular file to its end, and fails if the bytes may mix two versions of it.
type File struct {
	file      *os.File
	Info      fs.FileInfo
	version   fileVersion
	readBytes int64
	// digest covers the bytes from startOffset to readBytes.
	digest      maphash.Hash
	startOffset int64
}

// fileVersion differs after every call of write. No program can set the change time.
type fileVersion struct{ size, modificationTime, changeTime int64 }

// NewFile records the version of file, with which Read compares it.
func NewFile(file *os.File) (*File, error) {
	info, err := file.Stat()
	source := &File{file: file, Info: info}
	if err == nil && info.Mode().IsRegular() {
		source.version, err = getFileVersion(file)
	}
	return source, err
}

// SetStartOffset makes offset the position of the first Read.
func (f *File) SetStartOffset(offset int64) (err error) {
	f.startOffset = offset
	f.readBytes, err = f.file.Seek(offset, io.SeekStart)
	return err
}

// Read returns io.EOF together with the last bytes, once a further read has confirmed the end.
func (f *File) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer)
	f.readBytes += int64(count)
	_, _ = f.digest.Write(buffer[:count]) // It never fails.
	if err == nil && f.readBytes == f.Info.Size() {
		var extraCount int
		extraCount, err = f.file.Read(make([]byte, 1))
		f.readBytes += int64(extraCount)
	}
	isEnd := errors.Is(err, io.EOF)
	if err != nil && !isEnd {
		return 0, err
	}
	if err := f.checkUnchanged(isEnd); err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.file.Name(), Err: err}
	}
	return count, err
}

func (f *File) checkUnchanged(isEnd bool) error {
	current, err := getFileVersion(f.file)
	size := f.Info.Size()
	switch {
	case err != nil:
		return err
	case current != f.version || current.size != size:
		return errChanged
	case f.readBytes > size || (isEnd && f.readBytes < size):
		return fmt.Errorf("does not have the %d bytes that the file system reports: upload a copy of it", size)
	case isEnd:
		return f.compareContent()
	}
	return nil
}

// compareContent reads the file again, because a write through a shared mapping updates no time
// while its page is dirty.
func (f *File) compareContent() error {
	digest, err := f.hashRange(context.Background(), f.digest.Seed(), f.startOffset, f.readBytes-f.startOffset)
	if err == nil && digest != f.digest.Sum64() {
		return errChanged
	}
	return err
}

// hashRange reads size bytes at offset, without moving the file's offset.
func (f *File) hashRange(ctx context.Context, seed maphash.Seed, offset, size int64) (uint64, error) {
	var digest maphash.Hash
	digest.SetSeed(seed)
	section, buffer := io.NewSectionReader(f.file, offset, size), make([]byte, min(size+1, 256<<10))
	for {
		count, isEnd, err := fillBuffer(ctx, section, buffer)
		_, _ = digest.Write(buffer[:count]) // It never fails.
		if isEnd || err != nil {
			return digest.Sum64(), err
		}
	}
}
