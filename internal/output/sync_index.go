package output

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	fingerprintSize = 16
	// maxClockTick is the timestamp resolution of FAT, the coarsest.
	maxClockTick = 2 * time.Second
)

// fingerprint is the hash of a statement: the file with this status at this position has this content.
type fingerprint [fingerprintSize]byte

func computeFingerprint(position manifest.Position, content manifest.Content, info fs.FileInfo) fingerprint {
	record := make([]byte, 0, 256)
	inode, changeTime := getInodeVersion(info)
	for _, field := range [...]int64{int64(inode), changeTime, info.ModTime().UnixNano(), info.Size(), int64(content.Offset), content.Size} {
		record = binary.LittleEndian.AppendUint64(record, uint64(field))
	}
	record = append(record, content.Link.CID.Key[:]...)
	if content.Link.CID.IsManifest {
		record = append(record, '/') // No path starts with a slash.
	}
	record = append(append(append(record, position.Directory...), 0), position.Name...)
	sum := sha256.Sum256(record)
	return fingerprint(sum[:])
}

func compareFingerprints(a, b fingerprint) int { return bytes.Compare(a[:], b[:]) }

// syncIndex spares Sync the reading of files that an earlier call has verified. Its file is a sorted list of
// fingerprints. Since a damaged or outdated one matches nothing, the file needs no validation.
type syncIndex struct {
	// path is empty if nothing is saved.
	path    string
	saved   []fingerprint
	savedAt time.Time

	mutex sync.Mutex
	// isConfirmed is parallel to saved.
	isConfirmed []bool
	added       []fingerprint
	// needsFlush means that a file of added may have been verified in the page cache only.
	needsFlush atomic.Bool
}

func loadSyncIndex(indexDirectory, mirrorPath string) *syncIndex {
	x := new(syncIndex)
	if indexDirectory == "" {
		return x
	}
	x.path = filepath.Join(indexDirectory, chunk.Sum([]byte(mirrorPath)).String()[:32])
	data, _ := os.ReadFile(x.path) // Without it, every file is read.
	if info, err := os.Stat(x.path); err == nil {
		x.savedAt = info.ModTime()
	}
	x.saved = make([]fingerprint, len(data)/fingerprintSize)
	for index := range x.saved {
		x.saved[index] = fingerprint(data[index*fingerprintSize:])
	}
	x.isConfirmed = make([]bool, len(x.saved))
	return x
}

// confirmSaved reports whether the index had key, and keeps it.
func (x *syncIndex) confirmSaved(key fingerprint) bool {
	index, isFound := slices.BinarySearchFunc(x.saved, key, compareFingerprints)
	if isFound {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.isConfirmed[index] = true
	}
	return isFound
}

func (x *syncIndex) addFingerprint(key fingerprint) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.added = append(x.added, key)
}

// addComparedFile is addFingerprint for a file that another program may have written.
func (x *syncIndex) addComparedFile(position manifest.Position, content manifest.Content, info fs.FileInfo) {
	if _, changeTime := getInodeVersion(info); time.Unix(0, changeTime).After(x.savedAt) {
		x.needsFlush.Store(true)
	}
	x.addFingerprint(computeFingerprint(position, content, info))
}

// saveFile drops the unconfirmed fingerprints if isExhaustive is set. It writes a probe to the staging directory.
func (x *syncIndex) saveFile(staging *os.Root, isExhaustive bool) error {
	if x.path == "" || len(x.added) == 0 {
		return nil
	}
	keys := x.added
	for index, key := range x.saved {
		if x.isConfirmed[index] || !isExhaustive {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, compareFingerprints)
	data := make([]byte, 0, len(keys)*fingerprintSize)
	for _, key := range slices.Compact(keys) {
		data = append(data, key[:]...)
	}
	// A power loss must not take the bytes of a file and leave its status.
	if x.needsFlush.Load() {
		if err := ignoreUnsupported(syncFileSystem(staging)); err != nil {
			return err
		}
	}
	if err := waitForClockTick(staging); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(x.path), 0o700); err != nil {
		return err
	}
	return disk.WriteFileAtomic(disk.OS, x.path, data)
}

// waitForClockTick returns once the file system's clock has advanced, so that any later write to a file changes its fingerprint.
func waitForClockTick(directory *os.Root) error {
	const probeName = "clock"
	var firstTime time.Time
	for delay := time.Millisecond; delay < 2*maxClockTick; delay *= 2 {
		if err := directory.WriteFile(probeName, nil, 0o600); err != nil {
			return err
		}
		info, err := directory.Lstat(probeName)
		if err = errors.Join(err, directory.Remove(probeName)); err != nil {
			return err
		}
		if firstTime.IsZero() {
			firstTime = info.ModTime()
		} else if !info.ModTime().Equal(firstTime) {
			break
		}
		time.Sleep(delay)
	}
	return nil
}
