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

func TestRcloneCopiesNamesWithAnyPunctuation(t *testing.T) {
	expected, contents := map[string]string{}, map[string]string{}
	for _, character := range " !\"#$%&'()*+,:;<=>@[\\]^`{|}~?" {
		name := "a" + string(character) + " b"
		for _, path := range []string{name + ".txt", name + "/file", name + "/" + name + "/" + name} {
			expected[path], contents["top: level/"+path] = path, path
		}
	}
	for _, rootURL := range []string{serveTree(t, expected).getMirrorURL(), serveTree(t, contents).getMirrorURL() + "top:%20level/"} {
		outputDirectory := t.TempDir()
		runProgram(t, "rclone", "copy", "--http-url", rootURL, ":http:", outputDirectory)
		actual := readTree(outputDirectory)
		for path := range expected {
			if actual[path] != path {
				t.Errorf("%s: file %q has %q", rootURL, path, actual[path])
			}
		}
		if len(actual) != len(expected) {
			t.Errorf("%s: copied %d files, expected %d", rootURL, len(actual), len(expected))
		}
	}
}

func TestRedundantSlashesLeadToTheSameFile(t *testing.T) {
	served := serveTree(t, map[string]string{"a b": "requested", "a%20b": "other"})
	for _, separator := range []string{"/", "./", "x/../"} {
		if actual := runProgram(t, "curl", "-sfL", "--path-as-is", served.getPathURL()+separator+"a%20b"); actual != "requested" {
			t.Errorf("with %q, got the %s file", separator, actual)
		}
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

func TestFsspecFindsNamesThatStartWithHTTP(t *testing.T) {
	requireFsspec(t)
	const script = `
import fsspec, sys
fs = fsspec.filesystem("http")
print(*sorted(fs.cat(path).decode() for path in fs.find(sys.argv[1])))`
	url := serveTree(t, map[string]string{"other": "0", "httpd.conf": "1", "http/https": "2"}).getPathURL()
	if output := runProgram(t, python, "-c", script, url); output != "0 1 2\n" {
		t.Errorf("found %q", output)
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
