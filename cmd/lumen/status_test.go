package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/node"
)

func TestStatusClaimsOnlyWhatIsTrue(t *testing.T) {
	const accepting, reachable = "and accepting chunks", "Yes, directly"
	for _, test := range []struct {
		change               func(*lumen.Status)
		expected, unexpected string
	}{
		{func(*lumen.Status) {}, accepting, "Note"},
		{func(s *lumen.Status) { s.PeerCount = 0 }, "Not connected", reachable},
		{func(s *lumen.Status) { s.Reachability = "unknown" }, "Not confirmed", reachable},
		{func(s *lumen.Status) { s.AcceptsChunks = false }, "accepts no new chunks", accepting},
		{func(s *lumen.Status) { s.Drained = true }, "drain --cancel", accepting},
		{func(s *lumen.Status) { s.DiskFreeBytes = 1e8 }, "the disk has only 100 MB free", "Problem"},
		{func(s *lumen.Status) { s.Problems = lumen.NewProblems(lumen.Problem{Message: "cause"}) }, "Problem cause", "Note"},
	} {
		status := lumen.Status{
			Joined: true, CaughtUp: true, PeerCount: 9, Address: "192.0.2.1:4747", Reachability: "direct",
			AcceptsChunks: true, Quota: 1e9, DiskBytes: 4e9, DiskFreeBytes: 2e9,
		}
		test.change(&status)
		if text := fmt.Sprint(describeStatus(status, nil)); !strings.Contains(text, test.expected) || strings.Contains(text, test.unexpected) {
			t.Errorf("status %s, expected %q without %q", text, test.expected, test.unexpected)
		}
	}
}

func TestCommandsFallBackToThePackagedConfiguration(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", directory)
	t.Setenv("XDG_DATA_HOME", directory)
	t.Setenv("XDG_STATE_HOME", directory)
	previousPath := systemConfigPath
	t.Cleanup(func() { systemConfigPath = previousPath })
	systemConfigPath = filepath.Join(directory, "system.toml")
	if err := os.WriteFile(systemConfigPath, []byte("Data_Dir = 'service'\r\n[Node]\r\nlog_level = 'INFO '"), 0o600); err != nil {
		t.Fatal(err)
	}
	serviceDirectory := filepath.Join(directory, "service")
	requireOutput := func(expectedCode int, expected string, arguments ...string) {
		t.Helper()
		var output strings.Builder
		if code := run(t.Context(), arguments, &output, &output); code != expectedCode || !strings.Contains(output.String(), expected) {
			t.Errorf("%v exited %d with %s, expected %d with %q", arguments, code, &output, expectedCode, expected)
		}
	}
	requireOutput(1, serviceDirectory, "status")
	requireOutput(0, serviceDirectory, "config", "status")
	// A key that this user created would be unreadable for the service.
	requireOutput(1, serviceDirectory, "id")
	key, err := node.CreateKey(serviceDirectory)
	if err != nil {
		t.Fatal(err)
	}
	requireOutput(0, key.Public().String(), "id")
	requireOutput(1, serviceDirectory, "status")

	ownDirectory := getDefaultPaths()["default_data_dir"]
	requireOutput(0, "Public key", "id", "--data-dir", ownDirectory)
	requireOutput(1, ownDirectory, "status")
}
