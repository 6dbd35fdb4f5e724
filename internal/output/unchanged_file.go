package output

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
)

// maxConcurrentComparisons is the number of chunks of one file that are hashed at once.
const maxConcurrentComparisons = 4

var errContentDiffers = errors.New("the old file's content differs")

// destination decides what becomes of the files of a treeWriter. Its methods are called concurrently.
type destination interface {
	// keepFile is called in place of any write if the old file has the content. After false, the file is written.
	keepFile(file *outputFile) (isKept bool)
	// completeFile is called once every byte of file has been written.
	completeFile(file *outputFile)
}

// setOldFile records the entry that the old copy has at the position of file. info is nil if it has none.
func (o *outputFile) setOldFile(info fs.FileInfo) {
	o.hasOldFile = info != nil && info.Mode().IsRegular()
	o.isComparable = o.hasOldFile && !o.exists && info.Size() == o.size && canKeepMode(info.Mode(), o.mode)
}

// canKeepMode reports whether replacing a file of oldMode by one that is created with newMode would leave its mode unchanged.
func canKeepMode(oldMode, newMode fs.FileMode) bool {
	if runtime.GOOS == "windows" {
		return oldMode&0o200 != 0 // A read-only file cannot be synced.
	}
	return oldMode&(fs.ModeSetuid|fs.ModeSetgid) == 0 && oldMode&0o100 == newMode&0o100
}

// keepIfEqual keeps the old file if it has data, which is the whole verified content of file.
func (w *treeWriter) keepIfEqual(oldCursor *localfs.Cursor, file *outputFile, data []byte) (isKept bool) {
	return file.getOldFile().hasData(oldCursor, data, 0) && w.destination.keepFile(file)
}

// keepIfHashesMatch keeps the old file if each of its ranges has the key of the chunk that item has there.
func (w *treeWriter) keepIfHashesMatch(file *outputFile, item files.Item) (isKept bool, err error) {
	oldCursor := localfs.NewCursor(w.old.parent)
	defer oldCursor.Close()
	old, err := file.getOldFile().openExisting(oldCursor, os.O_RDONLY|localfs.NonblockingFlag)
	if err != nil {
		return false, nil // An unreadable file is replaced.
	}
	defer old.Close()
	comparisons, ctx := errgroup.WithContext(w.window.Context)
	comparisons.SetLimit(maxConcurrentComparisons)
	for offset := int64(0); offset < file.size && ctx.Err() == nil; {
		var e files.Extent
		if e, err = w.resolver.FindAllowedExtent(w.window.Context, item, offset); err != nil {
			break
		}
		fileOffset := offset
		comparisons.Go(func() error {
			buffer := chunkbuffer.Allocate(e.Length)
			defer chunkbuffer.Release(buffer)
			if count, _ := old.ReadAt(buffer, fileOffset); count < e.Length || chunk.Sum(buffer) != e.Link.CID.Key {
				return errContentDiffers
			}
			return nil
		})
		offset += int64(e.Length)
	}
	isEqual := comparisons.Wait() == nil
	if err = errors.Join(err, context.Cause(w.window.Context)); err != nil {
		return false, err
	}
	return isEqual && w.destination.keepFile(file), nil
}
