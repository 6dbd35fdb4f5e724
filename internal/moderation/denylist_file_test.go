package moderation_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/moderation"
)

func TestEveryFormOfADenylistLineTakesEffect(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a b": 10, "other": 20}, func(t *testing.T, a *archivetest.Archive) {
		for _, text := range []string{
			"# Order 12\rCID/a b\r", "# Order 12\u2028CID/a b", "# First file\n\ufeffCID/a b\u200b\n", "test/site/a b # Order 12", "CID/a b\t#Order #12",
			"example.org/lumen/CID/a%20b", "example.org/lumen/test/site/a%20b?download", "<https://CID.lumen.example.org/a%20b>", `"CID/a%20b"`,
		} {
			t.Logf("denylist %q", text)
			client := a.NewClient()
			denylist := openDenylist(a, client, strings.ReplaceAll(text, "CID", a.CID.String()))
			gateway := client.NewGateway(lumen.GatewayOptions{Denylist: denylist})
			for range 2 {
				assertDenied(t, gateway, a.CID.String()+"/a%20b", true)
				assertDenied(t, gateway, a.CID.String()+"/other", false)
				time.Sleep(10 * time.Second)
			}
		}
	})
}

func TestNumberSignInAPathIsNoComment(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"Track #1": 10, "Track": 20}, func(t *testing.T, a *archivetest.Archive) {
		client := a.NewClient()
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: openDenylist(a, client, "test/site/Track #1")})
		time.Sleep(10 * time.Second)
		assertDenied(t, gateway, "test/site/Track%20%231", true)
		assertDenied(t, gateway, "test/site/Track", false)
	})
}

func TestLinesWithoutAnEffectAreReportedByNumber(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		path, logPath := filepath.Join(t.TempDir(), "denylist"), filepath.Join(t.TempDir(), "log")
		logFile := must(os.Create(logPath))
		defer logFile.Close()
		logger := slog.New(slog.NewTextHandler(logFile, nil))
		for text, expected := range map[string]string{"test/site\rsite": "line 2", "\n\nhttps://example.org/": "line 3", "t\x00e\x00/\x00s\x00": "line 1"} {
			must(0, os.WriteFile(path, []byte(text), 0o644))
			if _, err := a.NewClient().OpenDenylist(path, logger); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q gives error %v, expected one with %q", text, err, expected)
			}
		}
		must(0, os.WriteFile(path, []byte("test/site/a # Order 12\ntest/sight\n"+a.CID.String()+"/b\ntest/site/b"), 0o644))
		defer must(a.NewClient().OpenDenylist(path, logger)).Close()
		time.Sleep(5 * time.Second)
		log := string(must(os.ReadFile(logPath)))
		for attribute, expected := range map[string]int{"line=1 ": 0, "line=2 ": 1, "line=3 ": 1, "line=4 ": 1, "level=ERROR": 3} {
			if count := strings.Count(log, attribute); count != expected {
				t.Errorf("the log has %q %d times, expected %d:\n%s", attribute, count, expected, log)
			}
		}
	})
}

func FuzzParseDenylist(f *testing.F) {
	f.Add("# comment\rtest/site # a #b\r\nexample.org/lumen/a/b%20c\n")
	f.Fuzz(func(t *testing.T, text string) {
		// No text before a line can hide it.
		lines, _ := moderation.ParseDenylist(text + "\ntest/site")
		if _, isRead := lines["test/site"]; !isRead {
			t.Fatalf("the line after %q is missing", text)
		}
	})
}
