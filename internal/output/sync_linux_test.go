package output

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestSyncLeavesMountsUnchanged(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	f := newSyncFixture(t, filestest.Tree{"extra/mount": "dir", "extra/file": "file:1", "listed": "dir"})
	mounted := filestest.Tree{"kept": "file:kept"}.Create(t)
	for _, name := range []string{"/extra/mount", "/listed"} {
		must(0, unix.Mount(mounted, f.path+name, "", unix.MS_BIND, ""))
		defer func() { _ = unix.Unmount(f.path+name, 0) }()
	}
	f.options.Delete = true
	if _, err := f.runSync(f.publishTree(filestest.Tree{"listed/new": "file:new", "new": "file:new"})); !errors.Is(err, ErrConflict) {
		t.Errorf("got %v, expected ErrConflict", err)
	}
	f.requireTree(filestest.Tree{"extra/mount/kept": "file:kept", "listed/kept": "file:kept", "new": "file:new"})
}

func TestSyncOnAFullDiskKeepsTheOldFiles(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	f, old := newSyncFixture(t, nil), filestest.Tree{"file": makeFile(600_000, 1), "extra": "file:1"}
	must(0, unix.Mount("tmpfs", f.path, "tmpfs", 0, "size=1m"))
	defer func() { _ = unix.Unmount(f.path, 0) }()
	f.options.Delete = true
	must(f.runSync(f.publishTree(old)))
	if _, err := f.runSync(f.publishTree(filestest.Tree{"file": makeFile(600_000, 2)})); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v, expected ENOSPC", err)
	}
	f.requireTree(old)
}

func TestOutputIsSparse(t *testing.T) {
	store, data := new(filestest.Store), make([]byte, 3*chunk.MaxSize+100)
	copy(data[chunk.MaxSize+5000:], "data")
	cid, output := putBytes(t, store, data).CID, filepath.Join(t.TempDir(), "output")
	for _, isResumed := range []bool{false, true} {
		if isResumed {
			must(0, os.Remove(output))
			interruptCompleteDownload(t, store, cid, output)
			partial := must(os.OpenFile(must(filepath.Glob(output + PartialSuffix + "/????????????????*"))[0], os.O_WRONLY, 0))
			must(partial.WriteAt([]byte("stale"), chunk.MaxSize))
			must(0, partial.Close())
		}
		must(GetPath(t.Context(), store, cid, output, GetOptions{}))
		allocatedSize := must(os.Stat(output)).Sys().(*syscall.Stat_t).Blocks * 512
		if !bytes.Equal(must(os.ReadFile(output)), data) || allocatedSize > chunk.MaxSize/2 {
			t.Errorf("isResumed %t: the output differs, or allocates %d bytes for 4", isResumed, allocatedSize)
		}
	}
}

func TestTreeDeeperThanTheDescriptorLimitIsReplaced(t *testing.T) {
	store, source, output := new(filestest.Store), t.TempDir(), filepath.Join(t.TempDir(), "output")
	root := must(os.OpenRoot(source))
	defer root.Close()
	const depth = 200
	directory := strings.Repeat("a/", depth)
	must(0, errors.Join(root.MkdirAll(directory, 0o755), root.WriteFile(directory+"bb", []byte("data"), 0o644)))
	cid := putTree(t, store, source)
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: depth, Max: limit.Max}))
	defer func() { must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	for range 2 {
		must(GetPath(t.Context(), store, cid, output, GetOptions{Overwrite: true}))
	}
	if result := must(Sync(t.Context(), store, cid, output, SyncOptions{})); result != (SyncResult{UnchangedCount: 1}) {
		t.Errorf("got %+v, expected one unchanged file", result)
	}
}
