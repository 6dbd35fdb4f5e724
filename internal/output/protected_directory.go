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
	resolved := localfs.ResolvePath(path)
	protectedPaths, err := listProtectedPaths()
	var protected []fs.FileInfo
	for _, protectedPath := range protectedPaths {
		if _, isInside := localfs.FindRelativePath(resolved, localfs.ResolvePath(protectedPath)); isInside {
			return refusal
		}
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

// listProtectedPaths returns the working directory and the caller's home directories, of which the
// environment and the user database can name different ones. The error says that one of the two is unknown.
func listProtectedPaths() (paths []string, err error) {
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
	// os.Getwd fails in a directory that the user may not search.
	workingDirectory, workingErr := syscall.Getwd()
	if workingErr == nil {
		paths = append(paths, workingDirectory)
	} else if !errors.Is(workingErr, fs.ErrNotExist) {
		err = os.NewSyscallError("getwd", workingErr)
	}
	return paths, err
}
