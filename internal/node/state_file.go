package node

import (
	"fmt"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/disk"
)

// stateFile is a small file that a node keeps between runs.
type stateFile struct {
	fs   disk.FS
	path string
	// prepare must succeed before each write.
	prepare func() error
}

// getDataFile returns the named file of a storage node. While its disk is missing, prepare fails, because the
// file would be written under the mount point.
func (n *Node) getDataFile(name string) stateFile {
	return stateFile{fs: n.config.FS, path: n.config.getDataPath(name), prepare: n.store.GetDiskError}
}

func (c *Config) getDataPath(name string) string { return filepath.Join(c.DataDirectory, name) }

// getPeerFile returns the named file that a client keeps for its network.
func (c *Config) getPeerFile(name string) stateFile {
	return stateFile{
		fs: c.FS, path: filepath.Join(c.PeerDirectory, fmt.Sprintf("%x-%s", c.Network.ID[:8], name)),
		prepare: func() error { return disk.MkdirAll(c.FS, c.PeerDirectory) },
	}
}

func (f stateFile) read() ([]byte, error) { return disk.ReadFile(f.fs, f.path) }
