//go:build unix

package files

import (
	"context"
	"errors"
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
	"github.com/lumen-archive/lumen/internal/manifest"
)

// requireFindings returns the relative paths that stop the upload of source.
func requireFindings(t *testing.T, source string, selection Selection) []string {
	t.Helper()
	_, err := PutPath(t.Context(), inspectingSaver(func([]byte) { t.Error("a chunk was sent") }), source, PutOptions{Selection: selection})
	scanErr, isScanError := errors.AsType[*ScanError](err)
	if !isScanError {
		t.Fatalf("got %v, expected a ScanError", err)
	}
	var paths []string
	for _, finding := range scanErr.Findings {
		paths = append(paths, must(filepath.Rel(source, finding.Path)))
	}
	slices.Sort(paths)
	return paths
}

func computeCID(t *testing.T, source string, selection Selection) manifest.CID {
	return must(PutPath(t.Context(), DiscardSaver{}, source, PutOptions{Selection: selection})).CID
}

func TestScanNamesEverySecretBeforeSending(t *testing.T) {
	// Concatenation keeps scanners of source code from reporting this file.
	privateKey := "-----BEGIN OPENSSH PRIVATE" + " KEY-----\r\nb3BlbnNzaC1rZXktdjEAAAAA\r\n"
	public := tree{
		"0-large": "file:" + string(makeData(chunk.MaxSize+1, 1)), ".gitignore": "file:.env", ".env.example": "file:KEY=", "id_rsa.pub": "file:ssh-rsa",
		"manual.txt": "file:It starts with -----BEGIN PRIVATE KEY----- and AKIAIOSFODNN7EXAMPLE is an ID.", "talk.key": "file:slides",
		"a/inner": "link:../manual.txt", "a/dangling": "link:absent", "a/up": "link:..",
	}
	private := tree{
		".env": "file:A=1", "a/.ENV.Production": "file:A=1", "a/prod.env.bak": "file:A=1", ".git": "dir", ".git/config": "file:[core]",
		".ssh": "dir", ".ssh/id_ed25519": "file:x", "a/site.pem": "file:" + strings.Repeat("certificate\n", 900) + privateKey,
		"account.json": "file:" + strings.ReplaceAll(privateKey, "\r\n", `\n`), "notes": "file:token ghp_" + strings.Repeat("a1", 18),
		"wide.txt":   "file:" + must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(privateKey)),
		"owner-only": "file:x", "diary": "dir", "absolute": "link:/etc/hostname", "a/outside": "link:../../x", "a/indirect": "link:up/..",
	}
	all := tree{"diary/may": "file:x"}
	maps.Copy(all, public)
	maps.Copy(all, private)
	source := all.create(t)
	must(0, errors.Join(os.Chmod(source+"/owner-only", 0o600), os.Chmod(source+"/diary", 0o700), os.Chmod(source+"/diary/may", 0o600)))

	expected := slices.Sorted(maps.Keys(private))
	if actual := requireFindings(t, source, Selection{}); !slices.Equal(actual, expected) {
		t.Fatalf("got findings %q, expected %q", actual, expected)
	}
	if actual := requireFindings(t, source, Selection{AllowOwnerOnly: true, Include: []string{".git"}}); len(actual) != len(expected)-4 {
		t.Fatalf("got findings %q, expected 4 fewer", actual)
	}
	if computeCID(t, source, Selection{Exclude: expected}) != computeCID(t, public.create(t), Selection{}) {
		t.Fatal("excluding entries differs from removing them")
	}
	if computeCID(t, source, Selection{Include: expected}) == computeCID(t, source, Selection{Exclude: expected}) {
		t.Fatal("the included entries were left out")
	}
	// Naming a file includes it.
	computeCID(t, source+"/.env", Selection{})
}

