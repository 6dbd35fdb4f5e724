package trace

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"github.com/lumen-archive/lumen/internal/identity"
)

// DeriveSecret returns 32 bytes that depend on all of its arguments.
func DeriveSecret(seed uint64, purpose string, indexes ...uint64) [32]byte {
	input := binary.BigEndian.AppendUint64([]byte(purpose+"\x00"), seed)
	for _, index := range indexes {
		input = binary.BigEndian.AppendUint64(input, index)
	}
	return sha256.Sum256(input)
}

// NewRandom returns an independent generator for each purpose and index, so that changing one
// part of a scenario leaves the others as they were.
func NewRandom(seed uint64, purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(DeriveSecret(seed, purpose, uint64(index))))
}

// DeriveNodeKey returns the identity of a node.
func DeriveNodeKey(seed uint64, node int) identity.KeyPair {
	return identity.NewKeyPair(DeriveSecret(seed, "node", uint64(node)))
}

// DeriveNetwork returns a run's network, without bootstrap peers, and its root key.
func DeriveNetwork(seed uint64) (*identity.Network, identity.KeyPair) {
	root := identity.NewKeyPair(DeriveSecret(seed, "root"))
	return &identity.Network{ID: DeriveSecret(seed, "network"), RootKey: root.Public()}, root
}

// PermitFounding lets one node that is started with network, a run's result of DeriveNetwork, found it.
func PermitFounding(seed uint64, network *identity.Network) error {
	_, root := DeriveNetwork(seed)
	key, err := identity.IssueFoundingKey(network, root)
	if err != nil {
		return err
	}
	return network.PermitFounding(key)
}

// Content gives random access to the bytes of a file.
type Content struct {
	*io.SectionReader
	file *os.File // nil for pseudorandom content
}

// OpenContent returns the bytes of file.
func OpenContent(seed uint64, file File) (Content, error) {
	if file.Path == "" {
		secret := DeriveSecret(seed, "file", uint64(file.ID), file.Variant)
		block, err := aes.NewCipher(secret[:16])
		return Content{SectionReader: io.NewSectionReader(keystream{block}, 0, int64(file.Size))}, err
	}
	opened, err := os.Open(file.Path)
	if err != nil {
		return Content{}, fmt.Errorf("file %d: %w", file.ID, err)
	}
	return Content{SectionReader: io.NewSectionReader(opened, 0, int64(file.Size)), file: opened}, nil
}

// Close releases a real file.
func (c Content) Close() {
	if c.file != nil {
		_ = c.file.Close() // The file was only read.
	}
}

// keystream is endless AES-CTR output. It is seekable and faster than a hash, so a download is
// checked by comparing every byte.
type keystream struct{ block cipher.Block }

func (k keystream) ReadAt(buffer []byte, offset int64) (int, error) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(k.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	clear(buffer)
	stream.XORKeyStream(buffer, buffer)
	return len(buffer), nil
}
