//go:build unix

package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen"
)

func TestPutPublishesOnlyWhatIsMeant(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "5")
	for _, name := range []string{"letter", ".env", "a, b.txt", "drafts/x", "\x1b[2J.env"} {
		d.writeFile("tree/"+name, name)
	}
	message := d.runExpecting(1, "put", "tree")
	requireContains(t, message, "tree/.env is likely a secret", `\x1b[2J.env`, "--exclude", "--include")
	if message += d.runExpecting(1, "put", "absent\x1b"); strings.Contains(message, "\x1b") {
		t.Fatalf("the message has an escape sequence: %q", message)
	}
	d.runExpecting(2, "put", "tree", "--exclude", "[")

	arguments := []string{
		"put", "tree", "--json", "--exclude", "?*.env", "--include", ".env", "--exclude", "a, b.txt", "--exclude", "tree/drafts",
		"--receipt-dir", "tree/state/receipts", "--peer-dir", "tree/state/peers",
	}
	preview := decodeJSON[struct {
		putOutput
		Entries []entryOutput
	}](d.run(append(arguments, "--dry-run", "--network", "absent.toml")...))
	if len(preview.Entries) != 2 || preview.Size != int64(len(".env"+"letter")) {
		t.Fatalf("the dry run printed %+v", preview)
	}
	d.runExpecting(3, "ls", preview.CID)
	for range 2 {
		if saved := decodeJSON[putOutput](d.run(arguments...)); saved.CID != preview.CID {
			t.Fatalf("CID is %s, but %s in the dry run", saved.CID, preview.CID)
		}
	}
	requireContains(t, d.run("put", "tree/letter", "--json", "--receipt-dir", "tree/letter/receipts"), `"receipt_error"`, `"signature"`)
}

func TestNegatedIncludeCanBeAPath(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	for _, name := range []string{"demo.env", "production.env"} {
		u.writeFile("tree/settings/"+name, name)
	}
	for _, prefix := range []string{"", "tree/", "./tree/", "~/tree/", u.getPath("tree") + "/"} {
		message := u.runExpecting(1, "put", "tree", "--dry-run", "--include", prefix+"settings/*.env", "--include", "!"+prefix+"settings/production.env")
		if !strings.Contains(message, "production.env is likely a secret") || strings.Contains(message, "demo.env") {
			t.Errorf("prefix %q: got %q, expected a finding for production.env only", prefix, message)
		}
	}
}

func TestExcludedPathExpandsTheHomeVariable(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/private", "x")
	requireContains(t, u.run("put", "tree", "--dry-run", "--exclude=~/tree/private"), "Excluded entries: 1.")
}

func TestPatternFlagsIgnoreSurroundingWhiteSpace(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/private.env", "x")
	for _, format := range []string{"%s ", "\t%s", "\ufeff%s", "%s\r\n\r\nother\r", "other\r%s\r", "  other\n  %s\n"} {
		for _, pattern := range []string{"private.env", "tree/private.env", "~/tree/private.env"} {
			requireContains(t, u.run("put", "tree", "--dry-run", "--include=*", "--exclude", fmt.Sprintf(format, pattern)), "Excluded entries: 1.")
			requireContains(t, u.runExpecting(1, "put", "tree", "--dry-run", "--include=*", "--include", fmt.Sprintf(format, "!"+pattern)), "likely a secret")
		}
	}
	requireContains(t, u.run("put", "tree", "--dry-run", "--include=*", "--exclude", "*.env\r\n!private.env\r\n"), "Excluded entries: 0.")
	requireContains(t, u.run("put", ".", "--dry-run", "--include=*", "--exclude", "\r\n \r\n/ "), "tree/private.env")
}

func TestGitPatternsDoNotMatchTheTreePath(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("build/site/letter.txt", "x")
	u.writeFile("links/letter", "x")
	must(0, os.Symlink("../build/site", u.getPath("links/site")))
	for _, pattern := range []string{"**/build/**", "/**/build/**", "**/site/*.txt", "*/**", "build/**", "[Bb]uild/**", "{build,dist}/**", "build*/**", "build/**/*", "links/**/*"} {
		requireContains(t, u.run("put", "build/site", "--dry-run", "--exclude", pattern), "Excluded entries: 0.")
	}
}

