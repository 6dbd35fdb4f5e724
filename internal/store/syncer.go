package store

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/disk"
)

var errConcurrentSyncFailed = errors.New("another sync of the chunk directory failed after the write")

// directorySyncer makes a failed directory sync fail every write that it may have covered. The
// kernel reports a writeback error once, possibly to another writer than the one that it affects.
type directorySyncer struct {
	failureCount atomic.Int64
	// latestDone is closed when the latest sync, and all before it, have counted their failures.
	latestDone atomic.Pointer[chan struct{}]
}

func (d *directorySyncer) getFailureCount() int64 { return d.failureCount.Load() }

// sync runs syncDirectory. failureCount is the result of getFailureCount before the write.
func (d *directorySyncer) sync(failureCount int64, syncDirectory func() error) error {
	done := make(chan struct{})
	previousDone := d.latestDone.Swap(&done)
	err := syncDirectory()
	if err != nil && !isFailedOpen(err) {
		d.failureCount.Add(1)
	}
	overlappingDone := d.latestDone.Load()
	if previousDone != nil {
		<-*previousDone
	}
	close(done)
	<-*overlappingDone
	if (err == nil || isFailedOpen(err)) && d.getFailureCount() != failureCount {
		return errConcurrentSyncFailed
	}
	return err
}

// isFailedOpen reports whether a sync has not started, for lack of descriptors or memory.
func isFailedOpen(err error) bool {
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && pathErr.Op == "open" && disk.IsTransient(err)
}
