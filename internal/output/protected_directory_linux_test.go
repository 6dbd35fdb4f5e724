package output

import (
	"os/user"
	"strings"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestHomeOfTheUserDatabaseIsNeverReplaced(t *testing.T) {
	home := must(user.Current()).HomeDir
	t.Chdir("/")
	for _, variable := range []string{"", t.TempDir()} {
		t.Setenv("HOME", variable)
		if info, err := inspectOutput(home, true); info != nil {
			t.Errorf("with HOME=%q, %s may be replaced: %v", variable, home, err)
		}
	}
}

func TestSourceOfBindMountedHomeIsNeverReplaced(t *testing.T) {
	output, home := filestest.Tree{"homes/user/thesis": "file:x"}.Create(t), t.TempDir()
	t.Setenv("HOME", home)
	filestest.RunInMountNamespace(t, func(string) {
		must(0, syscall.Mount(output+"/homes/user", home, "", syscall.MS_BIND, ""))
		defer func() { must(0, syscall.Unmount(home, 0)) }()
		if _, err := inspectOutput(output, true); err == nil || !strings.Contains(err.Error(), "home directory") {
			t.Errorf("got %v, expected a refusal", err)
		}
	})
}
