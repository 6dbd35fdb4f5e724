// Package store keeps a node's replicas: crash-safe, verified on every read, and within a hard
// quota. docs/storage.md describes the format and the failure handling.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// The errors of reads and writes.
var (
	ErrNotFound = chunkfile.ErrNotFound
	ErrCorrupt  = chunkfile.ErrCorrupt
	ErrMismatch = chunkfile.ErrMismatch
	// ErrFull means that the quota or the disk has no space for the chunk.
	ErrFull = errors.New("storage is full")
	// ErrDiskFull and ErrDrained are the cases of ErrFull that a larger quota does not end.
	ErrDiskFull = fmt.Errorf("%w: the file system has no free space", ErrFull)
	ErrDrained  = fmt.Errorf("%w: the node is drained", ErrFull)
	// ErrSuspended means that Config.IsSuspended is true.
	ErrSuspended = errors.New("the node signs no receipts or withdrawals")
	// ErrRetired means that the chunk is being handed off, so no receipt may be signed for it.
	ErrRetired = errors.New("chunk is retired")
	// ErrUnavailable means that the store's files cannot be read, as on an unmounted or hung disk.
	// The chunks may still exist, so a node must not answer that it lacks them.
	ErrUnavailable = errors.New("the chunk directory is unavailable")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("store is closed")
)

// Config holds the parameters of Open.
type Config struct {
	// FS defaults to disk.OS.
	FS disk.FS
	// Directory is locked by the store, which uses the names store.* and chunks in it.
	Directory string
	// Quota limits the disk space of replicas and reservations, in bytes. With 0, or
	// less than is in use, the store serves what it has and accepts nothing.
	Quota int64
	// OnCorrupt is optional. It is called once for each chunk whose file has disappeared, by the
	// goroutine that noticed, with no lock held.
	OnCorrupt func(chunk.Key)
	// VerifyAuthorization is identity.Authorizer.Verify. By default every authorization is valid.
	VerifyAuthorization func(chunk.Key, identity.Authorization) error
	// IsSuspended is optional and must not block. While it is true, every operation that precedes a
	// receipt or a withdrawal fails. Open does not call it.
	IsSuspended func() bool
	// Now is the wall clock that seeds the epoch. It defaults to time.Now.
	Now    func() time.Time
	Logger *slog.Logger
}

// Store is safe for concurrent use. Methods that do no I/O never wait for those that do.
type Store struct {
	config   Config
	lock     io.Closer
	lockInfo fs.FileInfo
	files    *chunkfile.Directory
	id       uint64 // Random; tells this store from another at the same path.

	isNew, wasReadOnlyAtOpen, hasSyncFailedAtOpen bool
	// hasUnreadableMarker means that Open could neither read nor replace the inner marker.
	hasUnreadableMarker bool

	epoch     atomic.Uint64
	epochLock chan struct{} // Serializes AdvanceEpoch and writeCount.
	count     countState

	index    *index
	space    space
	keyLocks keyLocks
	syncer   directorySyncer
	watchdog watchdog

	directoryFault, hangFault, readFault, writeFault fault

	isPaused       atomic.Bool
	isDrained      atomic.Bool
	corruptCount   atomic.Int64
	damageFound    chan struct{}
	reopenRequired chan struct{}
	requireReopen  func()

	stopMonitor context.CancelFunc
	monitor     sync.WaitGroup
}