func TestPathPatternCanCoverTheWholeTree(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/1920/private.env", "x")
	u.writeFile("tree/1920/public.txt", "x")
	for _, pattern := range []string{"tree/19*/**", "tree/1920/**", "tree/*/*", "./tree/**", "~/tree/**/*", u.getPath("tree") + "/**"} {
		requireContains(t, u.run("put", "tree/1920", "--dry-run", "--exclude", pattern, "--exclude", "!*.txt"), "public.txt", "Excluded entries: 1.")
		requireContains(t, u.runExpecting(2, "put", "tree/1920", "--dry-run", "--exclude", pattern, "--exclude", "!absent"), "excludes every entry")
		requireContains(t, u.runExpecting(1, "put", "tree/1920", "--dry-run", "--include=*", "--include", "!"+pattern), "likely a secret")
	}
	requireContains(t, u.runExpecting(1, "put", "tree/1920", "--dry-run", "--include=*", "--include=!tree/**"), "likely a secret")
	requireContains(t, u.run("put", ".", "--dry-run", "--exclude=*"), "Would publish 0 bytes")
}

// requirePatternApplies checks that pattern matches the only likely secret in treePath, as an exclusion and as a negated inclusion.
func requirePatternApplies(t *testing.T, u *user, treePath, pattern string) {
	t.Helper()
	t.Logf("tree %q, pattern %q", treePath, pattern)
	requireContains(t, u.run("put", treePath, "--dry-run", "--exclude", pattern), "Excluded entries: 1.")
	requireContains(t, u.runExpecting(1, "put", treePath, "--dry-run", "--include=*", "--include", "!"+pattern), "likely a secret")
}

func TestPathPatternCanHaveSeparatorsInBraces(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/1920/private.env", "x")
	for _, pattern := range []string{"{tree/1920/private.env,other}", "tree/{1921/a,{1920/*,b}.{env,txt}}", "{,~/tree/19[,2]0/private.env}"} {
		requirePatternApplies(t, u, "tree", pattern)
		requirePatternApplies(t, u, "tree/1920", pattern)
	}
	requireContains(t, u.runExpecting(2, "put", "tree", "--dry-run", "--exclude", strings.Repeat("{a,b/}", 40)), "combinations")
}

func TestPathGlobFollowsSymbolicLinks(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/1920/a [1]/private.env", "x")
	u.writeFile("links/letter", "x")
	u.writeFile("parents/letter", "x")
	for link, target := range map[string]string{
		"links/latest": "../tree/1920", "links/cycle": "cycle", "links/self": ".", "parents/all": "../tree",
		"tree/1920/current": "a [1]", ".alias": "tree/1920/a [1]/private.env",
	} {
		must(0, os.Symlink(target, u.getPath(link)))
	}
	for _, pattern := range []string{
		"links/*/a*/private.env", "tree/*/current/private.env", "tree/*/current/", "~/l*/latest/cur*/*.env", "links/**/private.env",
		"parents/*/1920/*/private.env", "parents/**/private.env", "p*/all/**/private.env", "tree/**/current/*", "{links/*/current,b}/*", "./.al*",
	} {
		requirePatternApplies(t, u, "tree/1920", pattern)
	}
	for _, pattern := range []string{".*", "*/*/current/*", "links/*", "links/*/private.env", "tree/*/current", "links/*/current/private.env/"} {
		requireContains(t, u.runExpecting(1, "put", "tree/1920", "--dry-run", "--exclude", pattern), "likely a secret")
	}
}

func TestPathGlobCanMatchTheTreePath(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/1920/a/private.env", "x")
	u.writeFile("tree/1920/public", "x")
	u.writeFile("links/letter", "x")
	must(0, os.Symlink("../tree/1920", u.getPath("links/latest")))
	for pattern, treePath := range map[string]string{
		"tree/*/a/private.env": "tree/1920", "tree/**/private.env": "tree/1920", "~/**/1920/a/*.env": "tree/1920", "t*/19??/a/*": "tree/1920",
		"{tree/1920,other}/a/*.env": "tree/1920", "links/*/a/*.env": "links/latest", "tree/*/a/*.env": "links/latest",
		"tree/19*/**/": "tree/1920", "./tree/**/": "tree/1920",
	} {
		requireContains(t, u.run("put", treePath, "--dry-run", "--include=*", "--exclude", pattern), "Excluded entries: 1.")
		requireContains(t, u.runExpecting(1, "put", treePath, "--dry-run", "--include=*", "--include", "!"+pattern), "likely a secret")
	}
	for _, flag := range []string{"--exclude=tree/18*/a", "--exclude=tree/*/private.env", "--exclude=tree/*/a/private.env/", "--include=*/*/a/private.env"} {
		requireContains(t, u.runExpecting(1, "put", "tree/1920", "--dry-run", flag), "likely a secret")
	}
}

