package worker

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// Shared is what the workers of a run in virtual time have in common, since they are one process.
type Shared struct {
	Fabric netem.Fabric
}

// RunVirtual is Run for a worker that is a goroutine. It closes its nodes before it returns.
func RunVirtual(shared *Shared, input io.Reader, output, logOutput io.Writer) error {
	return run(shared, input, output, logOutput)
}

// release does what the exit of a process would. The links close first, so peers hear nothing.
func (w *worker) release() {
	_ = w.links.Close() // A Fabric has no errors.
	w.jobs.Wait()
	for _, m := range w.listMembers() {
		w.closeMember(m)
	}
}

// largeChunkName matches the file of a chunk of at least 100 kB. Such a file is never modified.
var largeChunkName = regexp.MustCompile(`^[0-9a-f]{64}-\d{6,}`)

// linkingFS stores the replicas of a chunk once, so that many runs fit in memory.
type linkingFS struct {
	disk.FS
	chunkDirectory string
}

func (l linkingFS) Rename(oldPath, newPath string) error {
	if name := largeChunkName.FindString(filepath.Base(newPath)); name != "" {
		info, err := os.Stat(oldPath)
		if err != nil {
			return err
		}
		// A cached copy has no authorization, and so has another size.
		sharedPath := filepath.Join(l.chunkDirectory, name+"-"+strconv.FormatInt(info.Size(), 10))
		if err = os.Link(oldPath, sharedPath); errors.Is(err, fs.ErrExist) {
			err = errors.Join(os.Remove(oldPath), os.Link(sharedPath, oldPath))
		}
		if err != nil {
			return err
		}
	}
	// Renaming one link over another of the same file would leave both.
	return errors.Join(l.FS.Rename(oldPath, newPath), disk.RemoveIfExists(disk.OS, oldPath))
}
