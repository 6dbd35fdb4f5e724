package output

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func exchangePaths(first, second string) error {
	return unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE)
}

// copyACLs makes the ACLs of file those of old, which removes any that file has inherited.
func copyACLs(file *os.File, old replacedEntry) error {
	// O_PATH needs no read permission, but its attributes can be read only through /proc.
	source, err := old.parent.OpenFile(old.info.Name(), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer source.Close()
	sourcePath := fmt.Sprintf("/proc/self/fd/%d", source.Fd())
	// Most files have no extended attribute, which two calls show.
	sourceSize, sourceErr := unix.Listxattr(sourcePath, nil)
	size, err := unix.Flistxattr(int(file.Fd()), nil)
	if sourceErr == nil && err == nil && sourceSize+size == 0 {
		return nil
	}
	for _, name := range []string{"system.posix_acl_access", "system.posix_acl_default", "system.nfs4_acl"} {
		if err := copyAttribute(file, sourcePath, name); ignoreUnsupported(err) != nil && !errors.Is(err, unix.ENODATA) {
			return fmt.Errorf("copy the ACL of %s: %w", source.Name(), err)
		}
	}
	return nil
}

func copyAttribute(file *os.File, sourcePath, name string) error {
	size, err := unix.Getxattr(sourcePath, name, nil)
	if errors.Is(err, unix.ENODATA) {
		return unix.Fremovexattr(int(file.Fd()), name)
	}
	if err != nil {
		return err
	}
	value := make([]byte, size)
	size, err = unix.Getxattr(sourcePath, name, value)
	if err != nil {
		return err
	}
	return unix.Fsetxattr(int(file.Fd()), name, value[:size], 0)
}

func syncFileSystem(directory *os.Root) error {
	file, err := directory.Open(".")
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
}