func TestTreeNameIsTheParentOfTopLevelSecrets(t *testing.T) {
	source := tree{
		"etc/shadow": "file:x", "etc/public/shadow": "file:x", "Config/master.key": "file:x", ".config/gcloud": "dir",
		"alias": "link:etc", "gh": "link:dotfiles", "dotfiles/hosts.yml": "file:x", "backup/etc (1).bak/shadow": "file:x",
	}.create(t)
	t.Chdir(source + "/etc")
	for treePath, expected := range map[string]string{
		".": "shadow", "public/..": "shadow", "../etc/": "shadow", "../alias": "shadow", "../Config": "master.key",
		"../.config": "gcloud", "../gh/.": "hosts.yml", "../backup": "etc (1).bak/shadow",
	} {
		if actual := requireFindings(t, treePath, Selection{}); !slices.Equal(actual, []string{expected}) {
			t.Errorf("tree %s: got findings %q, expected only %q", treePath, actual, expected)
		}
		computeCID(t, treePath, Selection{Include: []string{expected}})
	}
}

func TestEntryExcludedByTheScanIsNeverSent(t *testing.T) {
	const ignorePath = "letters/" + IgnoreFileName
	for name, changeTree := range map[string]func(ScanSummary) error{
		"ignore file removed":   func(ScanSummary) error { return os.Remove(ignorePath) },
		"ignore file truncated": func(ScanSummary) error { return os.Truncate(ignorePath, 0) },
		"entry renamed":         func(ScanSummary) error { return os.Rename("letters/private", "letters/old") },
		"entry moved":           func(ScanSummary) error { return os.Rename("letters/private/donors", "donors") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(tree{ignorePath: "file:private", "letters/private/donors": "file:" + string(makeData(chunk.MaxSize+1, 1))}.create(t))
			saver := inspectingSaver(func([]byte) { t.Error("a chunk was sent") })
			if _, err := PutPath(t.Context(), saver, ".", PutOptions{OnScan: changeTree}); !errors.Is(err, errChanged) {
				t.Fatalf("got %v, expected errChanged", err)
			}
		})
	}
}

// putWithReplacedFile renames an excluded file onto a scanned one after the scan, and returns the upload's error.
func putWithReplacedFile(t *testing.T, source, scannedContent, excludedContent string, timeDifference time.Duration) error {
	must(0, errors.Join(os.WriteFile(source+"/log.1", []byte(scannedContent), 0o644), os.WriteFile(source+"/log", []byte(excludedContent), 0o644)))
	modificationTime := time.Unix(1e9, 0)
	must(0, os.Chtimes(source+"/log.1", time.Time{}, modificationTime))
	must(0, os.Chtimes(source+"/log", time.Time{}, modificationTime.Add(timeDifference)))
	rotateLog := func(ScanSummary) error { return os.Rename(source+"/log", source+"/log.1") }
	_, err := PutPath(t.Context(), DiscardSaver{}, source, PutOptions{Selection: Selection{Exclude: []string{"log"}}, OnScan: rotateLog})
	return err
}

func TestFileReplacedAfterTheScanFailsTheUpload(t *testing.T) {
	head := strings.Repeat("x", secretScanSize)
	for difference, err := range map[string]error{
		"content":           putWithReplacedFile(t, t.TempDir(), "a", "b", 0),
		"size":              putWithReplacedFile(t, t.TempDir(), head+"a", head+"bb", 0),
		"modification time": putWithReplacedFile(t, t.TempDir(), head+"a", head+"b", time.Hour),
	} {
		if !errors.Is(err, errChanged) {
			t.Errorf("different %s: got %v, expected errChanged", difference, err)
		}
	}
	if err := putWithReplacedFile(t, t.TempDir(), "a", "a", time.Hour); err != nil {
		t.Errorf("equal content with another inode: %v", err)
	}
}

func TestExclusionIgnoresSurroundingWhiteSpace(t *testing.T) {
	source := tree{"a": "file:x", "b": "file:x", " c ": "file:x"}.create(t)
	if paths := listPublishedFiles(t, source, Selection{Exclude: []string{"a\r\n", " b ", " c "}}); len(paths) > 0 {
		t.Fatalf("published %q, expected no file", paths)
	}
}

