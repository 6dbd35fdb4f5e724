package output

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/windows"
)

func exchangePaths(string, string) error { return errors.ErrUnsupported }

func hasHardLinks(parent *os.Root, info fs.FileInfo) bool {
	file, err := parent.Open(info.Name())
	if err != nil {
		return true
	}
	defer file.Close()
	var status windows.ByHandleFileInformation
	return windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &status) != nil || status.NumberOfLinks > 1
}

// openForCommit opens a file with the write access that FlushFileBuffers needs.
func openForCommit(parent *os.Root, info fs.FileInfo) (*os.File, error) {
	if info.IsDir() {
		return parent.Open(info.Name())
	}
	return parent.OpenFile(info.Name(), os.O_RDWR, 0)
}

// syncEntry skips directories, which the NTFS log makes durable in order.
func syncEntry(file *os.File, info fs.FileInfo) error {
	if info.IsDir() {
		return nil
	}
	return file.Sync()
}

func copyLinkOwner(*os.Root, string, fs.FileInfo) {}

// copyPermissions gives file the access control list of old, and its owner where that is permitted.
func copyPermissions(file *os.File, _ fs.FileInfo, old replacedEntry) error {
	oldPath := filepath.Join(old.parent.Name(), old.info.Name())
	descriptor, err := windows.GetNamedSecurityInfo(oldPath, windows.SE_FILE_OBJECT, windows.OWNER_SECURITY_INFORMATION|windows.DACL_SECURITY_INFORMATION)
	if err != nil || descriptor == nil {
		return ignoreUnsupported(err)
	}
	list, _, err := descriptor.DACL()
	if errors.Is(err, windows.ERROR_OBJECT_NOT_FOUND) {
		return nil // FAT has no access control lists.
	}
	control, _, controlErr := descriptor.Control()
	if err := errors.Join(err, controlErr); err != nil {
		return err
	}
	var inheritance windows.SECURITY_INFORMATION = windows.UNPROTECTED_DACL_SECURITY_INFORMATION
	if control&windows.SE_DACL_PROTECTED != 0 {
		inheritance = windows.PROTECTED_DACL_SECURITY_INFORMATION
	}
	err = windows.SetNamedSecurityInfo(file.Name(), windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION|inheritance, nil, nil, list, nil)
	if owner, _, ownerErr := descriptor.Owner(); ownerErr == nil {
		// Only a privileged process may give a file away.
		_ = windows.SetNamedSecurityInfo(file.Name(), windows.SE_FILE_OBJECT, windows.OWNER_SECURITY_INFORMATION, owner, nil, nil, nil)
	}
	return ignoreUnsupported(err)
}

func renameEntry(oldParent *os.File, oldName string, newParent *os.File, newName string) error {
	return os.Rename(filepath.Join(oldParent.Name(), oldName), filepath.Join(newParent.Name(), newName))
}

// getInodeVersion has only the creation time, because the change time needs an open file.
func getInodeVersion(info fs.FileInfo) (inode uint64, changeTime int64) {
	return 0, info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()
}
