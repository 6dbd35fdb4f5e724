package source_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/source"
)

func TestListedEntryWithoutMetadataIsAFinding(t *testing.T) {
	sourcePath := filestest.Tree{"a": "file:x", "letter-1": "file:x"}.Create(t)
	imagePath, mountPoint := t.TempDir()+"/image", t.TempDir()
	if output, err := exec.Command("/usr/sbin/mkfs.ext4", "-q", "-O", "^metadata_csum", "-d", sourcePath, imagePath, "4M").CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.ext4: %v: %s", err, output)
	}
	// The directory then lists "letter", which has no entry.
	must(0, os.WriteFile(imagePath, bytes.ReplaceAll(must(os.ReadFile(imagePath)), []byte("letter-1"), []byte("letter\x001")), 0))
	filestest.RunInMountNamespace(t, func(rootPath string) {
		if output, err := exec.Command("mount", "-o", "loop,ro", imagePath, mountPoint).CombinedOutput(); err != nil {
			t.Skipf("needs a loop device: %v: %s", err, output)
		}
		defer func() { must(0, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) }()
		if paths := requireFindings(t, rootPath+mountPoint, source.Selection{Exclude: []string{"lost+found"}}); !slices.Equal(paths, []string{"letter"}) {
			t.Errorf("got findings %q, expected the damaged entry", paths)
		}
		if paths := listPublishedFiles(t, rootPath+mountPoint, source.Selection{Exclude: []string{"l*"}}); !slices.Equal(paths, []string{"a"}) {
			t.Errorf("published %q with the damaged entry excluded", paths)
		}
	})
}

func TestEntryRemovedAfterTheScanFailsTheUpload(t *testing.T) {
	sourcePath := filestest.Tree{"a": "file:x", "b/c": "file:x", "d": "file:x"}.Create(t)
	removeEntry := func(source.ScanSummary) error { return os.Remove(sourcePath + "/b/c") }
	if _, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, sourcePath, ingest.PutOptions{OnScan: removeEntry}); !errors.Is(err, source.ErrChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
	addEntry := func(source.ScanSummary) error { return os.WriteFile(sourcePath+"/b/e", nil, 0o644) }
	if _, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, sourcePath, ingest.PutOptions{OnScan: addEntry}); !errors.Is(err, source.ErrChanged) {
		t.Fatalf("got %v for an added entry, expected errChanged", err)
	}
}

// putWithReplacedTail replaces a scanned file with one of the same size, modification time and head.
func putWithReplacedTail(t *testing.T, fileSystemType string) (err error) {
	mountPoint, head := t.TempDir(), strings.Repeat("x", source.SecretScanSize)
	filestest.RunInMountNamespace(t, func(rootPath string) {
		must(0, syscall.Mount("none", mountPoint, fileSystemType, 0, ""))
		defer func() { must(0, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) }()
		err = putWithReplacedFile(t, rootPath+mountPoint, head+"a", head+"b", 0)
	})
	return err
}

func TestReplacedFileIsDetectedByItsInode(t *testing.T) {
	if err := putWithReplacedTail(t, "tmpfs"); !errors.Is(err, source.ErrChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestReplacedFileIsDetectedWithoutItsInode(t *testing.T) {
	if err := putWithReplacedTail(t, "ramfs"); !errors.Is(err, source.ErrChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestErrorNamesTheChangeTimeAfterANewHardLink(t *testing.T) {
	sourcePath := filestest.Tree{"a": "file:" + strings.Repeat("x", 2*source.SecretScanSize)}.Create(t)
	file := must(os.Open(sourcePath + "/a"))
	defer file.Close()
	scanned := must(source.NewFile(file))
	if scanned.GetStableInode() == 0 {
		t.Skip("needs a file system with stable inode numbers")
	}
	linkPath := t.TempDir() + "/link"
	addHardLink := func(source.ScanSummary) error {
		for must(source.NewFile(file)).HasVersionOf(scanned) { // The change time has a coarse resolution.
			must(0, os.Link(file.Name(), linkPath))
			must(0, os.Remove(linkPath))
		}
		return nil
	}
	if _, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, sourcePath, ingest.PutOptions{OnScan: addHardLink}); err == nil || !strings.Contains(err.Error(), "hard link") {
		t.Errorf("got %v, expected an error that names a hard link as a cause", err)
	}
}
