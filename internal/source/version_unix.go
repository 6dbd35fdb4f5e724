//go:build unix

package source

import (
	"os"

	"golang.org/x/sys/unix"
)

func getFileVersion(file *os.File) (fileVersion, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fileVersion{size: status.Size, modificationTime: status.Mtim.Nano(), changeTime: status.Ctim.Nano()}, err
}
