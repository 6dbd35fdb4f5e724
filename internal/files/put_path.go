package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// smallFileLookahead is the number of small files that are read at once. It hides the latency of
// a cold disk in at most 16 MiB.
const smallFileLookahead = 16

// PutPath saves the file or directory tree at path. A symbolic link is followed only if path
// itself is one; inside a tree, links are stored as links.
func PutPath(ctx context.Context, saver Saver, path string, options PutOptions) (PutResult, error) {
	info, err := os.Stat(path)
	if err != nil {
		return PutResult{}, err
	}
	u := newUploader(ctx, saver, options)
	if !info.IsDir() {
		content, err := u.putFileAt(path)
		return u.finish(content.Link.CID, content.Size, err)
	}
	root, err := u.putDirectory(path)
	return u.finish(root.Link.CID, root.Totals.Size, err)
}

// MeasurePath returns the number of content bytes that PutPath would save.
func MeasurePath(ctx context.Context, path string) (int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	if !info.IsDir() {
		return info.Size(), nil
	}
	var size int64
	err = walkSource(path, "", func(_ manifest.Position, entry fs.DirEntry) error {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			size += info.Size()
		}
		return ctx.Err()
	})
	return size, err
}

// walkSource visits the entries below root/directory in the order of manifest.Position.Compare.
func walkSource(root, directory string, visit func(manifest.Position, fs.DirEntry) error) error {
	entries, err := os.ReadDir(joinSourcePath(root, directory))
	if err != nil {
		return err
	}
	var subdirectories []string
	for _, entry := range entries {
		position := manifest.Position{Directory: directory, Name: entry.Name()}
		if err := visit(position, entry); err != nil {
			return err
		}
		if entry.IsDir() {
			subdirectories = append(subdirectories, position.Path())
		}
	}
	for _, subdirectory := range subdirectories {
		if err := walkSource(root, subdirectory, visit); err != nil {
			return err
		}
	}
	return nil
}

// joinSourcePath does not clean root, which would change the meaning of "link/..".
func joinSourcePath(root, path string) string {
	if !os.IsPathSeparator(root[len(root)-1]) {
		root += string(filepath.Separator)
	}
	return root + filepath.FromSlash(path)
}

// sourceEntry is a directory entry as read from disk.
type sourceEntry struct {
	entry      manifest.Entry
	packedData []byte
	isLarge    bool
	err        error
}

func (u *uploader) putDirectory(root string) (manifest.Page, error) {
	builder := manifest.NewDirectoryBuilder(u.startSave)
	reads := make(chan chan sourceEntry, smallFileLookahead)
	addNext := func() error {
		source := <-<-reads
		if source.err == nil && source.isLarge {
			source.entry.Content, source.err = u.putFileAt(joinSourcePath(root, source.entry.Path()))
		}
		if source.err != nil {
			return source.err
		}
		return builder.Add(source.entry, source.packedData)
	}
	err := walkSource(root, "", func(position manifest.Position, entry fs.DirEntry) error {
		if len(reads) == cap(reads) {
			if err := addNext(); err != nil {
				return err
			}
		}
		result := make(chan sourceEntry, 1)
		reads <- result
		go func() {
			source := sourceEntry{entry: manifest.Entry{Position: position}}
			source.err = source.read(joinSourcePath(root, position.Path()), entry.Type())
			result <- source
		}()
		return context.Cause(u.window.ctx)
	})
	for err == nil && len(reads) > 0 {
		err = addNext()
	}
	if err != nil {
		return manifest.Page{}, err
	}
	return builder.Finish()
}

func (s *sourceEntry) read(path string, mode fs.FileMode) (err error) {
	switch mode.Type() {
	case fs.ModeDir:
		s.entry.Type = manifest.EntryDirectory
		return nil
	case fs.ModeSymlink:
		s.entry.Type = manifest.EntrySymlink
		s.entry.Target, err = os.Readlink(path)
		s.entry.Target = filepath.ToSlash(s.entry.Target)
		return err
	case 0:
		return s.readFile(path)
	}
	return fmt.Errorf("%s is a socket, device or named pipe: only regular files, directories and symbolic links can be stored", path)
}

func (s *sourceEntry) readFile(path string) error {
	file, info, err := openSource(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info.Mode()&0o100 != 0 {
		s.entry.Type = manifest.EntryExecutable
	}
	if s.isLarge = info.Size() > manifest.MaxPackedSize; s.isLarge {
		return nil
	}
	s.packedData = make([]byte, info.Size())
	readSize, err := io.ReadFull(file, s.packedData)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	if err := rejectPrivateKey(path, s.packedData); err != nil {
		return err
	}
	return checkUnchanged(file, info, int64(readSize))
}

func (u *uploader) putFileAt(path string) (manifest.Content, error) {
	file, info, err := openSource(path)
	if err != nil {
		return manifest.Content{}, err
	}
	defer file.Close()
	content, err := u.putFile(path, file)
	if err != nil || !info.Mode().IsRegular() {
		return content, err
	}
	return content, checkUnchanged(file, info, content.Size)
}

func openSource(path string) (*os.File, fs.FileInfo, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// checkUnchanged fails if the bytes read may mix two versions of the file.
func checkUnchanged(file *os.File, before fs.FileInfo, readSize int64) error {
	after, err := file.Stat()
	if err != nil {
		return err
	}
	if after.Size() != readSize || before.Size() != readSize || !after.ModTime().Equal(before.ModTime()) {
		return fmt.Errorf("%s changed while it was being read", file.Name())
	}
	return nil
}
