package output

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestOverwriteReplacesAReadOnlyDirectory(t *testing.T) {
	store, source := new(filestest.Store), filestest.Tree{"new": "file:new"}.Create(t)
	cid, output := putTree(t, store, source), filestest.Tree{"old": "file:old"}.Create(t)
	must(0, os.Chmod(output, 0o555))
	t.Cleanup(func() { _ = os.Chmod(output, 0o755) })
	result := make(chan error)
	go func() {
		// Without capabilities, modes bind root too. The locked thread exits with the goroutine.
		runtime.LockOSThread()
		var capabilities [2]unix.CapUserData
		must(0, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
		_, err := GetPath(t.Context(), store, cid, output, GetOptions{Overwrite: true})
		result <- err
	}()
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	requireSameTree(t, output, source)
	if mode := must(os.Stat(output)).Mode().Perm(); mode != 0o555 {
		t.Fatalf("mode is %04o, expected 0555", mode)
	}
}
