package localfs

import (
	"io/fs"
	"os"
)

// OpenFile is parent.OpenFile for a file of any size.
func OpenFile(parent *os.Root, name string, flag int, mode fs.FileMode) (*os.File, error) {
	return parent.OpenFile(name, flag|largeFileFlag, mode)
}