func TestNegatedInclusionCoversDescendants(t *testing.T) {
	source := tree{"a.env": "file:x", "sub/b.env": "file:x", "sub/deep/c.env": "file:x"}.create(t)
	for patterns, expected := range map[string]string{
		"*.env !sub/": "sub/b.env sub/deep/c.env", "* !/sub": "sub/b.env sub/deep/c.env", "* !sub/ b.env": "sub/deep/c.env",
		"* !sub/ deep/": "sub/b.env", "* !c.env !sub/ deep/": "sub/b.env sub/deep/c.env", "!sub/ *.env !a.env": "a.env",
	} {
		if actual := requireFindings(t, source, Selection{Include: strings.Fields(patterns)}); !slices.Equal(actual, strings.Fields(expected)) {
			t.Errorf("patterns %q: got findings %q, expected %q", patterns, actual, expected)
		}
	}
}

func TestIgnoreFiles(t *testing.T) {
	text := "# logs\r\n*.log  \r\n!keep.log\r\n\r\n/private notes/\r\n"
	expected := tree{"keep.log": "file:", "a/private notes/x": "file:", "a/own.log": "file:", "x": "file:"}
	for _, content := range []string{text, "\ufeff" + text, must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))} {
		source := tree{IgnoreFileName: "file:" + content, "a/.LumenIgnore": "file:/x\n!own.log", "a/b.log": "file:", "a/x": "file:", "private notes/.env": "file:"}
		maps.Copy(source, expected)
		if computeCID(t, source.create(t), Selection{}) != computeCID(t, expected.create(t), Selection{}) {
			t.Errorf("ignore file %q selects other entries", content)
		}
	}
	for _, unusable := range []string{"file:[", "file:a\x00", "dir", "link:absent"} {
		requireFindings(t, tree{IgnoreFileName: unusable, "a": "file:x"}.create(t), Selection{})
	}
}

func TestReceiptDirectoryIsNeverPublished(t *testing.T) {
	source := tree{"a": "file:x"}.create(t)
	expected := computeCID(t, source, Selection{})
	alias := filepath.Join(t.TempDir(), "alias")
	must(0, os.Symlink(source, alias))
	selection := Selection{StateDirectories: []string{alias + "/state/lumen/receipts", source + "/state/lumen/peers"}}
	must(0, os.MkdirAll(selection.StateDirectories[1], 0o700))
	must(0, os.MkdirAll(selection.StateDirectories[0], 0o700))
	must(0, os.WriteFile(selection.StateDirectories[0]+"/bundle", []byte("receipts"), 0o644))
	if computeCID(t, source, selection) != expected {
		t.Fatal("the receipt directory changed the CID")
	}
	if _, err := PutPath(t.Context(), DiscardSaver{}, selection.StateDirectories[0], PutOptions{Selection: selection}); err == nil {
		t.Fatal("the receipt directory itself was published")
	}
}

func TestFileWithFalseSizeIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs procfs")
	}
	if paths := requireFindings(t, "/proc/self/fdinfo", Selection{AllowOwnerOnly: true}); !slices.Contains(paths, "1") {
		t.Fatalf("got findings %q", paths)
	}
}

func TestEntryReplacedAfterListingIsNotRead(t *testing.T) {
	outside := tree{"secret": "file:outside"}.create(t)
	for name, replace := range map[string]func(path string) error{
		"link to outside":  func(path string) error { return os.Symlink(outside+"/secret", path) },
		"link to excluded": func(path string) error { return os.Symlink("hidden-"+filepath.Base(path), path) },
		"named pipe":       func(path string) error { return syscall.Mkfifo(path, 0o644) },
	} {
		source := tree{"file": "file:public", "directory": "dir", "hidden-file": "file:private", "hidden-directory/x": "file:private"}.create(t)
		opened := must(openSourceTree(source, Selection{}))
		fileInfo, directoryInfo := must(os.Lstat(source+"/file")), must(os.Lstat(source+"/directory"))
		for _, path := range []string{source + "/file", source + "/directory"} {
			must(0, errors.Join(os.Remove(path), replace(path)))
		}
		entry := &sourceEntry{Entry: manifest.Entry{Position: manifest.Position{Name: "file"}}}
		if err := entry.inspect(t.Context(), opened, opened.root, fileInfo, manifest.MaxPackedSize); err == nil || len(entry.head) > 0 {
			t.Errorf("%s: read %q, error %v", name, entry.head, err)
		}
		walker := &sourceWalker{sourceTree: opened, cursor: newDirectoryCursor(opened.root)}
		if _, entries, err := walker.openDirectory("directory", directoryInfo); err == nil {
			t.Errorf("%s: listed %v", name, entries)
		}
	}
}

