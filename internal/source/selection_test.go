//go:build unix

package source_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/source"
)

// requireFindings returns the relative paths that stop the upload of source.
func requireFindings(t *testing.T, sourcePath string, selection source.Selection) []string {
	t.Helper()
	_, err := ingest.PutPath(t.Context(), filestest.InspectingSaver(func([]byte) { t.Error("a chunk was sent") }), sourcePath, ingest.PutOptions{Selection: selection})
	scanErr, isScanError := errors.AsType[*source.ScanError](err)
	if !isScanError {
		t.Fatalf("got %v, expected a ScanError", err)
	}
	var paths []string
	for _, finding := range scanErr.Findings {
		paths = append(paths, must(filepath.Rel(sourcePath, finding.Path)))
	}
	slices.Sort(paths)
	return paths
}

func computeCID(t *testing.T, sourcePath string, selection source.Selection) manifest.CID {
	return must(ingest.PutPath(t.Context(), ingest.DiscardSaver{}, sourcePath, ingest.PutOptions{Selection: selection})).CID
}

func TestScanNamesEverySecretBeforeSending(t *testing.T) {
	// Concatenation keeps scanners of source code from reporting this file.
	privateKey := "-----BEGIN OPENSSH PRIVATE" + " KEY-----\r\nb3BlbnNzaC1rZXktdjEAAAAA\r\n"
	public := filestest.Tree{
		"0-large": "file:" + string(filestest.MakeData(chunk.MaxSize+1, 1)), ".gitignore": "file:.env", ".env.example": "file:KEY=", "id_rsa.pub": "file:ssh-rsa",
		"manual.txt": "file:It starts with -----BEGIN PRIVATE KEY----- and AKIAIOSFODNN7EXAMPLE is an ID.", "talk.key": "file:slides",
		"a/inner": "link:../manual.txt", "a/dangling": "link:absent", "a/up": "link:..",
	}
	private := filestest.Tree{
		".env": "file:A=1", "a/.ENV.Production": "file:A=1", "a/prod.env.bak": "file:A=1", ".git": "dir", ".git/config": "file:[core]",
		".ssh": "dir", ".ssh/id_ed25519": "file:x", "a/site.pem": "file:" + strings.Repeat("certificate\n", 900) + privateKey,
		"account.json": "file:" + strings.ReplaceAll(privateKey, "\r\n", `\n`), "notes": "file:token ghp_" + strings.Repeat("a1", 18),
		"wide.txt":   "file:" + must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(privateKey)),
		"owner-only": "file:x", "diary": "dir", "absolute": "link:/etc/hostname", "a/outside": "link:../../x", "a/indirect": "link:up/..",
	}
	all := filestest.Tree{"diary/may": "file:x"}
	maps.Copy(all, public)
	maps.Copy(all, private)
	sourcePath := all.Create(t)
	must(0, errors.Join(os.Chmod(sourcePath+"/owner-only", 0o600), os.Chmod(sourcePath+"/diary", 0o700), os.Chmod(sourcePath+"/diary/may", 0o600)))

	expected := slices.Sorted(maps.Keys(private))
	if actual := requireFindings(t, sourcePath, source.Selection{}); !slices.Equal(actual, expected) {
		t.Fatalf("got findings %q, expected %q", actual, expected)
	}
	if actual := requireFindings(t, sourcePath, source.Selection{AllowOwnerOnly: true, Include: []string{".git"}}); len(actual) != len(expected)-4 {
		t.Fatalf("got findings %q, expected 4 fewer", actual)
	}
	if computeCID(t, sourcePath, source.Selection{Exclude: expected}) != computeCID(t, public.Create(t), source.Selection{}) {
		t.Fatal("excluding entries differs from removing them")
	}
	if computeCID(t, sourcePath, source.Selection{Include: expected}) == computeCID(t, sourcePath, source.Selection{Exclude: expected}) {
		t.Fatal("the included entries were left out")
	}
	// Naming a file includes it.
	computeCID(t, sourcePath+"/.env", source.Selection{})
}

