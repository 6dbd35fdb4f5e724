//go:build unix

package source

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestEntryReplacedAfterListingIsNotRead(t *testing.T) {
	outside := filestest.Tree{"secret": "file:outside"}.Create(t)
	for name, replace := range map[string]func(path string) error{
		"link to outside":  func(path string) error { return os.Symlink(outside+"/secret", path) },
		"link to excluded": func(path string) error { return os.Symlink("hidden-"+filepath.Base(path), path) },
		"named pipe":       func(path string) error { return syscall.Mkfifo(path, 0o644) },
	} {
		source := filestest.Tree{"file": "file:public", "directory": "dir", "hidden-file": "file:private", "hidden-directory/x": "file:private"}.Create(t)
		opened := must(OpenTree(source, Selection{}))
		fileInfo, directoryInfo := must(os.Lstat(source+"/file")), must(os.Lstat(source+"/directory"))
		for _, path := range []string{source + "/file", source + "/directory"} {
			must(0, errors.Join(os.Remove(path), replace(path)))
		}
		entry := &Entry{Entry: manifest.Entry{Position: manifest.Position{Name: "file"}}}
		if err := entry.inspect(t.Context(), opened, opened.root, fileInfo, manifest.MaxPackedSize); err == nil || len(entry.Head) > 0 {
			t.Errorf("%s: read %q, error %v", name, entry.Head, err)
		}
		walker := &sourceWalker{Tree: opened, cursor: localfs.NewCursor(opened.root)}
		if _, entries, err := walker.openDirectory("directory", directoryInfo); err == nil {
			t.Errorf("%s: listed %v", name, entries)
		}
	}
}

// OverwriteWithRestoredTime repeats its write until the change time differs, because the file system's clock can be coarse.
func OverwriteWithRestoredTime(path, content string) {
	file := must(os.Open(path))
	defer file.Close()
	for source := must(NewFile(file)); must(getFileVersion(file)) == source.version; {
		must(0, errors.Join(os.WriteFile(path, []byte(content), 0), os.Chtimes(path, source.Info.ModTime(), source.Info.ModTime())))
	}
}

func TestChangeWithRestoredTimeIsDetected(t *testing.T) {
	path := filestest.Tree{"a": "file:old old"}.Create(t) + "/a"
	file := must(os.Open(path))
	defer file.Close()
	source := must(NewFile(file))
	must(source.Read(make([]byte, 3)))
	OverwriteWithRestoredTime(path, "new new")
	if _, err := source.Read(make([]byte, 9)); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}
