package files

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

// PartialSuffix is appended to an output path to name the directory of its unfinished download.
const PartialSuffix = ".lumen-partial"

// partialOutput is the private, locked directory in which a download is assembled.
type partialOutput struct {
	path string
	root *os.Root
	lock io.Closer
	// name is the content's entry in the directory. It depends on what is being downloaded, so
	// a partial download of other content is never resumed as this one.
	name string
}

func openPartialOutput(outputPath string, item Item) (*partialOutput, error) {
	// Most file systems limit a name to 255 bytes.
	const maxBaseSize = 255 - len(PartialSuffix)
	parent, base := filepath.Split(outputPath)
	if len(base) > maxBaseSize {
		base = chunk.Sum([]byte(base)).String()
	}
	p := &partialOutput{
		path: parent + base + PartialSuffix,
		name: chunk.Sum([]byte(item.Root.CID.String() + "/" + item.Path())).String()[:32],
	}
	if err := os.MkdirAll(filepath.Dir(outputPath), 0o777); err != nil {
		return nil, err
	}
	if err := os.Mkdir(p.path, 0o700); err != nil {
		if info, statErr := os.Lstat(p.path); statErr != nil || !info.IsDir() {
			return nil, err
		}
	}
	var err error
	if p.lock, err = disk.OS.Lock(filepath.Join(p.path, "lock")); err != nil {
		return nil, fmt.Errorf("output %s: %w", outputPath, err)
	}
	if p.root, err = os.OpenRoot(p.path); err != nil {
		return nil, errors.Join(err, p.lock.Close())
	}
	return p, nil
}

func (p *partialOutput) commit(outputPath string, item Item, overwrite bool) error {
	exists, err := checkReplaceable(outputPath, item, overwrite)
	if err != nil {
		return err
	}
	contentPath := filepath.Join(p.path, p.name)
	if !exists || !item.IsDirectory() {
		return os.Rename(contentPath, outputPath)
	}
	// A rename cannot replace a directory, so the old one is renamed first, and is deleted by close.
	replacedPath := filepath.Join(p.path, "replaced")
	if err := os.RemoveAll(replacedPath); err != nil {
		return err
	}
	if err := os.Rename(outputPath, replacedPath); err != nil {
		return err
	}
	if err := os.Rename(contentPath, outputPath); err != nil {
		return errors.Join(err, os.Rename(replacedPath, outputPath))
	}
	return nil
}

func (p *partialOutput) close(keepsFiles bool) error {
	err := errors.Join(p.root.Close(), p.lock.Close())
	if keepsFiles {
		return err
	}
	return errors.Join(err, os.RemoveAll(p.path))
}
