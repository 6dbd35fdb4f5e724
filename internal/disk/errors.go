package disk

import (
	"errors"
	"runtime"
	"slices"
	"syscall"
)

// Windows system error codes, which package syscall does not map to their POSIX equivalents.
const (
	errorTooManyOpenFiles  syscall.Errno = 4
	errorNotEnoughMemory   syscall.Errno = 8
	errorWriteProtect      syscall.Errno = 19
	errorSharingViolation  syscall.Errno = 32
	errorLockViolation     syscall.Errno = 33
	errorHandleDiskFull    syscall.Errno = 39
	errorDiskFull          syscall.Errno = 112
	errorNoSystemResources syscall.Errno = 1450
)

// IsFull reports whether err means that the file system, or the user's share of it, has no space.
func IsFull(err error) bool {
	return hasErrno(err, syscall.ENOSPC, syscall.EDQUOT) || hasWindowsCode(err, errorHandleDiskFull, errorDiskFull)
}

// IsReadOnly reports whether err means that the file system is mounted read-only.
func IsReadOnly(err error) bool {
	return hasErrno(err, syscall.EROFS) || hasWindowsCode(err, errorWriteProtect)
}

// IsTransient reports whether err means that the process lacks a resource, such as file
// descriptors. Such an error says nothing about the file or the disk.
func IsTransient(err error) bool {
	return hasErrno(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EINTR) ||
		hasWindowsCode(err, errorTooManyOpenFiles, errorNotEnoughMemory, errorSharingViolation, errorLockViolation, errorNoSystemResources)
}

func hasErrno(err error, codes ...syscall.Errno) bool {
	return slices.ContainsFunc(codes, func(code syscall.Errno) bool { return errors.Is(err, code) })
}

func hasWindowsCode(err error, codes ...syscall.Errno) bool {
	return runtime.GOOS == "windows" && hasErrno(err, codes...)
}