func TestTreeNameIsTheParentOfTopLevelSecrets(t *testing.T) {
	sourcePath := filestest.Tree{
		"etc/shadow": "file:x", "etc/public/shadow": "file:x", "Config/master.key": "file:x", ".config/gcloud": "dir",
		"alias": "link:etc", "gh": "link:dotfiles", "dotfiles/hosts.yml": "file:x", "backup/etc (1).bak/shadow": "file:x",
	}.Create(t)
	t.Chdir(sourcePath + "/etc")
	for treePath, expected := range map[string]string{
		".": "shadow", "public/..": "shadow", "../etc/": "shadow", "../alias": "shadow", "../Config": "master.key",
		"../.config": "gcloud", "../gh/.": "hosts.yml", "../backup": "etc (1).bak/shadow",
	} {
		if actual := requireFindings(t, treePath, source.Selection{}); !slices.Equal(actual, []string{expected}) {
			t.Errorf("tree %s: got findings %q, expected only %q", treePath, actual, expected)
		}
		computeCID(t, treePath, source.Selection{Include: []string{expected}})
	}
}

func TestEntryExcludedByTheScanIsNeverSent(t *testing.T) {
	const ignorePath = "letters/" + source.IgnoreFileName
	for name, changeTree := range map[string]func(source.ScanSummary) error{
		"ignore file removed":   func(source.ScanSummary) error { return os.Remove(ignorePath) },
		"ignore file truncated": func(source.ScanSummary) error { return os.Truncate(ignorePath, 0) },
		"entry renamed":         func(source.ScanSummary) error { return os.Rename("letters/private", "letters/old") },
		"entry moved":           func(source.ScanSummary) error { return os.Rename("letters/private/donors", "donors") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(filestest.Tree{ignorePath: "file:private", "letters/private/donors": "file:" + string(filestest.MakeData(chunk.MaxSize+1, 1))}.Create(t))
			saver := filestest.InspectingSaver(func([]byte) { t.Error("a chunk was sent") })
			if _, err := ingest.PutPath(t.Context(), saver, ".", ingest.PutOptions{OnScan: changeTree}); !errors.Is(err, source.ErrChanged) {
				t.Fatalf("got %v, expected errChanged", err)
			}
		})
	}
}

// putWithReplacedFile renames an excluded file onto a scanned one after the scan, and returns the upload's error.
func putWithReplacedFile(t *testing.T, sourcePath, scannedContent, excludedContent string, timeDifference time.Duration) error {
	must(0, errors.Join(os.WriteFile(sourcePath+"/log.1", []byte(scannedContent), 0o644), os.WriteFile(sourcePath+"/log", []byte(excludedContent), 0o644)))
	modificationTime := time.Unix(1e9, 0)
	must(0, os.Chtimes(sourcePath+"/log.1", time.Time{}, modificationTime))
	must(0, os.Chtimes(sourcePath+"/log", time.Time{}, modificationTime.Add(timeDifference)))
	rotateLog := func(source.ScanSummary) error { return os.Rename(sourcePath+"/log", sourcePath+"/log.1") }
	_, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, sourcePath, ingest.PutOptions{Selection: source.Selection{Exclude: []string{"log"}}, OnScan: rotateLog})
	return err
}

func TestFileReplacedAfterTheScanFailsTheUpload(t *testing.T) {
	head := strings.Repeat("x", source.SecretScanSize)
	for difference, err := range map[string]error{
		"content":           putWithReplacedFile(t, t.TempDir(), "a", "b", 0),
		"size":              putWithReplacedFile(t, t.TempDir(), head+"a", head+"bb", 0),
		"modification time": putWithReplacedFile(t, t.TempDir(), head+"a", head+"b", time.Hour),
	} {
		if !errors.Is(err, source.ErrChanged) {
			t.Errorf("different %s: got %v, expected errChanged", difference, err)
		}
	}
	if err := putWithReplacedFile(t, t.TempDir(), "a", "a", time.Hour); err != nil {
		t.Errorf("equal content with another inode: %v", err)
	}
}

