//go:build unix

package files

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestOverwriteResolvesParentComponentsLikeTheKernel(t *testing.T) {
	store, source := new(filestest.Store), tree{"new": "file:new"}.create(t)
	cid := putTree(t, store, source)
	root := tree{"real/child": "dir", "real/output/old": "file:old", "output/unrelated": "file:x", "link": "link:real/child"}.create(t)
	must(GetPath(t.Context(), store, cid, root+"/link/../output", GetOptions{Overwrite: true}))
	if _, err := os.Stat(root + "/output/unrelated"); err != nil {
		t.Fatalf("a directory other than the output was replaced: %v", err)
	}
	requireSameTree(t, root+"/real/output", source)
}

func TestOverwriteRefusesAParentOfAnAbsentDirectory(t *testing.T) {
	store, root := new(filestest.Store), tree{"real/old": "file:old"}.create(t)
	cid := putTree(t, store, tree{"new": "file:new"}.create(t))
	if _, err := GetPath(t.Context(), store, cid, root+"/real/typo/..", GetOptions{Overwrite: true}); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("got %v, expected ErrNotExist", err)
	}
}

func TestStateDirectoryIsExcludedFromALinkedWorkingDirectory(t *testing.T) {
	root := tree{"real/child": "dir", "real/tree/file": "file:x", "real/tree/receipts/journal": "file:x", "link": "link:real/child"}.create(t)
	t.Chdir(root + "/link")
	actual := computeCID(t, "../tree", Selection{StateDirectories: []string{root + "/real/tree/receipts"}})
	if expected := computeCID(t, tree{"file": "file:x"}.create(t), Selection{}); actual != expected {
		t.Fatalf("CID is %s, expected %s", actual, expected)
	}
}

func TestPatternsSupportGitignoreClassesBracesAndNegation(t *testing.T) {
	source := tree{
		"a1": "file:x", "ab": "file:x", "b{1}.x": "file:x", "c{.y": "file:x", "d.jpg": "file:x",
		"partly/kept": "file:x", "partly/dropped": "file:x", "wholly/dropped": "file:x",
	}.create(t)
	actual := computeCID(t, source, Selection{Exclude: []string{"a[[:digit:]]", "*{1}.x", "*{.y", "*.{png,jpg}", "partly/**", "!partly/kept", "wholly/**"}})
	if expected := computeCID(t, tree{"ab": "file:x", "partly/kept": "file:x"}.create(t), Selection{}); actual != expected {
		t.Fatalf("CID is %s, expected %s", actual, expected)
	}
}

func TestScanFindsCopiesAndVariantsOfSecrets(t *testing.T) {
	entries := tree{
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
	if actual := requireFindings(t, entries.create(t), Selection{}); !slices.Equal(actual, expected) {
		t.Fatalf("got findings %q, expected %q", actual, expected)
	}
}

func TestRedirectedFileIsMeasuredAndCheckedForChanges(t *testing.T) {
	const startOffset = 10
	data := makeData(1<<20, 1)
	path := tree{"file": "file:" + string(data)}.create(t) + "/file"
	file := must(os.Open(path))
	defer file.Close()
	must(file.Seek(startOffset, io.SeekStart))
	var scannedSize int64
	// The free-space check reads the same input from inside OnScan.
	actual := must(PutReader(t.Context(), DiscardSaver{}, file, PutOptions{OnScan: func(summary ScanSummary) error {
		scannedSize = summary.Size
		_, err := PutReader(t.Context(), DiscardSaver{}, file, PutOptions{})
		return err
	}}))
	expected := must(PutReader(t.Context(), DiscardSaver{}, bytes.NewReader(data[startOffset:]), PutOptions{}))
	if actual != expected || scannedSize != expected.Size {
		t.Fatalf("got %+v and scanned size %d, expected %+v", actual, scannedSize, expected)
	}

	must(file.Seek(0, io.SeekStart))
	_, err := PutReader(t.Context(), DiscardSaver{}, file, PutOptions{OnScan: func(ScanSummary) error { return os.Truncate(path, 1) }})
	if !errors.Is(err, errChanged) {
		t.Fatalf("got %v, expected %v", err, errChanged)
	}
}
