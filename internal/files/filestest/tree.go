package filestest

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Tree maps each path to "dir", "link:TARGET", "file:DATA" or "exec:DATA".
type Tree map[string]string

func (entries Tree) Create(t *testing.T) string {
	root := t.TempDir()
	for name, description := range entries {
		path := filepath.Join(root, name)
		err := os.MkdirAll(filepath.Dir(path), 0o755)
		switch kind, data, _ := strings.Cut(description, ":"); kind {
		case "dir":
			err = os.MkdirAll(path, 0o755)
		case "link":
			err = os.Symlink(data, path)
		case "file":
			err = os.WriteFile(path, []byte(data), 0o644)
		case "exec":
			err = os.WriteFile(path, []byte(data), 0o755)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func ReadTree(root string) Tree {
	entries := Tree{}
	must(0, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		switch name := must(filepath.Rel(root, path)); {
		case err != nil:
			return err
		case info.IsDir():
			entries[name] = "dir"
		case !info.Mode().IsRegular():
			entries[name] = "link:" + must(os.Readlink(path))
		case info.Mode()&0o100 != 0:
			entries[name] = "exec:" + string(must(os.ReadFile(path)))
		default:
			entries[name] = "file:" + string(must(os.ReadFile(path)))
		}
		return nil
	}))
	return entries
}

func MakeWideTree(fileCount, fileSize int) Tree {
	entries := Tree{}
	for index := range fileCount {
		name := fmt.Sprintf("d%d/e%d/%s%d", index%7, index%31, strings.Repeat("f", 150), index)
		entries[name] = "file:" + fmt.Sprint(index) + string(MakeData(fileSize, byte(index)))
	}
	return entries
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
