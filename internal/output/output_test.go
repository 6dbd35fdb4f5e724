//go:build unix

package output

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestDirectoryPathAcceptsOnlyADirectory(t *testing.T) {
	store := new(filestest.Store)
	cid := putTree(t, store, filestest.Tree{"a": "file:data"}.Create(t))
	for _, suffix := range []string{"/new/", "/new//", "/new/.", "/new/child/.."} {
		parent := t.TempDir()
		if _, err := GetPath(t.Context(), store, cid, parent+suffix, GetOptions{Path: "a"}); !errors.Is(err, files.ErrNotDirectory) {
			t.Errorf("output %s: got %v, expected ErrNotDirectory", suffix, err)
		}
		if entries := must(os.ReadDir(parent)); len(entries) > 0 {
			t.Fatalf("output %s: the failed download created %v", suffix, entries)
		}
		must(GetPath(t.Context(), store, cid, parent+suffix, GetOptions{}))
		if actual := string(must(os.ReadFile(parent + "/new/a"))); actual != "data" {
			t.Errorf("output %s: got %q, expected the file's content", suffix, actual)
		}
	}
}

// limitedFile fails a write beyond its capacity in bytes, as a full disk does.
type limitedFile int64

func (capacity limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > int64(capacity) {
		return 0, syscall.ENOSPC
	}
	return len(data), nil
}

func TestFullDiskFailsTheDownload(t *testing.T) {
	for _, size := range []int{1, chunk.MaxSize + 1} {
		store := new(filestest.Store)
		cid := putBytes(t, store, filestest.MakeData(size, 1)).CID
		if _, err := GetTo(t.Context(), store, cid, limitedFile(size-1), GetOptions{}); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("size %d: got %v, expected ENOSPC", size, err)
		}
	}
}

// An errgroup cancels its context with io.EOF if one of its functions returns that.
func TestCancellationIsNeverTheEndOfTheDirectory(t *testing.T) {
	store := new(filestest.Store)
	cid := putTree(t, store, filestest.Tree{"a": "file:data"}.Create(t))
	for _, cause := range []error{io.EOF, filestest.ErrConnectionLost} {
		ctx, cancel := context.WithCancelCause(t.Context())
		directory := must(files.NewResolver(store, 0).FS(ctx, cid).Open(".")).(fs.ReadDirFile)
		cancel(cause)
		if _, err := directory.ReadDir(1); err == nil || errors.Is(err, io.EOF) {
			t.Errorf("cause %q: got %v, expected an error other than io.EOF", cause, err)
		}
		must(0, directory.Close())
	}
}
