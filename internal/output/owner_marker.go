package output

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

// ownerPrefix starts the name of an owner marker, which continues with "HOST-PID-NONCE".
const ownerPrefix = "owner-"

func isLockingUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.ENOLCK)
}

// createOwnerMarker locks directory on a file system without locks. Each contender creates its marker
// before it looks for others, so at most one succeeds. Removing the marker at path releases the lock.
func createOwnerMarker(directory string) (path string, err error) {
	path = filepath.Join(directory, fmt.Sprintf("%s%d-%x", getHostPrefix(), os.Getpid(), rand.Uint64()))
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return "", err
	}
	if err := checkOwnerMarkers(directory, path); err != nil {
		return "", errors.Join(err, os.Remove(path))
	}
	return path, nil
}

// checkOwnerMarkers fails if directory has a marker, other than ownPath, of a process that may be running.
func checkOwnerMarkers(directory, ownPath string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		switch {
		case !strings.HasPrefix(entry.Name(), ownerPrefix) || path == ownPath:
		case hasOwnerExited(entry.Name()):
			_ = os.Remove(path) // Another contender may be first.
		default:
			return fmt.Errorf("%w (if no download is running on any machine, delete %s)", disk.ErrLocked, path)
		}
	}
	return err
}

// getHostPrefix distinguishes the hosts and PID namespaces that share a file system.
func getHostPrefix() string {
	hostname, _ := os.Hostname()
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return fmt.Sprintf("%s%.16s-", ownerPrefix, chunk.Sum([]byte(hostname+namespace)))
}

// hasOwnerExited is false for the marker of another host.
func hasOwnerExited(name string) bool {
	var pid int
	if _, err := fmt.Sscanf(name, getHostPrefix()+"%d-", &pid); err != nil {
		return false
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return runtime.GOOS == "windows"
	}
	defer func() { _ = process.Release() }()
	return errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone)
}
