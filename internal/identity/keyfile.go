package identity

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/lumen-archive/lumen/internal/disk"
)

const keyFileComment = "Lumen private key. Keep this file secret."

// keyFile is the format of node, root and publisher key files.
type keyFile struct {
	Format int64 `toml:"format"`
	// PublicKey is redundant. It detects a damaged PrivateKey, which would otherwise load as
	// another identity.
	PublicKey   string `toml:"public_key"`
	PrivateKey  string `toml:"private_key"`
	Certificate string `toml:"certificate"` // Publishers only.
	Moderator   string `toml:"moderator"`   // Moderators only.
	Quota       int64  `toml:"quota"`       // Never read: see formatQuotaLine.
}

// parseKeyFile returns the key pair in text, and its certificate if it has one.
func parseKeyFile(text []byte) (KeyPair, []byte, error) {
	var file keyFile
	if err := decodeTOML(text, &file); err != nil {
		return KeyPair{}, nil, err
	}
	seed, err := decodeHex32("private_key", file.PrivateKey)
	if err != nil {
		return KeyPair{}, nil, err
	}
	public, err := decodeHex32("public_key", file.PublicKey)
	if err != nil {
		return KeyPair{}, nil, err
	}
	pair := NewKeyPair(seed)
	if pair.Public() != public {
		return KeyPair{}, nil, errors.New("private_key does not match public_key: the file is damaged")
	}
	certificate, err := decodeHex("certificate", file.Certificate)
	return pair, certificate, err
}

// LoadKeyPair reads a node key or a root key. The error wraps fs.ErrNotExist if there is no file.
func LoadKeyPair(path string) (KeyPair, error) {
	return loadFile("key file", path, func(text []byte) (KeyPair, error) {
		pair, certificate, err := parseKeyFile(text)
		if err == nil && len(certificate) > 0 {
			return KeyPair{}, errors.New("this is a publisher key, expected a node key or a root key")
		}
		return pair, err
	})
}

// Save durably writes p to path, readable only by its owner. A key cannot be recovered, so Save
// fails with fs.ErrExist instead of replacing a different file.
func (p KeyPair) Save(path string) error { return saveKeyFile(path, p.formatKeyFile()) }

func (p KeyPair) formatKeyFile() []byte {
	return fmt.Appendf(nil, "# %s\nformat = %d\npublic_key = \"%s\"\nprivate_key = \"%x\"\n",
		keyFileComment, fileFormat, p.Public(), p.private.Seed())
}

func saveKeyFile(path string, text []byte) error {
	return disk.EditFile(path, 0o600, func() ([]byte, error) {
		existing, err := os.ReadFile(path)
		if err == nil && len(existing) > 0 && !bytes.Equal(existing, text) {
			return nil, fmt.Errorf("key file %s: %w", path, fs.ErrExist)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		return text, nil
	})
}
