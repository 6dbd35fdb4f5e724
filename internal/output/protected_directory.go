package output

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/lumen-archive/lumen/internal/localfs"
)

// checkUnprotected catches an output such as "." or "~" that was meant as the parent. Overwriting it
// would delete everything in it.
func checkUnprotected(path string, output fs.FileInfo, overwrite bool) error {
	if !output.IsDir() {
		return nil
	}
	refusal := fmt.Errorf("output %s is or contains the working or home directory, and is never replaced: name the file or directory to create", path)
	protectedPaths, err := listProtectedPaths()
	if containsAnyPath(path, protectedPaths) {
		return refusal
	}
	var protected []fs.FileInfo
	for _, protectedPath := range protectedPaths {
		if info, err := os.Stat(protectedPath); err == nil {
			protected = append(protected, info)
		}
	}
	switch {
	case !overwrite:
		return nil
	case err != nil:
		return fmt.Errorf("output %s is not replaced, because it may contain the working or home directory: %w", path, err)
	}
	// The path of a bind mount does not lead through its source.
	return filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil && slices.ContainsFunc(protected, func(other fs.FileInfo) bool { return os.SameFile(info, other) }) {
			return refusal
		}
		return nil
	})
}

func containsAnyPath(directory string, paths []string) bool {
	resolved := localfs.ResolvePath(directory)
	return slices.ContainsFunc(paths, func(path string) bool {
		_, isInside := localfs.FindRelativePath(resolved, localfs.ResolvePath(path))
		return isInside
	})
}

// listHomeDirectories returns the caller's home directories, of which the environment and the user database can
// name different ones. The error says that none is known.
func listHomeDirectories() (paths []string, err error) {
	if home, err := os.UserHomeDir(); err == nil {
		paths = append(paths, home)
	}
	if account, accountErr := user.Current(); accountErr == nil {
		paths = append(paths, account.HomeDir)
	} else if _, hasNoAccount := errors.AsType[user.UnknownUserIdError](accountErr); !hasNoAccount && len(paths) == 0 {
		err = fmt.Errorf("HOME is not set, and the user database is unavailable: %w", accountErr)
	}
	if name := os.Getenv("SUDO_USER"); name != "" {
		if account, err := user.Lookup(name); err == nil {
			paths = append(paths, account.HomeDir)
		}
	}
	return paths, err
}

// listProtectedPaths returns the working and home directories. The error says that one of the two is unknown.
func listProtectedPaths() (paths []string, err error) {
	paths, err = listHomeDirectories()
	// os.Getwd fails in a directory that the user may not search.
	workingDirectory, workingErr := syscall.Getwd()
	if workingErr == nil {
		paths = append(paths, workingDirectory)
	} else if !errors.Is(workingErr, fs.ErrNotExist) {
		err = os.NewSyscallError("getwd", workingErr)
	}
	return paths, err
}
