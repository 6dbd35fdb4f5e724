package clienttest

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

var mirroredContents = map[string]string{
	"index.html": "home", "a.parquet": "a", "sub dir/index.html": "page", "sub dir/c++ & d:e.txt": "symbols", "sub dir/ü/50%": "deep",
}

func readTree(directory string) map[string]string {
	contents := map[string]string{}
	must(0, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path] = string(must(os.ReadFile(filepath.Join(directory, path))))
		}
		return err
	}))
	return contents
}

func runProgram(t *testing.T, name string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), findProgram(t, name), arguments...)
	command.Env = []string{"HOME=" + t.TempDir(), "LANG=C.UTF-8"}
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
	return string(output)
}

func TestRcloneCopiesEveryFile(t *testing.T) {
	outputDirectory := t.TempDir()
	runProgram(t, "rclone", "copy", "--http-url", serveTree(t, mirroredContents).getMirrorURL(), ":http:", outputDirectory)
	if actual := readTree(outputDirectory); !maps.Equal(actual, mirroredContents) {
		t.Errorf("copied %q", actual)
	}
}

func TestWgetFetchesEachFileOnce(t *testing.T) {
	outputDirectory := t.TempDir()
	url := serveTree(t, map[string]string{"a": "a", "d/b": "b", "d/e/c": "c"}).getPathURL()
	runProgram(t, "wget", "--recursive", "--no-host-directories", "--cut-dirs=2", "--directory-prefix", outputDirectory, url)
	expected := []string{"a", "d/b", "d/e/c", "d/e/index.html", "d/index.html", "index.html"}
	if actual := slices.Sorted(maps.Keys(readTree(outputDirectory))); !slices.Equal(actual, expected) {
		t.Errorf("fetched %q, expected %q", actual, expected)
	}
}

const python = "/usr/bin/python3" // It has the system's packages.

func requireFsspec(t *testing.T) {
	if exec.Command(python, "-c", "import fsspec, aiohttp, requests").Run() != nil && os.Getenv("CI") == "" {
		t.Skip("fsspec is not installed")
	}
}

func TestFsspecFindsExactlyTheFiles(t *testing.T) {
	requireFsspec(t)
	const script = `
import fsspec, sys
fs = fsspec.filesystem("http")
print(*[fs.cat(path).decode() for path in fs.find(sys.argv[1])], len(fs.glob(sys.argv[1] + "*.parquet")))`
	url := serveTree(t, map[string]string{"other": "0", "x/y/a.parquet": "1", "x/y/b.parquet": "2", "x/y/year=1/c.parquet": "3"}).getPathURL()
	if output := runProgram(t, python, "-c", script, url+"x/y/"); output != "1 2 3 2\n" {
		t.Errorf("found %q", output)
	}
}
