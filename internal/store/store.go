package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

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
	// ErrUnavailable means that the store's files cannot be read, as on an unmounted or hung disk, or are not all known yet.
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
	// PartSize is the number of chunks after which a directory takes no more. It defaults to 32,768.
	PartSize int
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

	// opened is closed when Open succeeds, and indexed once the index has every chunk.
	opened, indexed chan struct{}

	index    *index
	parts    partState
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
// read-only disk. A large store may open before its index is complete; see GetIndexError.
func Open(config Config) (*Store, error) {
	config.FS = cmp.Or(config.FS, disk.OS)
	config.PartSize = cmp.Or(config.PartSize, defaultPartSize)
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
		opened: make(chan struct{}), indexed: make(chan struct{}),
	}
	s.parts.creationLock = make(chan struct{}, 1)
	s.parts.moveGate = semaphore.NewWeighted(moveGateWeight)
	s.count.saved.Store(new(savedCount))
	s.requireReopen = sync.OnceFunc(func() { close(s.reopenRequired) })
	s.files = chunkfile.NewDirectory(config.FS, s.getPath(chunksName))
	s.space.limit = config.Quota
	s.space.leftovers = make(map[chunkfile.Entry]leftoverKind)
	if err := s.lockDirectory(); err != nil {
		return nil, fmt.Errorf("open store in %s: %w", config.Directory, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.stopMonitor = cancel
	if err := s.load(ctx); err != nil {
		cancel()
		s.monitor.Wait()
		return nil, errors.Join(fmt.Errorf("open store in %s: %w", config.Directory, err), s.lock.Close())
	}
	s.monitor.Go(func() { s.runMonitor(ctx) })
	s.monitor.Go(func() { s.runWatchdog(ctx) })
	return s, nil
}

func (s *Store) getPath(name string) string { return filepath.Join(s.config.Directory, name) }

func (s *Store) load(ctx context.Context) error {
	if err := s.loadMarkers(); err != nil {
		return err
	}
	previousEpoch, epochErr := s.loadEpoch()
	parts, partsErr := s.files.ListParts()
	if err := errors.Join(epochErr, partsErr, s.loadDrained()); err != nil {
		return err
	}
	s.parts.openPart.Store(uint32(parts[len(parts)-1]))
	syncErr := s.syncLatestParts(parts)
	s.hasSyncFailedAtOpen = ignoreReadOnly(syncErr) != nil

	firstResult := make(chan error, 1)
	s.monitor.Go(func() { s.loadIndex(ctx, parts, previousEpoch, firstResult) })
	select {
	case err := <-firstResult:
		if err != nil {
			return err
		}
	case <-time.After(loadTimeout):
		s.config.Logger.Info("still listing the chunk files; until that ends, the node serves those that it has found, and accepts none")
	}
	if err := cmp.Or(s.checkWritable(), syncErr, s.writeEpoch(s.Epoch())); err != nil {
		s.wasReadOnlyAtOpen = disk.IsReadOnly(err)
		_ = s.recordWriteFailure(err) // Stored chunks are still served.
	}
	close(s.opened)
	return nil
}

// syncLatestParts covers a process that crashed between a rename and its own sync. The destination of a move is
// one of the two newest parts, and has to be synced before its source.
func (s *Store) syncLatestParts(parts []chunkfile.Part) (err error) {
	for _, part := range slices.Backward(parts[max(len(parts)-2, 1):]) {
		err = cmp.Or(err, s.files.Sync(part))
	}
	return cmp.Or(err, s.files.Sync(chunkfile.RootPart))
}

// loadIndex sends the outcome of its first attempt to firstResult, and tries again until ctx ends.
func (s *Store) loadIndex(ctx context.Context, parts []chunkfile.Part, previousEpoch uint64, firstResult chan<- error) {
	l := &loader{store: s}
	l.loadSavedListings(ctx, parts)
	err := l.listRemainingParts(ctx)
	if err != nil {
		firstResult <- err
		firstResult = make(chan error, 1)
	}
	for ; err != nil; err = l.listRemainingParts(ctx) {
		if !sleep(ctx, monitorInterval) {
			return
		}
		s.config.Logger.Error("cannot list the chunk files", "error", err)
	}
	s.reportMissingReplicas(previousEpoch)
	s.setAsideIfDrained()
	close(s.indexed)
	firstResult <- nil
	select {
	case <-s.opened:
	case <-ctx.Done():
		return
	}
	s.monitor.Go(func() { newInventory(s, true, l.versions).runRounds(ctx) })
	s.monitor.Go(func() { newInventory(s, false, l.versions).runRounds(ctx) })
	mover{s}.runRounds(ctx)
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