func TestRepeatedPutGetsFreshReceipts(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "11")
	d.writeRandomFile("file", lumen.MaxChunkSize+1000)

	// The input stalls after one chunk, so the upload is interrupted at a known point.
	must(0, syscall.Mkfifo(d.getPath("pipe"), 0o600))
	stop := d.start(d.buildCommand("put", "pipe"))
	input, file := must(os.OpenFile(d.getPath("pipe"), os.O_WRONLY, 0)), must(os.Open(d.getPath("file")))
	defer input.Close()
	defer file.Close()
	must(io.Copy(input, file))
	var journal []byte
	waitUntil(t, "the first chunk is saved", func() bool {
		for _, path := range must(filepath.Glob(d.getPath(".local/state/lumen/receipts/*/uploads/*"))) {
			journal = must(os.ReadFile(path))
		}
		return strings.HasSuffix(string(journal), "\n")
	})
	if code := stop(os.Interrupt); code != 130 {
		t.Fatalf("exit code is %d, expected 130", code)
	}
	for chunk, err := range lumen.ReadReceipts(strings.NewReader(`{"lumen_receipts":1}` + "\n" + string(journal))) {
		d.signalSigners(newChunkOutput(must(chunk, err)), len(chunk.Receipts), syscall.SIGKILL)
	}

	must(0, os.Rename(d.getPath("file"), d.getPath("pipe")))
	d.run("get", d.put("pipe"), "--output", "copy")
	d.requireSameTree("copy", "pipe")
}

func TestWildcardDoesNotExcludeLinkTargetsInTheTree(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/packages/ui/README.md", "x")
	u.writeFile("tree/modules/left/index.js", "x")
	must(0, os.Symlink("../packages/ui", u.getPath("tree/modules/ui")))
	for _, treePath := range []string{".", "tree"} {
		for _, glob := range []string{"**/*", "*/", "*/*", "**/*.js", "*/index.js"} {
			requireContains(t, u.run("put", treePath, "--dry-run", "--exclude", "tree/modules/"+glob), "packages/ui/README.md")
		}
		for _, glob := range []string{"**/*.md", "*/README.md"} {
			requireContains(t, u.runExpecting(2, "put", treePath, "--dry-run", "--exclude", "tree/modules/"+glob), "is ambiguous", "packages/ui/README.md")
		}
	}
	u.writeFile("tree/packages/ui/private.env", "x")
	for _, glob := range []string{"**/*", "*/private.env"} {
		requireContains(t, u.runExpecting(1, "put", "tree", "--dry-run", "--include=*", "--include", "!tree/modules/"+glob), "likely a secret")
	}
}

func TestAnchoredPatternThatIsAlsoAnAbsolutePathIsRefused(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/letters/1920.txt", "x")
	u.writeFile("tree/README.md", "x")
	requireRefusal := func(pattern string) {
		t.Helper()
		requireContains(t, u.runExpecting(2, "put", "tree", "--dry-run", "--exclude", pattern, "--exclude=!README.md"), "is ambiguous")
	}
	topName := strings.Split(u.getPath("tree"), "/")[1]
	requireRefusal("/" + topName + "/**")
	u.writeFile("tree/"+topName+"/cache", "x")
	for _, format := range []string{"/%s/**", "/%s/**/", "/{%s,absent}/**"} {
		requireRefusal(fmt.Sprintf(format, topName))
	}
	requireContains(t, u.run("put", "tree", "--dry-run", "--exclude", u.getPath("tree/letters")), "Excluded entries: 1.")
	u.writeFile("tree"+u.getPath("tree/letters"), "x")
	requireRefusal(u.getPath("tree/letters"))
}
