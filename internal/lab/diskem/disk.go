// Package diskem is a disk.FS on the real file system that can be slow, stalled, full or corrupt,
// and that can lose unsynced writes even after its process was killed.
package diskem

import (
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
)

// Config describes one emulated disk.
type Config struct {
	// Seed determines stalls and read corruption.
	Seed uint64
	// JournalDirectory, if not empty, records how to undo unsynced changes, for DiscardUnsynced.
	// It must be on the file system of the data and outside the data directory. It keeps the
	// space of a removed file until the file and its directory are synced.
	JournalDirectory string
	// SkipHostSync omits real fsync calls, so that a thousand nodes do not queue on one device.
	// Set Conditions.SyncLatency in their place. Leave it off to measure the real device.
	SkipHostSync bool
	Conditions   Conditions
}

// Conditions are the faults of a disk. The zero value is a healthy disk.
type Conditions struct {
	// Latency is added to every operation, and SyncLatency also to each sync.
	Latency, SyncLatency time.Duration
	// SeekTime occupies the device for each open or lookup of a path, and for each transfer that does
	// not continue the previous one. FlushTime occupies it for each sync.
	SeekTime, FlushTime time.Duration
	// Rate bounds the sum of reads and writes, in bytes per second. 0 is unlimited.
	Rate int64
	// If MaxStall is not 0, stalls of uniform length in [MinStall, MaxStall] block every operation.
	// The time between two stalls is exponential with mean StallGap.
	MinStall, MaxStall, StallGap time.Duration
	// Full makes every write and every creation fail with ENOSPC.
	Full bool
	// ReadCorruptionRatio of the reads return one flipped bit. See also CorruptFiles.
	ReadCorruptionRatio float64
}

// Disk is an emulated disk. It is safe for concurrent use.
type Disk struct {
	journal      *journal // nil without JournalDirectory
	skipHostSync bool
	busy         busyMeter

	mutex      sync.Mutex // guards the fields below; never held while waiting
	conditions Conditions
	random     *rand.Rand
	busyUntil  time.Time
	nextStall  time.Time
	head       position
}

// position is a location on the device. The zero value is that of the file system's metadata.
type position struct {
	path   string
	offset int64
}

// access is one operation of the device. The zero value changes only cached metadata.
type access struct {
	position
	byteCount        int
	isLookup, isSync bool
}

var _ disk.FS = (*Disk)(nil)

// Open returns a disk. Changes that an earlier process left unsynced in the journal stay unsynced.
func Open(config Config) (*Disk, error) {
	d := &Disk{skipHostSync: config.SkipHostSync, random: rand.New(rand.NewPCG(config.Seed, 0))}
	if err := d.SetConditions(config.Conditions); err != nil {
		return nil, err
	}
	if config.JournalDirectory != "" {
		var err error
		if d.journal, err = openJournal(config.JournalDirectory); err != nil {
			return nil, fmt.Errorf("diskem: open journal: %w", err)
		}
	}
	return d, nil
}

