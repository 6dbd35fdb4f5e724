//go:build unix

package output

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/internal/localfs"
)

func hasHardLinks(_ *os.Root, info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

func openForCommit(parent *os.Root, info fs.FileInfo) (*os.File, error) {
	return localfs.OpenFile(parent, info.Name(), os.O_RDONLY, 0)
}

// syncEntry avoids File.Sync, which on macOS flushes the device's cache for each file.
func syncEntry(file *os.File, _ fs.FileInfo) error {
	return os.NewSyscallError("fsync", unix.Fsync(int(file.Fd())))
}

// copyLinkOwner keeps the owner of a symbolic link where that is permitted.
func copyLinkOwner(parent *os.Root, name string, old fs.FileInfo) {
	status := old.Sys().(*syscall.Stat_t)
	_ = parent.Lchown(name, int(status.Uid), int(status.Gid))
}

// copyPermissions gives file the mode and ACLs of old, and its owner and group where that is
// permitted. created describes file.
func copyPermissions(file *os.File, created fs.FileInfo, old replacedEntry) error {
	mode := mergeModes(old.info.Mode(), created.Mode())
	oldStatus, status := old.info.Sys().(*syscall.Stat_t), created.Sys().(*syscall.Stat_t)
	hasGroup := status.Gid == oldStatus.Gid || file.Chown(-1, int(oldStatus.Gid)) == nil
	if !hasGroup {
		// Another group gets no more than it had as "others".
		mode &^= 0o070 &^ (mode & 0o007 << 3)
	}
	if err := copyACLs(file, old); err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Mode() != mode {
		err = ignoreUnsupported(file.Chmod(mode))
	}
	if status.Uid != oldStatus.Uid {
		_ = file.Chown(int(oldStatus.Uid), -1) // Only a privileged process may give a file away.
	}
	return err
}

// mergeModes returns oldMode with the executable bits that createdMode calls for. New content never
// inherits the set-user-ID and set-group-ID bits of a file.
func mergeModes(oldMode, createdMode fs.FileMode) fs.FileMode {
	permissions := oldMode.Perm()
	switch {
	case oldMode.IsDir():
		return oldMode
	case createdMode&0o100 == 0:
		return permissions &^ 0o111
	case oldMode&0o100 == 0:
		return permissions | 0o100 | permissions&0o044>>2
	}
	return permissions
}

func renameEntry(oldParent *os.File, oldName string, newParent *os.File, newName string) error {
	return unix.Renameat(int(oldParent.Fd()), oldName, int(newParent.Fd()), newName)
}
