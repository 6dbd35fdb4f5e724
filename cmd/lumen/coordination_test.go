//go:build unix

package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/identity"
)

func newCoordinator(t *testing.T) *user {
	u := newUser(t, "LUMEN_NETWORK=network.toml", "LUMEN_ROOT_KEY=root.key")
	u.run("network", "create", "--dir", ".")
	return u
}

// countConcurrentSuccesses runs count commands at once.
func (u *user) countConcurrentSuccesses(count int, getArguments func(index int) []string) int {
	var commands sync.WaitGroup
	var successCount atomic.Int32
	for index := range count {
		commands.Go(func() {
			if u.buildCommand(getArguments(index)...).Run() == nil {
				successCount.Add(1)
			}
		})
	}
	commands.Wait()
	return int(successCount.Load())
}

func TestConcurrentEditsOfTheNetworkFileAreAllKept(t *testing.T) {
	t.Parallel()
	u := newCoordinator(t)
	successCount := u.countConcurrentSuccesses(24, func(index int) []string {
		key := identity.GenerateKeyPair().Public().String()
		if index%2 == 0 {
			return []string{"publisher", "revoke", key}
		}
		return []string{"network", "add-peer", fmt.Sprintf("%s@127.0.0.1:%d", key, 4000+index)}
	})
	network := decodeJSON[networkOutput](u.run("network", "show", "--json"))
	if successCount != 24 || len(network.Revoked) != 12 || len(network.Bootstrap) != 12 {
		t.Errorf("%d edits succeeded, with %d revoked keys and %d peers; expected 24, 12 and 12", successCount, len(network.Revoked), len(network.Bootstrap))
	}
	if entries := must(os.ReadDir(u.home)); len(entries) != 3 {
		t.Errorf("the directory has %v, expected only the network's 3 files", entries)
	}
}

func TestConcurrentKeysDoNotReplaceEachOther(t *testing.T) {
	t.Parallel()
	u := newCoordinator(t)
	if count := u.countConcurrentSuccesses(16, func(int) []string { return []string{"publisher", "issue", "Lucia", "-o", "lucia.key"} }); count != 1 {
		t.Errorf("%d commands reported that they wrote the key file, expected 1", count)
	}
}

func TestKeyFileLeavesOtherFilesAlone(t *testing.T) {
	t.Parallel()
	u := newCoordinator(t)
	u.writeFile("lucia.key.tmp", "unrelated")
	u.run("publisher", "issue", "Lucia", "-o", "lucia.key")
	if mode := must(os.Stat(u.getPath("lucia.key"))).Mode().Perm(); mode != 0o600 {
		t.Errorf("the key file has mode %o, expected 600", mode)
	}
	if content, err := os.ReadFile(u.getPath("lucia.key.tmp")); string(content) != "unrelated" {
		t.Errorf("the other file has %q, error %v", content, err)
	}
}

func TestEditOfTheNetworkFileFollowsALink(t *testing.T) {
	t.Parallel()
	u := newCoordinator(t)
	must(0, os.Symlink("network.toml", u.getPath("link.toml")))
	key := identity.GenerateKeyPair().Public().String()
	u.run("publisher", "revoke", key, "--network", "link.toml")
	requireContains(t, u.run("network", "show"), key)
}

func TestRevokeAcceptsAPrintedCutoff(t *testing.T) {
	t.Parallel()
	u := newCoordinator(t)
	key := identity.GenerateKeyPair().Public()
	// About half of all cutoffs are valid curve points.
	var cutoffs []string
	for edition := range uint64(20) {
		cutoffs = append(cutoffs, lumen.NewCutoff(key, "letters", edition).String())
	}
	u.run(append([]string{"publisher", "revoke", key.String()}, cutoffs...)...)
	if network := decodeJSON[networkOutput](u.run("network", "show", "--json")); len(network.Cutoffs) != 20 || len(network.Revoked) != 1 {
		t.Errorf("the file has %+v, expected 20 cutoffs and 1 key", network)
	}
}

func TestCommandLineOverridesAnExclusiveSetting(t *testing.T) {
	t.Parallel()
	u := newUser(t, "LUMEN_KEEP=1GB")
	if output := u.runExpecting(1, "drain", "--cancel"); !strings.Contains(output, "no running node") {
		t.Errorf("drain --cancel: %s", output)
	}
	u.runExpecting(2, "drain", "--cancel", "--keep", "1GB")
}

func TestConfiguredListOfPatternsApplies(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("config.toml", `exclude = ["*.tmp", "private/"]`)
	for _, name := range []string{"kept.txt", "draft.tmp", "private/letter.txt"} {
		u.writeFile("tree/"+name, "content")
	}
	if output := decodeJSON[map[string]any](u.run("put", "tree", "--dry-run", "--json", "--config", "config.toml")); output["excluded_count"] != 2.0 {
		t.Errorf("the dry run has %v, expected 2 excluded entries", output)
	}
}
