package output

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/internal/files/filestest"
)

// enterMountNamespace reruns the test in a process with private mounts, and reports whether this is
// that process.
func enterMountNamespace(t *testing.T) bool {
	const variable = "TEST_IN_MOUNT_NAMESPACE"
	if os.Getenv(variable) != "" {
		return true
	}
	command := exec.Command(must(os.Executable()), "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	output, err := command.CombinedOutput()
	if errors.Is(err, os.ErrPermission) {
		t.Skip("needs permission to create a mount namespace")
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

func TestOverwriteNeverDeletesMountedFiles(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store := new(filestest.Store)
	cid := putTree(t, store, filestest.Tree{"new": "file:new"}.Create(t))
	for _, mountPoint := range []string{"/a/mount point", ""} {
		mounted, output := filestest.Tree{"kept": "file:kept"}.Create(t), filestest.Tree{"a/mount point": "dir"}.Create(t)
		// A bind mount has the same device number as its parent.
		must(0, unix.Mount(mounted, output+mountPoint, "", unix.MS_BIND, ""))
		_, err := GetPath(t.Context(), store, cid, output, GetOptions{Overwrite: true})
		if err == nil || !strings.Contains(err.Error(), output+mountPoint+" is a mount point") {
			t.Errorf("got %v, expected an error that names the mount point", err)
		}
		must(0, unix.Unmount(output+mountPoint, 0))
		requireSameTree(t, mounted, filestest.Tree{"kept": "file:kept"}.Create(t))
	}
}

func TestOverwriteKeepsACLs(t *testing.T) {
	const accessName, defaultName = "system.posix_acl_access", "system.posix_acl_default"
	// Version 2, then the owner, user 1234, the group, the mask and others.
	acl := must(binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Permissions uint16
		ID               int32
	}{{0x01, 6, -1}, {0x02, 4, 1234}, {0x04, 0, -1}, {0x10, 4, -1}, {0x20, 0, -1}}))
	store, entries := new(filestest.Store), filestest.Tree{"d/shared": "file:x", "d/private": "file:x"}
	output := entries.Create(t)
	if err := unix.Setxattr(output+"/d/shared", accessName, acl, 0); err != nil {
		t.Skipf("the file system has no ACLs: %v", err)
	}
	must(0, unix.Setxattr(output+"/d", defaultName, acl, 0))
	must(GetPath(t.Context(), store, putTree(t, store, entries.Create(t)), output, GetOptions{Overwrite: true}))
	actual := make([]byte, len(acl))
	for path, name := range map[string]string{"/d/shared": accessName, "/d": defaultName} {
		if _, err := unix.Getxattr(output+path, name, actual); err != nil || !bytes.Equal(actual, acl) {
			t.Errorf("%s of %s is %x: %v", name, path, actual, err)
		}
	}
	if _, err := unix.Getxattr(output+"/d/private", accessName, actual); !errors.Is(err, unix.ENODATA) {
		t.Errorf("a file gained an ACL: %v", err)
	}
}
