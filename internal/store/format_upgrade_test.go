package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
)

const firstFormatID = 12345

// createFirstFormatStore returns a closed store with c, in which the named markers have the first format.
func createFirstFormatStore(t *testing.T, config Config, c testChunk, markerNames ...string) *Store {
	s := openStore(t, config)
	expectError(t, errors.Join(commitChunk(s, c), s.Close()), nil)
	s.id = uint64(marker{firstFormat, firstFormatID}.getUpgradedID())
	expectError(t, errors.Join(s.writeMarker(innerMarkerName), s.writeMarker(outerMarkerName)), nil)
	for _, name := range markerNames {
		expectError(t, os.WriteFile(s.getPath(name), fmt.Appendf(nil, "format = 1\nid = %d\n", firstFormatID), 0o600), nil)
	}
	return s
}

func expectMarkerFormat(t *testing.T, s *Store, expectedFormat int64) {
	t.Helper()
	for _, name := range []string{innerMarkerName, outerMarkerName} {
		stored, err := decodeMarker(disk.OS, s.getPath(name))
		if err != nil || stored.Format != expectedFormat || (stored.ID == firstFormatID) != (expectedFormat == firstFormat) {
			t.Errorf("%s is %+v with error %v, expected format %d, and the ID %d only in the first format", name, stored, err, expectedFormat, firstFormatID)
		}
	}
}

// A single marker of the first format remains after a crash, or a restore of a part of the directory.
func TestOpenUpgradesBothMarkers(t *testing.T) {
	for _, names := range [][]string{{innerMarkerName, outerMarkerName}, {innerMarkerName}, {outerMarkerName}} {
		config, _ := newConfig(t)
		c := generateChunk(1, 100)
		createFirstFormatStore(t, config, c, names...)
		s := openStore(t, config)
		expectMarkerFormat(t, s, format)
		expectStored(t, s, c)
		expectError(t, s.checkDirectory(), nil)
	}
}

func TestOpenUpgradesMarkersOfDifferentEarlierFormats(t *testing.T) {
	config, _ := newConfig(t)
	c := generateChunk(1, 100)
	closed := createFirstFormatStore(t, config, c, outerMarkerName)
	expectError(t, os.WriteFile(closed.getPath(innerMarkerName), fmt.Appendf(nil, "format = 2\nid = %d\n", firstFormatID+1), 0o600), nil)
	s := openStore(t, config)
	expectMarkerFormat(t, s, format)
	expectStored(t, s, c)
	if s.id != closed.id {
		t.Errorf("the store has ID %d, expected %d", s.id, closed.id)
	}
}

func TestNoFileIsWrittenBeforeTheMarkersAreUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, hooked := newHookConfig(t)
		c := generateChunk(1, 100)
		createFirstFormatStore(t, config, c, innerMarkerName, outerMarkerName)
		hooked.setHook(func(o operation) error {
			if o.name == "write" && strings.Contains(o.path, outerMarkerName) {
				return &fs.PathError{Op: "open", Err: syscall.ENOSPC}
			}
			return nil
		})
		s := openStore(t, config)
		expectStored(t, s, c)
		expectError(t, disk.WriteFileAtomic(s.GuardMountPoint(), s.getPath("state"), nil), syscall.EROFS)
		expectMarkerFormat(t, s, firstFormat)

		hooked.setHook(nil)
		select {
		case <-s.ReopenRequired():
		case <-time.After(2 * monitorInterval):
			t.Error("the store requires no reopening after the disk has become writable")
		}
		expectMarkerFormat(t, s, format)
	})
}
