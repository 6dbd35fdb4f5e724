package store

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkfile"
)

func TestUndeletedFileIsChargedUntilItIsDeleted(t *testing.T) {
	for _, cause := range []error{syscall.EROFS, syscall.EIO, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			config, hooked := newHookConfig(t)
			config.Quota = chunkfile.GetFootprint(100)
			s, c, other := openStore(t, config), generateChunk(1, 100), generateChunk(2, 100)
			expectError(t, commitChunk(s, c), nil)
			path := getChunkPath(t, s, c)
			hooked.setHook(failOperations("write", cause))
			expectError(t, s.Retire(c.key), nil)
			expectError(t, s.ConfirmAuthorized(c.key, nil), ErrRetired)
			expectError(t, s.Delete(c.key), nil)
			hooked.setHook(nil)
			expectError(t, commitChunk(s, other), ErrFull)
			time.Sleep(monitorInterval + time.Second)
			_, err := os.Stat(path)
			expectError(t, err, fs.ErrNotExist)
			expectError(t, commitChunk(s, other), nil)
		})
	}
}

func TestChunkThatIsStoredAgainOutlivesItsUndeletedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, hooked := newHookConfig(t)
		s, c := openStore(t, config), generateChunk(1, 100)
		expectError(t, commitChunk(s, c), nil)
		hooked.setHook(failOperations("write", syscall.EROFS))
		expectError(t, errors.Join(s.Retire(c.key), s.Delete(c.key)), nil)
		hooked.setHook(nil)
		expectError(t, commitChunk(s, c), nil)
		time.Sleep(monitorInterval + time.Second)
		expectStored(t, reopenStore(t, s), c)
	})
}

func TestFailedOpenOfTheDirectoryDamagesNoChunk(t *testing.T) {
	config, hooked := newHookConfig(t)
	s, c := openStore(t, config), generateChunk(1, 100)
	hooked.setHook(failOperations("sync directory", &fs.PathError{Op: "open", Err: syscall.EMFILE}))
	expectError(t, commitChunk(s, c), syscall.EMFILE)
	if usage := s.GetUsage(); usage.CorruptCount != 0 || usage.UsedBytes != 0 || s.syncer.getFailureCount() != 0 {
		t.Errorf("usage %+v and %d failed syncs, expected none", usage, s.syncer.getFailureCount())
	}
}

func TestMarkerWithAFlippedFormatIsRestoredFromItsCopy(t *testing.T) {
	config, _ := newConfig(t)
	s, c := openStore(t, config), generateChunk(1, 100)
	expectError(t, commitChunk(s, c), nil)
	flipFormat := func(name string) {
		text, err := os.ReadFile(s.getPath(name))
		expectError(t, errors.Join(err, os.WriteFile(s.getPath(name), []byte(strings.Replace(string(text), "format = 3", "format = 4", 1)), 0o600)), nil)
	}
	for _, name := range []string{outerMarkerName, innerMarkerName, outerMarkerName} {
		flipFormat(name)
		expectError(t, s.ConfirmAuthorized(c.key, nil), nil)
		s = reopenStore(t, s)
		expectStored(t, s, c)
	}
	expectError(t, s.Close(), nil)
	flipFormat(innerMarkerName)
	flipFormat(outerMarkerName)
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "format 4 is not supported") {
		t.Errorf("Open with two markers of format 4: %v", err)
	}
}

func TestStoreOpensWithOneUnreadableMetadataFile(t *testing.T) {
	for _, name := range []string{outerMarkerName, innerMarkerName, epochName} {
		synctest.Test(t, func(t *testing.T) {
			config, hooked := newHookConfig(t)
			s, c := openStore(t, config), generateChunk(1, 100)
			expectError(t, commitChunk(s, c), nil)
			path := s.getPath(name)
			hooked.setHook(func(o operation) error {
				if o.path == path {
					return syscall.EIO
				}
				return nil
			})
			s = reopenStore(t, s)
			time.Sleep(monitorInterval + time.Second)
			expectStored(t, s, c)
			expectError(t, commitChunk(s, generateChunk(2, 100)), nil)
		})
	}
}
