package ingest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/source"
)

// PutPath saves the file or directory tree at path. A symbolic link is followed only if path
// itself is one; inside a tree, links are stored as links. A tree is scanned before anything is
// sent, and gives a *ScanError if some of its entries may not be published.
func PutPath(ctx context.Context, saver Saver, path string, options PutOptions) (PutResult, error) {
	info, err := source.RunInterruptibly(ctx, func() (fs.FileInfo, error) { return os.Stat(path) })
	if err != nil {
		return PutResult{}, err
	}
	u := newUploader(ctx, saver, options)
	if !info.IsDir() {
		content, err := u.putNamedFile(path)
		return u.finish(content.Link.CID, content.Size, err)
	}
	root, err := u.putTree(path)
	return u.finish(root.Link.CID, root.Totals.Size, err)
}

func (u *uploader) reportScan(summary source.ScanSummary) error {
	if u.options.OnScan == nil {
		return nil
	}
	err := u.options.OnScan(summary)
	if !errors.Is(err, ErrSkipParity) {
		return err
	}
	u.options.OmitParity = true
	u.parityErr = err
	return nil
}

// openNamedFile opens a file that the caller has named, which can also be a pipe or a device.
func (u *uploader) openNamedFile(path string) (*os.File, error) {
	return source.RunInterruptibly(u.ctx, func() (*os.File, error) {
		file, err := os.Open(path)
		if err == nil {
			context.AfterFunc(u.ctx, func() { _ = file.Close() }) // The caller may have stopped waiting.
		}
		return file, err
	})
}

func (u *uploader) putNamedFile(path string) (manifest.Content, error) {
	file, err := u.openNamedFile(path)
	if err != nil {
		return manifest.Content{}, err
	}
	defer file.Close()
	return u.putOpenFile(path, file)
}

// putInput checks a regular file, such as redirected standard input, like one that the caller has named.
func (u *uploader) putInput(name string, reader io.Reader) (manifest.Content, error) {
	// procfs and sysfs report a size of 0 or one page for any content.
	if file, isFile := reader.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Size() != 0 && info.Size() != int64(os.Getpagesize()) {
			return u.putOpenFile(name, file)
		}
	}
	return u.putUnsizedInput(name, reader)
}

// putOpenFile saves file from its current offset to its end.
func (u *uploader) putOpenFile(name string, file *os.File) (manifest.Content, error) {
	input, err := source.NewFile(file)
	if err != nil {
		return manifest.Content{}, err
	}
	if !input.Info.Mode().IsRegular() {
		if err := u.reportScan(source.ScanSummary{}); err != nil {
			return manifest.Content{}, err
		}
		return u.putUnsizedInput(name, file)
	}
	startOffset, err := file.Seek(0, io.SeekCurrent)
	if err == nil {
		err = u.reportScan(source.ScanSummary{Size: input.Info.Size() - startOffset})
	}
	if err == nil { // OnScan may have read the same file.
		err = input.SetStartOffset(startOffset)
	}
	if err != nil {
		return manifest.Content{}, err
	}
	return u.putProtectedFile(name, input)
}

func (u *uploader) putTree(path string) (manifest.Page, error) {
	tree, err := source.OpenTree(path, u.options.Selection)
	if err != nil {
		return manifest.Page{}, err
	}
	defer tree.Close()
	summary, err := u.scanTree(tree, func(*source.Entry) {})
	if err == nil {
		err = u.reportScan(summary)
	}
	if err != nil {
		return manifest.Page{}, err
	}
	scope := u.newScopeWriter()
	builder := manifest.NewDirectoryBuilder(scope.save)
	err = tree.ReadEntries(u.ctx, func(entry *source.Entry) error { return u.addEntry(builder, scope, entry) })
	if err != nil {
		return manifest.Page{}, err
	}
	root, err := builder.Finish()
	if err != nil {
		return manifest.Page{}, err
	}
	return root, scope.finish()
}

// putLargeFile saves a file of a tree that is not packed.
func (u *uploader) putLargeFile(tree *scopeWriter, entry *source.Entry) (manifest.Content, error) {
	input := io.MultiReader(bytes.NewReader(entry.Head), entry.File)
	if !files.HasOwnScope(manifest.Content{Size: entry.Size}) {
		return u.putFile(entry.LocalPath, input, tree.save)
	}
	tree.builder.AddProtectedFile(entry.Size)
	return u.putProtectedFile(entry.LocalPath, input)
}

func (u *uploader) addEntry(builder *manifest.DirectoryBuilder, scope *scopeWriter, entry *source.Entry) (err error) {
	packedData := entry.Head
	if entry.Size > manifest.MaxPackedSize {
		packedData = nil
		entry.Content, err = u.putLargeFile(scope, entry)
		if err != nil {
			return err
		}
	}
	if u.options.OnEntry != nil {
		item := files.Item{Entry: entry.Entry}
		item.Content.Size = entry.Size
		u.options.OnEntry(item)
	}
	return builder.Add(entry.Entry, packedData)
}