// SetConditions replaces the conditions. A stall in progress runs to its end.
func (d *Disk) SetConditions(c Conditions) error {
	switch {
	case min(c.Latency, c.SyncLatency, c.SeekTime, c.FlushTime, c.MinStall, c.StallGap) < 0 || c.Rate < 0:
		return fmt.Errorf("diskem: conditions %+v have a negative duration or Rate", c)
	case c.MaxStall < c.MinStall:
		return fmt.Errorf("diskem: MaxStall %v is below MinStall %v", c.MaxStall, c.MinStall)
	case !(c.ReadCorruptionRatio >= 0 && c.ReadCorruptionRatio <= 1):
		return fmt.Errorf("diskem: ReadCorruptionRatio %v is outside [0, 1]", c.ReadCorruptionRatio)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.conditions = c
	d.nextStall = time.Now().Add(d.drawStallGap())
	return nil
}

// Stall blocks the operations that start within duration until it is over.
func (d *Disk) Stall(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.busyUntil = getLater(d.busyUntil, time.Now().Add(duration))
}

func (d *Disk) drawStallGap() time.Duration {
	return time.Duration(d.random.ExpFloat64() * float64(d.conditions.StallGap))
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// waitForDevice sleeps until the device has completed a.
func (d *Disk) waitForDevice(a access) Conditions {
	d.mutex.Lock()
	now, c := time.Now(), d.conditions
	for c.MaxStall > 0 && !d.nextStall.After(now) {
		end := d.nextStall.Add(c.MinStall + time.Duration(d.random.Int64N(int64(c.MaxStall-c.MinStall)+1)))
		d.busyUntil, d.nextStall = getLater(d.busyUntil, end), end.Add(d.drawStallGap())
	}
	d.busyUntil = getLater(d.busyUntil, now)
	if a.isSync {
		d.busyUntil = d.busyUntil.Add(c.FlushTime)
	} else if a.isLookup || a.byteCount > 0 && a.position != d.head {
		d.busyUntil = d.busyUntil.Add(c.SeekTime)
	}
	if a != (access{}) {
		d.head = position{a.path, a.offset + int64(a.byteCount)}
	}
	if c.Rate > 0 {
		d.busyUntil = d.busyUntil.Add(time.Duration(int64(a.byteCount) * int64(time.Second) / c.Rate))
	}
	delay := d.busyUntil.Sub(now) + c.Latency
	d.mutex.Unlock()
	time.Sleep(delay)
	return c
}

func newFullError(operation, path string) error {
	return &fs.PathError{Op: operation, Path: path, Err: syscall.ENOSPC}
}

// OpenFile implements disk.FS.
func (d *Disk) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	defer d.busy.begin()()
	isFull := d.waitForDevice(access{isLookup: true}).Full
	var createdPaths []string
	if flag&os.O_CREATE != 0 {
		if _, err := os.Stat(path); err != nil && isFull {
			return nil, newFullError("open", path)
		}
		createdPaths = []string{path}
	}
	f := &file{disk: d, isAppending: flag&os.O_APPEND != 0}
	err := d.journal.changeEntries(createdPaths, func() (err error) {
		// O_TRUNC is deferred so that the journal can save the old contents.
		if f.inner, err = os.OpenFile(path, flag&^os.O_TRUNC, mode); err == nil && flag&(os.O_WRONLY|os.O_RDWR) != 0 {
			f.handle, err = d.journal.openHandleLocked(path)
		}
		return err
	})
	if err == nil && flag&os.O_TRUNC != 0 {
		err = f.truncate(0)
	}
	if err != nil {
		_ = f.Close() // err is the cause
		return nil, err
	}
	return f, nil
}

// Stat implements disk.FS.
func (d *Disk) Stat(path string) (fs.FileInfo, error) {
	d.waitForDevice(access{isLookup: true})
	return disk.OS.Stat(path)
}

// Rename implements disk.FS. With a journal, oldPath must not be a directory.
func (d *Disk) Rename(oldPath, newPath string) error {
	d.waitForDevice(access{})
	if d.journal != nil {
		if info, err := os.Stat(oldPath); err == nil && info.IsDir() {
			return fmt.Errorf("diskem: the journal cannot undo the rename of directory %s", oldPath)
		}
	}
	return d.journal.changeEntries([]string{newPath, oldPath}, func() error { return disk.OS.Rename(oldPath, newPath) })
}

// Remove implements disk.FS.
func (d *Disk) Remove(path string) error {
	d.waitForDevice(access{})
	return d.journal.changeEntries([]string{path}, func() error { return disk.OS.Remove(path) })
}

// Mkdir implements disk.FS.
func (d *Disk) Mkdir(path string, mode fs.FileMode) error {
	if d.waitForDevice(access{}).Full {
		if _, err := os.Stat(path); err != nil {
			return newFullError("mkdir", path)
		}
	}
	return d.journal.changeEntries([]string{path}, func() error { return disk.OS.Mkdir(path, mode) })
}

// ListDirectory implements disk.FS.
func (d *Disk) ListDirectory(path string, visit func(name string) bool) error {
	d.waitForDevice(access{isLookup: true})
	return disk.OS.ListDirectory(path, visit)
}

// SyncDirectory implements disk.FS.
func (d *Disk) SyncDirectory(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return d.sync(info, func() error { return disk.OS.SyncDirectory(path) })
}

// sync takes the weakest reading of fsync: changes made before it starts are durable once it ends.
func (d *Disk) sync(target fs.FileInfo, syncHost func() error) error {
	defer d.busy.begin()()
	sequence := d.journal.getSequence()
	time.Sleep(d.waitForDevice(access{isSync: true}).SyncLatency)
	if !d.skipHostSync {
		if err := syncHost(); err != nil {
			return err
		}
	}
	return d.journal.commit(target, sequence)
}

// Lock implements disk.FS. Lock files are not subject to faults.
func (d *Disk) Lock(path string) (io.Closer, error) { return disk.OS.Lock(path) }

// GetSpace implements disk.FS. The host's disk is shared by many nodes, so its own space says nothing.
func (d *Disk) GetSpace(string) (disk.Space, error) {
	const size = 1 << 50
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.conditions.Full {
		return disk.Space{Total: size}, nil
	}
	return disk.Space{Total: size, Available: size}, nil
}
