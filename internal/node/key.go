package node

import (
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// unusedKeyFileName exists from the creation of a key until a node first starts with it.
const unusedKeyFileName = "key-unused"

// CreateKey generates a node's key, and saves it in dataDirectory.
func CreateKey(dataDirectory string) (identity.KeyPair, error) {
	key := identity.GenerateKeyPair()
	if err := disk.MkdirAll(disk.OS, dataDirectory); err != nil {
		return key, err
	}
	if err := key.Save(filepath.Join(dataDirectory, KeyFileName)); err != nil {
		return key, err
	}
	if err := saveFoundingToken(dataDirectory); err != nil {
		return key, err
	}
	return key, disk.WriteFileAtomic(disk.OS, filepath.Join(dataDirectory, unusedKeyFileName), []byte(key.Public().String()))
}

// MarkKeyUsed records that a node has run with the key in dataDirectory.
func MarkKeyUsed(dataDirectory string) error {
	return disk.SetMarkerFile(disk.OS, filepath.Join(dataDirectory, unusedKeyFileName), false)
}
