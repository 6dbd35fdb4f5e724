package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	directoryPrefix = "lumen-lab-"
	// The workers of a runner that was killed may still be writing for a moment.
	removalAttemptCount  = 20
	removalRetryInterval = 250 * time.Millisecond
)

// runDirectory holds the nodes' disks, their logs and the history of one run on one machine.
type runDirectory struct {
	path string
	// cleaner removes the directory when its input is closed, even by the death of the runner. A
	// machine of a cluster has none: it keeps the directory of an incomplete run, to resume from it.
	cleaner      *exec.Cmd
	cleanerInput io.Closer
}

func createRunDirectory(header trace.Header, options Options) (*runDirectory, error) {
	parent, err := filepath.Abs(cmp.Or(options.WorkDirectory, os.TempDir()))
	if err != nil {
		return nil, err
	}
	if cluster := options.Cluster; cluster != nil {
		name := fmt.Sprintf("%s%d-%d-%d", directoryPrefix, cluster.StartTime.Unix(), header.Seed, cluster.Machine)
		d := &runDirectory{path: filepath.Join(parent, name)}
		return d, disk.MkdirAll(disk.OS, d.path)
	}
	if err := os.MkdirAll(parent, 0o750); err != nil {
		return nil, err
	}
	d := &runDirectory{}
	if d.path, err = os.MkdirTemp(parent, directoryPrefix); err != nil {
		return nil, err
	}
	d.cleaner = exec.Command(options.Executable, "clean", d.path)
	d.cleaner.Stderr = os.Stderr
	configureChild(d.cleaner, false)
	if d.cleanerInput, err = d.cleaner.StdinPipe(); err == nil {
		err = d.cleaner.Start()
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(d.path))
	}
	return d, nil
}

func (d *runDirectory) getPath(elements ...string) string {
	return filepath.Join(append([]string{d.path}, elements...)...)
}

func (d *runDirectory) release(isComplete bool) error {
	switch {
	case d.cleaner != nil:
		return errors.Join(d.cleanerInput.Close(), d.cleaner.Wait())
	case isComplete:
		return removeDirectory(d.path)
	default:
		return nil
	}
}

// CleanAfter waits for the end of input, and then removes the directory of a run.
func CleanAfter(input io.Reader, path string) error {
	if !strings.HasPrefix(filepath.Base(path), directoryPrefix) {
		return fmt.Errorf("%s is not the directory of a run: its name does not start with %s", path, directoryPrefix)
	}
	_, _ = io.Copy(io.Discard, input) // An error, too, means that the runner is gone.
	return removeDirectory(path)
}

func removeDirectory(path string) (err error) {
	// Freeing tens of gigabytes is CPU work in the kernel, so the nodes' disks go in parallel.
	var removals errgroup.Group
	removals.SetLimit(runtime.NumCPU())
	entries, _ := os.ReadDir(path) // The loop below reports what remains.
	for _, entry := range entries {
		removals.Go(func() error { return os.RemoveAll(filepath.Join(path, entry.Name())) })
	}
	_ = removals.Wait()
	for range removalAttemptCount {
		if err = os.RemoveAll(path); err == nil {
			break
		}
		time.Sleep(removalRetryInterval)
	}
	return err
}
