package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
)

// fullFS writes half of each buffer and then runs out of space.
type fullFS struct{ FS }

type fullFile struct{ File }

func (f fullFS) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	file, err := f.FS.OpenFile(path, flag, mode)
	return fullFile{file}, err
}

func (f fullFile) Write(data []byte) (int, error) {
	count, _ := f.File.Write(data[:len(data)/2])
	return count, syscall.ENOSPC
}

func TestFailedWriteKeepsTheOldFileAndLeavesNoOther(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(directory, "file")
	if err := errors.Join(MkdirAll(OS, directory), MkdirAll(OS, directory), WriteFileAtomic(OS, path, []byte("old"))); err != nil {
		t.Fatal(err)
	}
	if err := WriteFileAtomic(fullFS{OS}, path, []byte("new")); !IsFull(err) {
		t.Errorf("error %v, expected a full disk", err)
	}
	entries, _ := os.ReadDir(directory)
	if data, err := ReadFile(OS, path); string(data) != "old" || len(entries) != 1 {
		t.Errorf("contents %q, %v, with %d directory entries", data, err, len(entries))
	}
}

func TestListDirectoryCrossesBatches(t *testing.T) {
	const fileCount = 1100
	directory := t.TempDir()
	for index := range fileCount {
		if err := os.WriteFile(filepath.Join(directory, strconv.Itoa(index)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	names := map[string]bool{}
	addName := func(name string) bool {
		names[name] = true
		return true
	}
	if err := OS.ListDirectory(directory, addName); err != nil || len(names) != fileCount {
		t.Errorf("listed %d names, %v; expected %d", len(names), err, fileCount)
	}
}
