package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// findUnitSetting returns the value of a systemd setting in the file at path.
func findUnitSetting(t *testing.T, path, name string) string {
	match := regexp.MustCompile(`(?m)^` + name + `=(.*)$`).FindSubmatch(must(os.ReadFile(path)))
	if match == nil {
		t.Fatalf("%s does not set %s", path, name)
	}
	return string(match[1])
}

func TestPackagedGatewayCanWriteItsPeerDirectory(t *testing.T) {
	const unitPath = "../../packaging/debian/lumen-gateway.service"
	u := newUser(t, findUnitSetting(t, unitPath, "Environment"))
	requireContains(t, u.run("config", "gateway"), `peer_dir = "/var/lib/`+findUnitSetting(t, unitPath, "StateDirectory")+"/")
}

func TestPackagedCheckWritesOnlyToItsStateDirectory(t *testing.T) {
	const unitPath = "../../packaging/debian/lumen-check.service"
	stateDirectory := "/var/lib/" + findUnitSetting(t, unitPath, "StateDirectory") + "/"
	settings := newUser(t, findUnitSetting(t, unitPath, "Environment")).run("config", "catalog", "check")
	requireContains(t, settings, `peer_dir = "`+stateDirectory)
	requireContains(t, settings, `progress_dir = "`+stateDirectory)
	requireContains(t, findUnitSetting(t, unitPath, "ExecStart"), "--metrics-file "+stateDirectory)
}

// RequiresMountsFor propagates only the stop of a mount unit.
func TestDocumentedMountUnitStartsTheService(t *testing.T) {
	const manualPath = "../../docs/packaging.md"
	mountPoint := filepath.Dir(findUnitSetting(t, manualPath, "RequiresMountsFor"))
	requireContains(t, string(must(os.ReadFile(manualPath))), "add-wants "+strings.ReplaceAll(mountPoint[1:], "/", "-")+".mount lumen.service")
}

// systemd binds each of ReadWritePaths onto itself, in a mount namespace that follows the host's.
func TestDocumentedServiceSeesADiskThatIsMountedAgain(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("cannot mount in a private namespace: %v: %s", err, output)
	}
	const script = `mount -t tmpfs none "$0" && mount --make-shared "$0" && cd "$0"
		mkdir -p mnt/disk old/lumen new/lumen/remounted && mkfifo started mounted && mount --bind old mnt/disk
		unshare --mount --propagation slave sh -c "mount --rbind $0$1 $0$1; echo >started; cat mounted; ls $0/mnt/disk/lumen" &
		cat started && umount --lazy mnt/disk && mount --bind new mnt/disk; echo >mounted; wait`
	writablePath := findUnitSetting(t, "../../docs/packaging.md", "ReadWritePaths")
	output, err := exec.Command("unshare", "--mount", "sh", "-ec", script, t.TempDir(), writablePath).CombinedOutput()
	if !strings.Contains(string(output), "remounted") {
		t.Errorf("with ReadWritePaths=%s, the service sees %q, error %v", writablePath, output, err)
	}
}