func TestExclusionIgnoresSurroundingWhiteSpace(t *testing.T) {
	sourcePath := filestest.Tree{"a": "file:x", "b": "file:x", " c ": "file:x"}.Create(t)
	if paths := listPublishedFiles(t, sourcePath, source.Selection{Exclude: []string{"a\r\n", " b ", " c "}}); len(paths) > 0 {
		t.Fatalf("published %q, expected no file", paths)
	}
}

func TestNegatedInclusionCoversDescendants(t *testing.T) {
	sourcePath := filestest.Tree{"a.env": "file:x", "sub/b.env": "file:x", "sub/deep/c.env": "file:x"}.Create(t)
	for patterns, expected := range map[string]string{
		"*.env !sub/": "sub/b.env sub/deep/c.env", "* !/sub": "sub/b.env sub/deep/c.env", "* !sub/ b.env": "sub/deep/c.env",
		"* !sub/ deep/": "sub/b.env", "* !c.env !sub/ deep/": "sub/b.env sub/deep/c.env", "!sub/ *.env !a.env": "a.env",
	} {
		if actual := requireFindings(t, sourcePath, source.Selection{Include: strings.Fields(patterns)}); !slices.Equal(actual, strings.Fields(expected)) {
			t.Errorf("patterns %q: got findings %q, expected %q", patterns, actual, expected)
		}
	}
}

func TestIgnoreFiles(t *testing.T) {
	text := "# logs\r\n*.log  \r\n!keep.log\r\n\r\n/private notes/\r\n"
	expected := filestest.Tree{"keep.log": "file:", "a/private notes/x": "file:", "a/own.log": "file:", "x": "file:"}
	for _, content := range []string{text, "\ufeff" + text, must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))} {
		sourcePath := filestest.Tree{source.IgnoreFileName: "file:" + content, "a/.LumenIgnore": "file:/x\n!own.log", "a/b.log": "file:", "a/x": "file:", "private notes/.env": "file:"}
		maps.Copy(sourcePath, expected)
		if computeCID(t, sourcePath.Create(t), source.Selection{}) != computeCID(t, expected.Create(t), source.Selection{}) {
			t.Errorf("ignore file %q selects other entries", content)
		}
	}
	for _, unusable := range []string{"file:[", "file:a\x00", "dir", "link:absent"} {
		requireFindings(t, filestest.Tree{source.IgnoreFileName: unusable, "a": "file:x"}.Create(t), source.Selection{})
	}
}

func TestReceiptDirectoryIsNeverPublished(t *testing.T) {
	sourcePath := filestest.Tree{"a": "file:x"}.Create(t)
	expected := computeCID(t, sourcePath, source.Selection{})
	alias := filepath.Join(t.TempDir(), "alias")
	must(0, os.Symlink(sourcePath, alias))
	selection := source.Selection{StateDirectories: []string{alias + "/state/lumen/receipts", sourcePath + "/state/lumen/peers"}}
	must(0, os.MkdirAll(selection.StateDirectories[1], 0o700))
	must(0, os.MkdirAll(selection.StateDirectories[0], 0o700))
	must(0, os.WriteFile(selection.StateDirectories[0]+"/bundle", []byte("receipts"), 0o644))
	if computeCID(t, sourcePath, selection) != expected {
		t.Fatal("the receipt directory changed the CID")
	}
	if _, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, selection.StateDirectories[0], ingest.PutOptions{Selection: selection}); err == nil {
		t.Fatal("the receipt directory itself was published")
	}
}

func TestFileWithFalseSizeIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs procfs")
	}
	if paths := requireFindings(t, "/proc/self/fdinfo", source.Selection{AllowOwnerOnly: true}); !slices.Contains(paths, "1") {
		t.Fatalf("got findings %q", paths)
	}
}

