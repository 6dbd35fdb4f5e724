package diskem

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// CorruptFiles flips one random bit in each non-empty file under root with probability ratio, and
// returns the paths that it changed. The files may be in use.
func CorruptFiles(root string, ratio float64, seed uint64) (paths []string, err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && random.Float64() < ratio {
			var isFlipped bool
			if isFlipped, err = flipBit(path, random); isFlipped {
				paths = append(paths, path)
			}
		}
		if errors.Is(err, fs.ErrNotExist) && path != root { // removed by a running node
			return nil
		}
		return err
	})
	return paths, err
}

func flipBit(path string, random *rand.Rand) (isFlipped bool, err error) {
	target, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	info, err := target.Stat()
	if err != nil || info.Size() == 0 {
		return false, err
	}
	value, offset := []byte{0}, random.Int64N(info.Size())
	if _, err := target.ReadAt(value, offset); err != nil {
		return false, err
	}
	value[0] ^= 1 << random.IntN(8)
	_, err = target.WriteAt(value, offset)
	return err == nil, err
}