// Open opens the store in config.Directory, or creates one. An existing store opens on a full or
// read-only disk.
func Open(config Config) (*Store, error) {
	config.FS = cmp.Or(config.FS, disk.OS)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.IsSuspended == nil {
		config.IsSuspended = func() bool { return false }
	}
	if config.VerifyAuthorization == nil {
		config.VerifyAuthorization = func(chunk.Key, identity.Authorization) error { return nil }
	}
	if config.Directory == "" || config.Quota < 0 {
		return nil, fmt.Errorf("open store: directory %q is empty or quota %d is negative", config.Directory, config.Quota)
	}
	s := &Store{
		config: config, index: newIndex(), epochLock: make(chan struct{}, 1),
		damageFound: make(chan struct{}, 1), reopenRequired: make(chan struct{}),
	}
	s.requireReopen = sync.OnceFunc(func() { close(s.reopenRequired) })
	s.files = chunkfile.NewDirectory(config.FS, s.getPath(chunksName))
	s.space.limit = config.Quota
	s.space.leftovers = make(map[chunkfile.Entry]leftoverKind)
	if err := s.lockDirectory(); err != nil {
		return nil, fmt.Errorf("open store in %s: %w", config.Directory, err)
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open store in %s: %w", config.Directory, err), s.lock.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.stopMonitor = cancel
	s.monitor.Go(func() { s.runMonitor(ctx) })
	s.monitor.Go(func() { s.runWatchdog(ctx) })
	s.monitor.Go(func() { s.runInventory(ctx) })
	return s, nil
}

func (s *Store) getPath(name string) string { return filepath.Join(s.config.Directory, name) }

func (s *Store) load() error {
	if err := s.loadMarkers(); err != nil {
		return err
	}
	if err := s.loadIndex(); err != nil {
		return err
	}
	if err := errors.Join(s.loadEpoch(), s.loadDrained()); err != nil {
		return err
	}
	// The sync covers a process that crashed between a rename and its own sync.
	syncErr := s.files.Sync()
	s.hasSyncFailedAtOpen = ignoreReadOnly(syncErr) != nil
	if err := cmp.Or(s.checkWritable(), syncErr, s.writeEpoch(s.Epoch())); err != nil {
		s.wasReadOnlyAtOpen = disk.IsReadOnly(err)
		_ = s.recordWriteFailure(err) // Stored chunks are still served.
	}
	return nil
}

// loadIndex builds the index from file names alone, so there is no second copy to keep consistent.
func (s *Store) loadIndex() error {
	listing, err := s.files.List(func(entry chunkfile.Entry) {
		s.space.used += chunkfile.GetFootprint(int(entry.Size))
		// A restored backup can add a second name for a key. Retirement must survive that.
		if !s.IsRetired(entry.Key) {
			s.index.set(replica{Entry: entry, isRetired: entry.Retired})
		}
	})
	if err != nil {
		return err
	}
	// A file that cannot be removed is tried again at the next Open.
	for _, path := range listing.PartialPaths {
		_ = disk.RemoveIfExists(s.config.FS, path)
	}
	for _, entry := range listing.Damaged {
		if stored, isStored := s.index.get(entry.Key); isStored {
			stored.condition = damaged
			s.index.set(stored)
		} else {
			_ = s.files.SetDamageMarker(entry, false)
		}
	}
	s.loadReplicaCounts(listing.ReplicaCounts)
	return nil
}

// Close waits for running changes and unlocks the directory. Later changes fail with ErrClosed.
func (s *Store) Close() error {
	s.saveCount()
	if !s.keyLocks.close() {
		return nil
	}
	s.stopMonitor()
	s.monitor.Wait()
	s.files.CloseFiles()
	return s.lock.Close()
}

// IsNew reports whether Open created the store.
func (s *Store) IsNew() bool { return s.isNew }

// GetSize returns the size of a stored chunk, retired or not. It does no I/O.
func (s *Store) GetSize(key chunk.Key) (size int, ok bool) {
	entry, ok := s.index.get(key)
	return int(entry.Size), ok
}

// IsRetired reports whether the chunk is stored and retired. It does no I/O.
func (s *Store) IsRetired(key chunk.Key) bool {
	entry, _ := s.index.get(key)
	return entry.isRetired
}

// ListKeys returns, in ascending order, the first limit stored keys that are greater than after.
// No chunk has the zero key, so it lists from the start. It does no I/O.
func (s *Store) ListKeys(after chunk.Key, limit int) []chunk.Key {
	return s.index.appendKeys(nil, after, limit)
}

// IterateKeys is ListKeys without a limit. It holds no lock while it yields.
func (s *Store) IterateKeys(after chunk.Key) iter.Seq[chunk.Key] {
	return func(yield func(chunk.Key) bool) {
		var buffer [32]chunk.Key
		for cursor := after; ; cursor = buffer[len(buffer)-1] {
			page := s.index.appendKeys(buffer[:0], cursor, len(buffer))
			for _, key := range page {
				if !yield(key) {
					return
				}
			}
			if len(page) < len(buffer) {
				return
			}
		}
	}
}