func TestSecretAddedAfterTheScanIsRefused(t *testing.T) {
	source := tree{"a": "file:x"}.create(t)
	addSecret := func(ScanSummary) error { return os.WriteFile(source+"/.env", nil, 0o644) }
	if _, err := PutPath(t.Context(), DiscardSaver{}, source, PutOptions{OnScan: addSecret}); !errors.Is(err, ErrLikelySecret) {
		t.Fatalf("got %v, expected ErrLikelySecret", err)
	}
}

// overwriteWithRestoredTime repeats its write until the change time differs, because the file system's clock can be coarse.
func overwriteWithRestoredTime(path, content string) {
	file := must(os.Open(path))
	defer file.Close()
	for source := must(newSourceFile(file)); must(getFileVersion(file)) == source.version; {
		must(0, errors.Join(os.WriteFile(path, []byte(content), 0), os.Chtimes(path, source.info.ModTime(), source.info.ModTime())))
	}
}

func TestFileOverwrittenAfterTheScanIsNeverSent(t *testing.T) {
	head := strings.Repeat("x", 2*chunk.MaxSize)
	source := tree{"a": "file:" + head + "a"}.create(t)
	overwriteFile := func(ScanSummary) error {
		overwriteWithRestoredTime(source+"/a", head+"b")
		return nil
	}
	saver := inspectingSaver(func([]byte) { t.Error("a chunk was sent") })
	if _, err := PutPath(t.Context(), saver, source, PutOptions{OnScan: overwriteFile}); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestChangeWithRestoredTimeIsDetected(t *testing.T) {
	path := tree{"a": "file:old old"}.create(t) + "/a"
	file := must(os.Open(path))
	defer file.Close()
	source := must(newSourceFile(file))
	must(source.Read(make([]byte, 3)))
	overwriteWithRestoredTime(path, "new new")
	if _, err := source.Read(make([]byte, 9)); !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected errChanged", err)
	}
}

func TestPutOfNamedPipeWithoutWriterIsInterruptible(t *testing.T) {
	path := t.TempDir() + "/pipe"
	must(0, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := PutPath(ctx, DiscardSaver{}, path, PutOptions{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v, expected the context's error", err)
	}
	must(0, must(os.OpenFile(path, os.O_RDWR, 0)).Close())
}

func TestCopiesOfPasswordDatabasesAreSecrets(t *testing.T) {
	for _, name := range []string{"etc/shadow-", "etc/gshadow", "etc/gshadow-", "var/backups/shadow.bak", "var/backups/gshadow.bak", "etc/security/opasswd", "etc/security/opasswd.old", "etc/master.passwd"} {
		if _, err := PutPath(t.Context(), DiscardSaver{}, tree{name: "file:x"}.create(t), PutOptions{}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("error %v, expected a refusal of %s", err, name)
		}
	}
}

func listPublishedFiles(t *testing.T, source string, selection Selection) (paths []string) {
	t.Helper()
	_, err := PutPath(t.Context(), DiscardSaver{}, source, PutOptions{Selection: selection, OnEntry: func(item Item) {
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
	source := tree{
		IgnoreFileName: "file:a/**\nb/**\nc/**\nd/\nd/**", "b/keep": "file:", "b/x": "file:",
		"a/" + IgnoreFileName: "file:!keep", "a/keep": "file:", "a/x": "file:", "a/sub/keep": "file:",
		"c/" + IgnoreFileName: "file:!keep", "c/x": "file:",
		"d/" + IgnoreFileName: "file:!keep", "d/keep": "file:",
	}.create(t)
	selection := Selection{Exclude: []string{"!b/keep"}}
	if computeCID(t, source, selection) != computeCID(t, tree{"a/keep": "file:", "b/keep": "file:"}.create(t), Selection{}) {
		t.Errorf("got the files %q, expected a/keep and b/keep, and no other directory", listPublishedFiles(t, source, selection))
	}
}
