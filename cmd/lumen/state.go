package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
)

// stateFlags tell a data directory that is now missing from one that was never initialized.
type stateFlags struct {
	StateDirectory string `name:"state-dir" type:"path" default:"${default_state_dir}" placeholder:"DIR" help:"Directory that records which data directories were initialized (default: ${default})."`
	Recreate       bool   `help:"Accept a data directory that has lost or changed its key, to start a new node in it."`
}

// getRecordPath does not resolve symbolic links, because their targets are absent while the disk is unmounted.
func (f stateFlags) getRecordPath(dataDirectory string) string {
	digest := sha256.Sum256([]byte(filepath.Clean(dataDirectory)))
	return filepath.Join(f.StateDirectory, fmt.Sprintf("%x.toml", digest[:16]))
}

// checkDataDirectory fails if a node has run in dataDirectory, and its key is no longer there.
func (f stateFlags) checkDataDirectory(dataDirectory string) error {
	recordPath := f.getRecordPath(dataDirectory)
	// An unreadable state directory must not stop a node. recordDataDirectory reports it.
	record, _ := os.ReadFile(recordPath)
	key, err := identity.LoadKeyPair(filepath.Join(dataDirectory, nodeKeyFileName))
	problem := "is now missing or has no " + nodeKeyFileName
	switch {
	case err == nil && bytes.Contains(record, []byte(key.Public().String())):
		// The directory may be a backup from before the first start. After an error the node repeats this.
		_ = node.MarkKeyUsed(dataDirectory)
		return nil
	case f.Recreate || len(record) == 0:
		return nil
	case err == nil:
		problem = "now has another " + nodeKeyFileName
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return fmt.Errorf("a node has run in the data directory %s, which %s. Mount or restore its disk; or, to start a new node there, pass --recreate once or delete %s",
		dataDirectory, problem, recordPath)
}

// recordDataDirectory durably records the key in dataDirectory. The caller holds that directory's lock.
func (f stateFlags) recordDataDirectory(dataDirectory string) error {
	key, err := identity.LoadKeyPair(filepath.Join(dataDirectory, nodeKeyFileName))
	if err != nil {
		return err
	}
	recordPath := f.getRecordPath(dataDirectory)
	record := fmt.Appendf(nil, "format = 1\ndata_dir = %q\npublic_key = %q\n", dataDirectory, key.Public().String())
	if previous, err := os.ReadFile(recordPath); err == nil && bytes.Equal(previous, record) {
		return nil
	}
	if err := disk.MkdirAll(disk.OS, f.StateDirectory); err != nil {
		return err
	}
	return disk.WriteFileAtomic(disk.OS, recordPath, record)
}
