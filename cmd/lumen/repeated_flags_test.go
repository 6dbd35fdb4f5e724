//go:build unix

package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestRepeatedFlagIsRefused(t *testing.T) {
	directory := t.TempDir()
	var output bytes.Buffer
	arguments := []string{"id", "--data-dir", filepath.Join(directory, "a"), "--data-dir=" + filepath.Join(directory, "b")}
	if exitCode := run(t.Context(), arguments, &output, &output); exitCode != 2 {
		t.Errorf("exit code is %d, expected 2", exitCode)
	}
	requireContains(t, output.String(), "--data-dir is given more than once")
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		t.Errorf("the command created %s", entries[0].Name())
	}
}
