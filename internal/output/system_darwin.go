package output

import (
	"os"

	"golang.org/x/sys/unix"
)

func exchangePaths(first, second string) error {
	return unix.RenamexNp(first, second, unix.RENAME_SWAP)
}

// copyACLs does nothing: macOS offers its extended ACLs only through the C library.
func copyACLs(*os.File, replacedEntry) error { return nil }
