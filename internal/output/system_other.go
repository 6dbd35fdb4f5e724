//go:build !linux

package output

import (
	"errors"
	"os"
)

func syncFileSystem(*os.Root) error { return errors.ErrUnsupported }
