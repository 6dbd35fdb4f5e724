package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen/internal/node"
)

func TestBackupFromBeforeTheFirstStartIsNoFirstRun(t *testing.T) {
	for _, recreates := range []bool{false, true} {
		flags, dataDirectory := stateFlags{StateDirectory: t.TempDir(), Recreate: recreates}, t.TempDir()
		_, err := node.CreateKey(dataDirectory)
		if err := errors.Join(err, flags.recordDataDirectory(dataDirectory), flags.checkDataDirectory(dataDirectory)); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(dataDirectory, "key-unused")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("with recreate=%t, the marker file gives %v, expected %v", recreates, err, fs.ErrNotExist)
		}
	}
}
