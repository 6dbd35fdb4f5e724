package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// ScanSummary describes what PutPath is about to send.
type ScanSummary struct {
	// Size is the number of content bytes. It is 0 for a pipe or a device.
	Size int64
	// ExcludedCount is the number of entries that are left out. A directory counts as one.
	ExcludedCount int
}

// PutPath saves the file or directory tree at path. A symbolic link is followed only if path
// itself is one; inside a tree, links are stored as links. A tree is scanned before anything is
// sent, and gives a *ScanError if some of its entries may not be published.
func PutPath(ctx context.Context, saver Saver, path string, options PutOptions) (PutResult, error) {
	info, err := runInterruptibly(ctx, func() (fs.FileInfo, error) { return os.Stat(path) })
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

func (u *uploader) reportScan(summary ScanSummary) error {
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

// putNamedFile saves a file that the caller has named, which can also be a pipe or a device.
func (u *uploader) putNamedFile(path string) (manifest.Content, error) {
	file, err := runInterruptibly(u.ctx, func() (*os.File, error) {
		file, err := os.Open(path)
		if err == nil {
			context.AfterFunc(u.ctx, func() { _ = file.Close() }) // The caller may have stopped waiting.
		}
		return file, err
	})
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
	source, err := newSourceFile(file)
	if err != nil {
		return manifest.Content{}, err
	}
	if !source.info.Mode().IsRegular() {
		if err := u.reportScan(ScanSummary{}); err != nil {
			return manifest.Content{}, err
		}
		return u.putUnsizedInput(name, file)
	}
	startOffset, err := file.Seek(0, io.SeekCurrent)
	if err == nil {
		err = u.reportScan(ScanSummary{Size: source.info.Size() - startOffset})
	}
	if err == nil { // OnScan may have read the same file.
		source.startOffset = startOffset
		source.readBytes, err = file.Seek(startOffset, io.SeekStart)
	}
	if err != nil {
		return manifest.Content{}, err
	}
	return u.putProtectedFile(name, source)
}

func (u *uploader) putTree(path string) (manifest.Page, error) {
	tree, err := openSourceTree(path, u.options.Selection)
	if err != nil {
		return manifest.Page{}, err
	}
	defer tree.root.Close()
	summary, err := tree.scan(u.ctx)
	if err == nil {
		err = u.reportScan(summary)
	}
	if err != nil {
		return manifest.Page{}, err
	}
	scope := u.newScopeWriter()
	builder := manifest.NewDirectoryBuilder(scope.save)
	_, err = tree.walk(u.ctx, manifest.MaxPackedSize, func(source *sourceEntry) error {
		if source.err != nil {
			return fmt.Errorf("the tree changed after it was scanned: %w", &ScanError{Findings: []Finding{source.getFinding()}})
		}
		if err := tree.scanned.markRead(tree.prefix, source); err != nil {
			return err
		}
		return u.addEntry(builder, scope, source)
	})
	if err == nil {
		err = tree.scanned.checkAllRead(tree.prefix)
	}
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
func (u *uploader) putLargeFile(tree *scopeWriter, source *sourceEntry) (manifest.Content, error) {
	input := io.MultiReader(bytes.NewReader(source.head), source.file)
	if !hasOwnScope(manifest.Content{Size: source.size}) {
		return u.putFile(source.localPath, input, tree.save)
	}
	tree.builder.AddProtectedFile(source.size)
	return u.putProtectedFile(source.localPath, input)
}

func (u *uploader) addEntry(builder *manifest.DirectoryBuilder, scope *scopeWriter, source *sourceEntry) (err error) {
	packedData := source.head
	if source.size > manifest.MaxPackedSize {
		packedData = nil
		source.Content, err = u.putLargeFile(scope, source)
		if err != nil {
			return err
		}
	}
	if u.options.OnEntry != nil {
		item := Item{Entry: source.Entry}
		item.Content.Size = source.size
		u.options.OnEntry(item)
	}
	return builder.Add(source.Entry, packedData)
}
