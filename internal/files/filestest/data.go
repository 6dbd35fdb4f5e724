package filestest

import (
	"math/rand/v2"

	"github.com/lumen-archive/lumen/internal/manifest"
)

func MakeData(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

type MemoryFile []byte

func (f MemoryFile) WriteAt(data []byte, offset int64) (int, error) {
	return copy(f[offset:], data), nil
}

type ReadableFile struct{ MemoryFile }

func (f ReadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return copy(buffer, f.MemoryFile[offset:]), nil
}

func AddManifest(store *Store, m *manifest.Manifest) manifest.Link {
	data := must(manifest.Encode(m))
	return manifest.Link{CID: manifest.CID{Key: store.Add(data), IsManifest: true}, Size: len(data)}
}
