package voter

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// CreateCheckpointDirectory returns a private directory in memory, or "" if the machine has none. It does
// not depend on the environment, so that every process of a node finds the same one.
func CreateCheckpointDirectory() string {
	path := fmt.Sprintf("/dev/shm/lumen-%d", os.Geteuid())
	_ = os.Mkdir(path, 0o700) // The checks below cover an existing directory too.
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if unix.Lstat(path, &status) != nil || status.Mode != unix.S_IFDIR|0o700 || int(status.Uid) != os.Geteuid() ||
		unix.Statfs(path, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return ""
	}
	return path
}

// GetFileVersion returns a value that every write, copy and restoration of the file changes. It uses the
// change time, which no program can set.
func GetFileVersion(info fs.FileInfo) (version string, changeTime time.Time) {
	status, isNative := info.Sys().(*syscall.Stat_t)
	if !isNative {
		return "", time.Time{}
	}
	return fmt.Sprint(status.Ino, status.Size, status.Ctim.Nano()), time.Unix(0, status.Ctim.Nano())
}
