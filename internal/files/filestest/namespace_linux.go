package filestest

import (
	"os"
	"runtime"
	"syscall"
	"testing"
)

// RunInMountNamespace runs test with mounts of its own. Other goroutines reach them through rootPath.
func RunInMountNamespace(t *testing.T, test func(rootPath string)) {
	runtime.LockOSThread() // The thread ends with the test, and takes the namespace with it.
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("needs a mount namespace: %v", err)
	}
	must(0, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	test("/proc/" + must(os.Readlink("/proc/thread-self")) + "/root")
}
