package control

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	// The socket has a directory of its own, so that it is private from the moment it exists.
	socketDirectoryName = "control"
	socketName          = "socket"
	// maxSocketPathSize is the smallest sun_path among the supported systems, without its NUL.
	maxSocketPathSize = 103
)

func getSocketDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, socketDirectoryName)
}

// withSocketPath calls use with a name of the socket that is valid during the call. On Linux, a
// path that is too long for a socket address goes through a descriptor of its directory.
func withSocketPath(dataDirectory string, use func(path string) error) error {
	path := filepath.Join(getSocketDirectory(dataDirectory), socketName)
	if len(path) <= maxSocketPathSize || runtime.GOOS != "linux" {
		return use(path)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), socketName))
}

func listenFile(dataDirectory string) (listener *net.UnixListener, err error) {
	directory := getSocketDirectory(dataDirectory)
	socketPath := filepath.Join(directory, socketName)
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.Chmod(directory, 0o700), disk.RemoveIfExists(disk.OS, socketPath)); err != nil {
		return nil, err
	}
	err = withSocketPath(dataDirectory, func(path string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: path})
		return err
	})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // The name that it was bound under may no longer be valid.
	if err := os.Chmod(socketPath, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}
