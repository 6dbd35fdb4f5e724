//go:build unix && !linux && !darwin

package output

import (
	"errors"
	"os"
)

func exchangePaths(string, string) error { return errors.ErrUnsupported }

// copyACLs does nothing: these systems offer ACLs only through the C library.
func copyACLs(*os.File, replacedEntry) error { return nil }