func TestSecretAddedAfterTheScanIsRefused(t *testing.T) {
	sourcePath := filestest.Tree{"a": "file:x"}.Create(t)
	addSecret := func(source.ScanSummary) error { return os.WriteFile(sourcePath+"/.env", nil, 0o644) }
	if _, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, sourcePath, ingest.PutOptions{OnScan: addSecret}); !errors.Is(err, source.ErrLikelySecret) {
		t.Fatalf("got %v, expected ErrLikelySecret", err)
	}
}

func TestFileOverwrittenAfterTheScanIsNeverSent(t *testing.T) {
	head := strings.Repeat("x", 2*chunk.MaxSize)
	sourcePath := filestest.Tree{"a": "file:" + head + "a"}.Create(t)
	overwriteFile := func(source.ScanSummary) error {
		source.OverwriteWithRestoredTime(sourcePath+"/a", head+"b")
		return nil
	}
	saver := filestest.InspectingSaver(func([]byte) { t.Error("a chunk was sent") })
	if _, err := ingest.PutPath(t.Context(), saver, sourcePath, ingest.PutOptions{OnScan: overwriteFile}); !errors.Is(err, source.ErrChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestPutOfNamedPipeWithoutWriterIsInterruptible(t *testing.T) {
	path := t.TempDir() + "/pipe"
	must(0, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := ingest.PutPath(ctx, ingest.DiscardSaver{}, path, ingest.PutOptions{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v, expected the context's error", err)
	}
	must(0, must(os.OpenFile(path, os.O_RDWR, 0)).Close())
}

func TestCopiesOfPasswordDatabasesAreSecrets(t *testing.T) {
	for _, name := range []string{"etc/shadow-", "etc/gshadow", "etc/gshadow-", "var/backups/shadow.bak", "var/backups/gshadow.bak", "etc/security/opasswd", "etc/security/opasswd.old", "etc/master.passwd"} {
		if _, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, filestest.Tree{name: "file:x"}.Create(t), ingest.PutOptions{}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("error %v, expected a refusal of %s", err, name)
		}
	}
}

func listPublishedFiles(t *testing.T, sourcePath string, selection source.Selection) (paths []string) {
	t.Helper()
	_, err := ingest.PutPath(t.Context(), ingest.DiscardSaver{}, sourcePath, ingest.PutOptions{Selection: selection, OnEntry: func(item files.Item) {
		if !item.IsDirectory() {
			paths = append(paths, item.Path())
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(paths)
	return paths
}

func TestNegationOfAnotherListKeepsAChildOfAnExcludedGlob(t *testing.T) {
	sourcePath := filestest.Tree{
		source.IgnoreFileName: "file:a/**\nb/**\nc/**\nd/\nd/**", "b/keep": "file:", "b/x": "file:",
		"a/" + source.IgnoreFileName: "file:!keep", "a/keep": "file:", "a/x": "file:", "a/sub/keep": "file:",
		"c/" + source.IgnoreFileName: "file:!keep", "c/x": "file:",
		"d/" + source.IgnoreFileName: "file:!keep", "d/keep": "file:",
	}.Create(t)
	selection := source.Selection{Exclude: []string{"!b/keep"}}
	if computeCID(t, sourcePath, selection) != computeCID(t, filestest.Tree{"a/keep": "file:", "b/keep": "file:"}.Create(t), source.Selection{}) {
		t.Errorf("got the files %q, expected a/keep and b/keep, and no other directory", listPublishedFiles(t, sourcePath, selection))
	}
}

func TestPutRefusesSpecialFiles(t *testing.T) {
	sourcePath := t.TempDir()
	must(0, syscall.Mkfifo(filepath.Join(sourcePath, "pipe"), 0o600))
	if _, err := ingest.PutPath(t.Context(), new(filestest.Store), sourcePath, ingest.PutOptions{}); err == nil || !strings.Contains(err.Error(), "pipe") {
		t.Fatalf("got %v, expected an error that names the file", err)
	}
}

func TestStateDirectoryIsExcludedFromALinkedWorkingDirectory(t *testing.T) {
	root := filestest.Tree{"real/child": "dir", "real/tree/file": "file:x", "real/tree/receipts/journal": "file:x", "link": "link:real/child"}.Create(t)
	t.Chdir(root + "/link")
	actual := computeCID(t, "../tree", source.Selection{StateDirectories: []string{root + "/real/tree/receipts"}})
	if expected := computeCID(t, filestest.Tree{"file": "file:x"}.Create(t), source.Selection{}); actual != expected {
		t.Fatalf("CID is %s, expected %s", actual, expected)
	}
}

func TestPatternsSupportGitignoreClassesBracesAndNegation(t *testing.T) {
	sourcePath := filestest.Tree{
		"a1": "file:x", "ab": "file:x", "b{1}.x": "file:x", "c{.y": "file:x", "d.jpg": "file:x",
		"partly/kept": "file:x", "partly/dropped": "file:x", "wholly/dropped": "file:x",
	}.Create(t)
	actual := computeCID(t, sourcePath, source.Selection{Exclude: []string{"a[[:digit:]]", "*{1}.x", "*{.y", "*.{png,jpg}", "partly/**", "!partly/kept", "wholly/**"}})
	if expected := computeCID(t, filestest.Tree{"ab": "file:x", "partly/kept": "file:x"}.Create(t), source.Selection{}); actual != expected {
		t.Fatalf("CID is %s, expected %s", actual, expected)
	}
}

func TestScanFindsCopiesAndVariantsOfSecrets(t *testing.T) {
	entries := filestest.Tree{
		"bare.git/config": "file:[remote \"origin\"]\n\turl = https://user:" + "password@example.org/a.git\n",
		"token":           "file:ghs_" + strings.Repeat("a1", 18),
	}
	for _, name := range []string{".env-prod", ".env_backup", ".env ", ".env copy", "id_rsa (1)", "credentials (2).json", "secrets - Copy.yml", ".netrc.old.bak", ".dockercfg", "kubeconfig", ".Renviron"} {
		entries[name] = "file:x"
	}
	expected := slices.Sorted(maps.Keys(entries))
	for _, name := range []string{".env-example", ".environment.md", "letter (1).txt", "public.git/config"} {
		entries[name] = "file:url = https://example.org:8443/a@b.git"
	}
	if actual := requireFindings(t, entries.Create(t), source.Selection{}); !slices.Equal(actual, expected) {
		t.Fatalf("got findings %q, expected %q", actual, expected)
	}
}

func TestRedirectedFileIsMeasuredAndCheckedForChanges(t *testing.T) {
	const startOffset = 10
	data := filestest.MakeData(1<<20, 1)
	path := filestest.Tree{"file": "file:" + string(data)}.Create(t) + "/file"
	file := must(os.Open(path))
	defer file.Close()
	must(file.Seek(startOffset, io.SeekStart))
	var scannedSize int64
	// The free-space check reads the same input from inside OnScan.
	actual := must(ingest.PutReader(t.Context(), ingest.DiscardSaver{}, file, ingest.PutOptions{OnScan: func(summary source.ScanSummary) error {
		scannedSize = summary.Size
		_, err := ingest.PutReader(t.Context(), ingest.DiscardSaver{}, file, ingest.PutOptions{})
		return err
	}}))
	expected := must(ingest.PutReader(t.Context(), ingest.DiscardSaver{}, bytes.NewReader(data[startOffset:]), ingest.PutOptions{}))
	if actual != expected || scannedSize != expected.Size {
		t.Fatalf("got %+v and scanned size %d, expected %+v", actual, scannedSize, expected)
	}

	must(file.Seek(0, io.SeekStart))
	_, err := ingest.PutReader(t.Context(), ingest.DiscardSaver{}, file, ingest.PutOptions{OnScan: func(source.ScanSummary) error { return os.Truncate(path, 1) }})
	if !errors.Is(err, source.ErrChanged) {
		t.Fatalf("got %v, expected %v", err, source.ErrChanged)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
