package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

var errChanged = errors.New("changed while it was being read")

// sourceFile reads a regular file to its end, and fails if the bytes may mix two versions of it.
type sourceFile struct {
	file      *os.File
	info      fs.FileInfo
	version   fileVersion
	readBytes int64
}

// fileVersion differs after every write. No program can set the change time.
type fileVersion struct{ size, modificationTime, changeTime int64 }

func newSourceFile(file *os.File) (*sourceFile, error) {
	info, err := file.Stat()
	source := &sourceFile{file: file, info: info}
	if err == nil && info.Mode().IsRegular() {
		source.version, err = getFileVersion(file)
	}
	return source, err
}

// Read returns io.EOF together with the last bytes, once a further read has confirmed the end.
func (f *sourceFile) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer)
	f.readBytes += int64(count)
	if err == nil && f.readBytes == f.info.Size() {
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

func (f *sourceFile) checkUnchanged(isEnd bool) error {
	current, err := getFileVersion(f.file)
	size := f.info.Size()
	switch {
	case err != nil:
		return err
	case current != f.version || current.size != size:
		return errChanged
	case f.readBytes > size || (isEnd && f.readBytes < size):
		return fmt.Errorf("does not have the %d bytes that the file system reports: upload a copy of it", size)
	}
	return nil
}
