package control

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodeOfAnotherUserWithoutItsDirectoryIsReported(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can listen as another user")
	}
	directory := filepath.Join(t.TempDir(), "unmounted")
	listeners := make(chan *net.UnixListener)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and its user ID with it.
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 4747, 4747, 4747); errno != 0 {
			t.Error(errno)
		}
		listener, err := listenAbstract(directory)
		if err != nil {
			t.Error(err)
		}
		listeners <- listener
	}()
	defer (<-listeners).Close()
	err := (&Client{dataDirectory: directory}).Ping(t.Context())
	if !errors.Is(err, ErrNoNode) || !strings.Contains(err.Error(), "user 4747") || strings.Contains(err.Error(), ErrNoNode.Error()) {
		t.Errorf("got %v, expected an ErrNoNode that names the user, and does not deny that a node runs", err)
	}
}
