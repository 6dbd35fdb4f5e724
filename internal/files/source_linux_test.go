package files

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"os/user"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// runInMountNamespace runs test with mounts of its own. Other goroutines reach them through rootPath.
func runInMountNamespace(t *testing.T, test func(rootPath string)) {
	runtime.LockOSThread() // The thread ends with the test, and takes the namespace with it.
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("needs a mount namespace: %v", err)
	}
	must(0, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	test("/proc/" + must(os.Readlink("/proc/thread-self")) + "/root")
}

func TestListedEntryWithoutMetadataIsAFinding(t *testing.T) {
	source := tree{"a": "file:x", "letter-1": "file:x"}.create(t)
	imagePath, mountPoint := t.TempDir()+"/image", t.TempDir()
	if output, err := exec.Command("/usr/sbin/mkfs.ext4", "-q", "-O", "^metadata_csum", "-d", source, imagePath, "4M").CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.ext4: %v: %s", err, output)
	}
	// The directory then lists "letter", which has no entry.
	must(0, os.WriteFile(imagePath, bytes.ReplaceAll(must(os.ReadFile(imagePath)), []byte("letter-1"), []byte("letter\x001")), 0))
	runInMountNamespace(t, func(rootPath string) {
		if output, err := exec.Command("mount", "-o", "loop,ro", imagePath, mountPoint).CombinedOutput(); err != nil {
			t.Skipf("needs a loop device: %v: %s", err, output)
		}
		defer func() { must(0, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) }()
		if paths := requireFindings(t, rootPath+mountPoint, Selection{Exclude: []string{"lost+found"}}); !slices.Equal(paths, []string{"letter"}) {
			t.Errorf("got findings %q, expected the damaged entry", paths)
		}
		if paths := listPublishedFiles(t, rootPath+mountPoint, Selection{Exclude: []string{"l*"}}); !slices.Equal(paths, []string{"a"}) {
			t.Errorf("published %q with the damaged entry excluded", paths)
		}
	})
}

func TestEntryRemovedAfterTheScanFailsTheUpload(t *testing.T) {
	source := tree{"a": "file:x", "b/c": "file:x", "d": "file:x"}.create(t)
	removeEntry := func(ScanSummary) error { return os.Remove(source + "/b/c") }
	if _, err := PutPath(t.Context(), DiscardSaver{}, source, PutOptions{OnScan: removeEntry}); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
	addEntry := func(ScanSummary) error { return os.WriteFile(source+"/b/e", nil, 0o644) }
	if _, err := PutPath(t.Context(), DiscardSaver{}, source, PutOptions{OnScan: addEntry}); !errors.Is(err, errChanged) {
		t.Fatalf("got %v for an added entry, expected errChanged", err)
	}
}

// putWithReplacedTail replaces a scanned file with one of the same size, modification time and head.
func putWithReplacedTail(t *testing.T, fileSystemType string) (err error) {
	mountPoint, head := t.TempDir(), strings.Repeat("x", secretScanSize)
	runInMountNamespace(t, func(rootPath string) {
		must(0, syscall.Mount("none", mountPoint, fileSystemType, 0, ""))
		defer func() { must(0, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) }()
		err = putWithReplacedFile(t, rootPath+mountPoint, head+"a", head+"b", 0)
	})
	return err
}

func TestReplacedFileIsDetectedByItsInode(t *testing.T) {
	if err := putWithReplacedTail(t, "tmpfs"); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestReplacedFileIsDetectedWithoutItsInode(t *testing.T) {
	if err := putWithReplacedTail(t, "ramfs"); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestChangeThroughSharedMappingIsDetected(t *testing.T) {
	file := must(os.OpenFile(tree{"a": "file:old old"}.create(t)+"/a", os.O_RDWR, 0))
	defer file.Close()
	mapping := must(syscall.Mmap(int(file.Fd()), 0, 7, syscall.PROT_WRITE, syscall.MAP_SHARED))
	defer func() { must(0, syscall.Munmap(mapping)) }()
	copy(mapping, "one one") // Only the first write to a clean page updates the times.
	source := must(newSourceFile(file))
	must(source.Read(make([]byte, 3)))
	copy(mapping, "two two")
	if _, err := io.ReadAll(source); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestHomeOfTheUserDatabaseIsNeverReplaced(t *testing.T) {
	home := must(user.Current()).HomeDir
	t.Chdir("/")
	for _, variable := range []string{"", t.TempDir()} {
		t.Setenv("HOME", variable)
		if info, err := inspectOutput(home, true); info != nil {
			t.Errorf("with HOME=%q, %s may be replaced: %v", variable, home, err)
		}
	}
}

func TestSourceOfBindMountedHomeIsNeverReplaced(t *testing.T) {
	output, home := tree{"homes/user/thesis": "file:x"}.create(t), t.TempDir()
	t.Setenv("HOME", home)
	runInMountNamespace(t, func(string) {
		must(0, syscall.Mount(output+"/homes/user", home, "", syscall.MS_BIND, ""))
		defer func() { must(0, syscall.Unmount(home, 0)) }()
		if _, err := inspectOutput(output, true); err == nil || !strings.Contains(err.Error(), "home directory") {
			t.Errorf("got %v, expected a refusal", err)
		}
	})
}

func TestErrorNamesTheChangeTimeAfterANewHardLink(t *testing.T) {
	source := tree{"a": "file:" + strings.Repeat("x", 2*secretScanSize)}.create(t)
	file := must(os.Open(source + "/a"))
	defer file.Close()
	scanned := must(newSourceFile(file))
	if scanned.getStableInode() == 0 {
		t.Skip("needs a file system with stable inode numbers")
	}
	linkPath := t.TempDir() + "/link"
	addHardLink := func(ScanSummary) error {
		for must(newSourceFile(file)).version == scanned.version { // The change time has a coarse resolution.
			must(0, os.Link(file.Name(), linkPath))
			must(0, os.Remove(linkPath))
		}
		return nil
	}
	if _, err := PutPath(t.Context(), DiscardSaver{}, source, PutOptions{OnScan: addHardLink}); err == nil || !strings.Contains(err.Error(), "hard link") {
		t.Errorf("got %v, expected an error that names a hard link as a cause", err)
	}
}
