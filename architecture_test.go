package lumen_test

import (
	"go/build"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/lumen-archive/lumen"

// listDocumentedPackages returns the directories of the packages in the table of docs/architecture.md.
func listDocumentedPackages() (directories []string) {
	text := string(must(os.ReadFile("docs/architecture.md")))
	for _, row := range regexp.MustCompile(`(?m)^\|[^|]*\|([^|]*)\|`).FindAllStringSubmatch(text, -1) {
		for _, match := range regexp.MustCompile("`([^`]+)`").FindAllStringSubmatch(row[1], -1) {
			switch name := match[1]; {
			case name == "lumen":
				directories = append(directories, ".")
			case name == "lumentest" || strings.HasPrefix(name, "cmd/"):
				directories = append(directories, name)
			default:
				directories = append(directories, "internal/"+name)
			}
		}
	}
	return directories
}

// The root package is a facade: a new mechanism belongs in a package of internal/.
func TestRootPackageHasAtMost20Files(t *testing.T) {
	if paths := must(filepath.Glob("*.go")); len(paths) > 20 {
		t.Errorf("the root package has %d files with its tests, expected at most 20", len(paths))
	}
}

func TestPackagesMatchTheArchitectureTable(t *testing.T) {
	directories := listDocumentedPackages()
	for _, source := range must(filepath.Glob("internal/*/*.go")) {
		if directory := path.Dir(filepath.ToSlash(source)); directory != "internal/lab" && !slices.Contains(directories, directory) {
			t.Fatalf("%s is not in the table", directory)
		}
	}
	for index, directory := range directories {
		for _, importPath := range must(build.ImportDir(directory, 0)).Imports {
			suffix, isInModule := strings.CutPrefix(importPath, modulePath)
			isTestbed := directory == "cmd/lumen-lab" && strings.HasPrefix(suffix, "/internal/lab")
			if imported := path.Join(".", suffix); isInModule && !isTestbed && !slices.Contains(directories[index+1:], imported) {
				t.Errorf("%s imports %s, which the table does not list after it", directory, imported)
			}
		}
	}
}
