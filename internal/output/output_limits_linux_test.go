package output

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestOutputInALowerOverlayLayerIsReplaced(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, base := new(filestest.Store), t.TempDir()
	cid := putTree(t, store, filestest.Tree{"new": "file:new"}.Create(t))
	must(0, unix.Mount("tmpfs", base, "tmpfs", 0, ""))
	defer func() { _ = unix.Unmount(base, unix.MNT_DETACH) }()
	for _, name := range []string{"lower/empty", "lower/old/subdirectory", "upper", "work", "merged"} {
		must(0, os.MkdirAll(filepath.Join(base, name), 0o755))
	}
	options := fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work,redirect_dir=off", base)
	if err := unix.Mount("overlay", base+"/merged", "overlay", 0, options); err != nil {
		t.Skipf("needs overlayfs: %v", err)
	}
	for name, overwrite := range map[string]bool{"empty": false, "old": true} {
		output := filepath.Join(base, "merged", name)
		_, err := GetPath(t.Context(), store, cid, output, GetOptions{Overwrite: overwrite})
		if err != nil || putTree(t, store, output) != cid {
			t.Errorf("%s: the download failed or differs: %v", name, err)
		}
	}
}

func TestOutputIsExclusiveWithoutFileLocks(t *testing.T) {
	tryLock = func(*flock.Flock) (bool, error) { return false, syscall.ENOLCK }
	defer func() { tryLock = (*flock.Flock).TryLock }()
	store, output := new(filestest.Store), filepath.Join(t.TempDir(), "output")
	cid := putBytes(t, store, []byte("content")).CID
	running := must(openPartialOutput(output, files.Item{}))
	if _, err := GetPath(t.Context(), store, cid, output, GetOptions{}); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("a concurrent download returned %v, expected disk.ErrLocked", err)
	}

	exited := exec.Command("true")
	must(0, errors.Join(exited.Run(), running.root.Close()))
	must(0, os.Rename(running.ownerPath, filepath.Join(running.path, fmt.Sprintf("%s%d-0", getHostPrefix(), exited.Process.Pid))))
	must(GetPath(t.Context(), store, cid, output, GetOptions{}))
	if entries := must(os.ReadDir(filepath.Dir(output))); len(entries) != 1 || string(must(os.ReadFile(output))) != "content" {
		t.Errorf("the output's parent has %v", entries)
	}
}

func TestNameThatTheFileSystemCallsAbsentIsUnsupported(t *testing.T) {
	root := must(os.OpenRoot(filestest.Tree{"parent": "dir"}.Create(t)))
	defer root.Close()
	cursor := localfs.NewCursor(root)
	defer cursor.Close()
	file := &outputFile{position: manifest.Position{Directory: "parent", Name: "12:30"}}
	for _, hasParent := range []bool{true, false} {
		err := file.create(cursor, func(*os.Root, string) error { return &fs.PathError{Err: syscall.ENOENT} })
		if errors.Is(err, ErrUnsupportedEntry) != hasParent {
			t.Errorf("hasParent %t: got %v", hasParent, err)
		}
		_ = root.Remove("parent")
	}
}
