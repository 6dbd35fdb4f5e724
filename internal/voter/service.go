package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// seatCount leaves a write quorum after the loss of half of the nodes, in most networks.
	seatCount            = 20
	defaultExpiryTimeout = 24 * time.Hour
	leaveTimeout         = 2 * time.Minute
)

// Config holds the parameters of New.
type Config struct {
	Endpoint   *rpc.Endpoint
	Finder     *lookup.Finder
	Network    *identity.Network
	Authorizer *identity.Authorizer
	Random     *rand.Rand
	Logger     *slog.Logger
	Statements StatementRules
	// MergeRevocations adds a peer's revocations to Authorizer, and reports whether the peer answered.
	MergeRevocations func(context.Context, wire.Contact) bool
	// Storage is nil in a client.
	Storage *StorageConfig
}

// StorageConfig holds the parameters of a storage node.
type StorageConfig struct {
	FS   disk.FS
	Path string
	// IsFounder is remembered. IsNewDirectory means that this start created the data directory.
	IsFounder, IsNewDirectory bool
	// FoundingPermit, if not nil, lets the node create the first lists if IsFounder is or was set.
	FoundingPermit *identity.FoundingPermit
	// WasRolledBack means that a build without voters has used the data directory since the last start.
	WasRolledBack bool
	// CheckpointDirectory is the result of CreateCheckpointDirectory, or empty.
	CheckpointDirectory string
	// ExpiryTimeout defaults to 24 hours.
	ExpiryTimeout time.Duration
	// GetRole and HasData must not block. HasData reports whether the node has chunks or provider records.
	GetRole func() Role
	HasData func() bool
	// ListPositions returns the positions of their marks that the query selects, in ascending order.
	ListPositions func(InventoryQuery) ([]uint64, error)
}

// Service is safe for concurrent use. The contexts of its methods must end when that of Run does.
type Service struct {
	config    Config
	router    *lookup.Router
	startTime time.Time
	// gate bounds the bytes of the requests in progress, and pageGate those of the pages of listings.
	gate, pageGate     *rpc.Gate
	verifiedStatements *lru.Cache[wire.StatementID, StatementInfo]
	// transferActivity increases while a page or a first list arrives.
	transferActivity atomic.Uint64
	// listings are indexed by the token of their cursor.
	listings    *lru.Cache[uint64, *openListing]
	workers     sync.WaitGroup
	checkpoints *checkpointFile // Nil in a client.
	// repair is set during Repair.
	repair atomic.Pointer[repairSession]
	// refusal is the last rejection of an authorization by a voter.
	refusal atomic.Pointer[error]

	eventsMu  sync.Mutex
	events    []func()
	hasEvents chan struct{}

	// mu guards the fields below, which only Run and its events change.
	mu      sync.Mutex
	machine machine
	member  *member // Nil in a client.
	client  *client
	batches map[batchKey]*batch
	// startedWork is what applyEvents has to run outside the machine.
	startedWork []func(context.Context)
}

// New reads the journal, and registers the handler. A journal that is unreadable counts as empty.
func New(config Config) *Service {
	s := &Service{
		config: config, router: lookup.NewRouter(config.Finder), startTime: time.Now(), gate: rpc.NewGate(16*maxBodySize, 2*maxBodySize),
		hasEvents: make(chan struct{}, 1), batches: make(map[batchKey]*batch), pageGate: rpc.NewGate(128*maxPageSize, ShardCount*maxPageSize),
	}
	// Only a size below 1 is an error.
	s.verifiedStatements, _ = lru.New[wire.StatementID, StatementInfo](verifiedStatementCount)
	s.listings, _ = lru.New[uint64, *openListing](maxOpenListingCount)
	s.machine = machine{environment: s, key: config.Endpoint.Self.KeyPair.Public(), quorumSize: QuorumSize, seatCount: seatCount, random: config.Random}
	if storage := config.Storage; disk.IsAvailable && storage != nil {
		s.startMember(storage)
		s.registerHandlers()
	}
	s.client = newClient(&s.machine, ShardCount, s.member)
	return s
}

func (s *Service) startMember(storage *StorageConfig) {
	s.member = &member{machine: &s.machine, expiryTimeout: cmp.Or(storage.ExpiryTimeout, defaultExpiryTimeout), getProfile: func() profile {
		record, _ := s.config.Endpoint.Self.GetRecord()
		return profile{peer: peer{Key: record.Key, Address: record.Address, AlwaysOn: record.AlwaysOn}, role: storage.GetRole(), hasData: storage.HasData()}
	}}
	s.member.retirementDelay = s.member.expiryTimeout / retirementDivisor
	s.member.certificateDelay = defaultCertificateDelay
	s.member.founding.permit = storage.FoundingPermit
	file, size, err := openJournal(storage)
	if err == nil {
		defer file.Close()
	}
	isMissing := errors.Is(err, fs.ErrNotExist)
	s.checkpoints = newCheckpointFile(storage, s.config.Network, s.machine.key)
	evidence, size := s.checkpoints.load(size)
	ignoredSize := s.member.restore(ShardCount, io.NewSectionReader(file, 0, int64(size)), origin{IsFounder: storage.IsFounder, IsUpgraded: isMissing && !storage.IsNewDirectory})
	s.restoreStatements(storage)
	evidence.wasRolledBack = storage.WasRolledBack
	s.member.applyEvidence(evidence)
	if ignoredSize > 0 || err != nil && !isMissing {
		s.config.Logger.Warn("ignoring a damaged part of the voter journal; other voters will supply it", "path", storage.Path, "bytes", ignoredSize, "error", err)
	}
}

func openJournal(storage *StorageConfig) (file disk.File, size int, err error) {
	info, err := storage.FS.Stat(storage.Path)
	if err == nil {
		file, err = storage.FS.OpenFile(storage.Path, os.O_RDONLY, 0)
	}
	if err != nil {
		return nil, 0, err
	}
	return file, int(info.Size()), nil
}

// Run drives the machine until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.workers.Wait()
	if disk.IsAvailable && s.member != nil {
		s.postEvent(func() { s.machine.startTask(s.member.runTicks) })
		s.workers.Go(func() { s.checkpoints.runRefreshes(ctx) })
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for ctx.Err() == nil {
		timer.Reset(min(s.applyEvents(ctx), time.Hour))
		select {
		case <-ctx.Done():
		case <-s.hasEvents:
		case <-timer.C:
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.machine.cancelTasks()
}

func (s *Service) postEvent(event func()) {
	s.eventsMu.Lock()
	s.events = append(s.events, event)
	s.eventsMu.Unlock()
	rpc.Signal(s.hasEvents)
}

// applyEvents advances the machine, starts the I/O that it asks for, and returns the delay until its deadline.
func (s *Service) applyEvents(ctx context.Context) time.Duration {
	s.eventsMu.Lock()
	events := s.events
	s.events = nil
	s.eventsMu.Unlock()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.machine.now = time.Since(s.startTime)
	for _, event := range events {
		event()
	}
	deadline := s.machine.advance()
	for _, pending := range s.batches {
		s.workers.Go(func() { s.sendBatch(ctx, pending) })
	}
	clear(s.batches)
	for _, work := range s.startedWork {
		s.workers.Go(func() { work(ctx) })
	}
	s.startedWork = nil
	if s.member != nil {
		if write, isDue := s.member.startWrite(); isDue {
			s.workers.Go(func() { s.writeJournal(write) })
		}
	}
	return deadline - s.machine.now
}

func (s *Service) writeJournal(write journalWrite) {
	// The journal must not describe statements that are not on disk, nor a seat whose log has been discarded.
	fileSystem, path := s.config.Storage.FS, s.config.Storage.Path
	err := applyLogWrites(fileSystem, path, write.logs, false)
	if err == nil && len(write.data) > 0 {
		err = write.apply(fileSystem, path, func() { s.checkpoints.savePending(write) })
	}
	if err == nil {
		err = applyLogWrites(fileSystem, path, write.logs, true)
	}
	if err == nil {
		s.checkpoints.save(write.checkpoint)
	}
	s.postEvent(func() {
		if err != nil && !s.member.journal.hasFailed {
			s.config.Logger.Warn("cannot write the voter journal; this node stores no marks or catalog entries", "error", err)
		}
		s.member.finishWrite(err == nil)
	})
}

// renameHookFS calls beforeRename before each Rename.
type renameHookFS struct {
	disk.FS
	beforeRename func()
}

func (f renameHookFS) Rename(oldPath, newPath string) error {
	f.beforeRename()
	return f.FS.Rename(oldPath, newPath)
}

// apply calls beforeChange directly before it changes the file at path.
func (w journalWrite) apply(fileSystem disk.FS, path string, beforeChange func()) error {
	if w.offset == 0 {
		return disk.WriteFileAtomic(renameHookFS{fileSystem, beforeChange}, path, slices.Concat([][]byte{w.data}, w.marks)...)
	}
	file, err := fileSystem.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	beforeChange()
	_, err = file.WriteAt(w.data, int64(w.offset))
	return errors.Join(err, file.Sync(), file.Close())
}

// runTask runs operation in the machine, and cancels it if ctx ends first.
func runTask[Result any](ctx context.Context, s *Service, operation func(*task) (Result, error)) (Result, error) {
	var started *task
	var result Result
	done := make(chan error, 1)
	s.postEvent(func() {
		started = s.machine.startTask(func(t *task) {
			var err error
			result, err = operation(t)
			done <- err
		})
	})
	select {
	case err := <-done:
		return result, cmp.Or(context.Cause(ctx), err)
	case <-ctx.Done():
		s.postEvent(func() { started.isCanceled = true })
		return *new(Result), context.Cause(ctx)
	}
}

func (s *Service) runTask(ctx context.Context, operation func(*task) error) error {
	_, err := runTask(ctx, s, func(t *task) (any, error) { return nil, operation(t) })
	return err
}

// WaitUntilFounded returns an error unless the network has voters.
func (s *Service) WaitUntilFounded(ctx context.Context) error {
	return s.runTask(ctx, s.client.shards[0].waitForList)
}

// PrepareWrite saves WriteMark of key some round trips. It returns at once.
func (s *Service) PrepareWrite(key chunk.Key) {
	s.postEvent(func() { s.machine.startTask(s.getClientShard(key).prepareWrite) })
}

// WriteMark returns once no reader can get a denial of key.
func (s *Service) WriteMark(ctx context.Context, key chunk.Key, authorization identity.Authorization) error {
	// One invalid authorization would fail all keys that share a call.
	saved := wire.SavedKey{Key: key, Authorization: authorization}
	if err := s.verifyMark(saved); err != nil {
		return err
	}
	earlierRefusal := s.refusal.Load()
	err := s.runTask(ctx, func(t *task) error {
		return s.getClientShard(key).writeMark(t, saved)
	})
	if refusal := s.refusal.Load(); err != nil && refusal != earlierRefusal {
		return *refusal
	}
	return err
}

// FindMark returns false, without an error, only if key had not been saved when it was called.
// True is no proof that it had, since a mark is only a prefix of the key.
func (s *Service) FindMark(ctx context.Context, key chunk.Key) (isMarked bool, err error) {
	return runTask(ctx, s, func(t *task) (bool, error) {
		return s.getClientShard(key).findMark(t, getPosition(key), (*round).canDeny)
	})
}

func (s *Service) getClientShard(key chunk.Key) *clientShard {
	return s.client.shards[getPosition(key).getShardIndex()]
}

// LeaveSeats returns once this storage node can stop without counting as an unresponsive voter.
func (s *Service) LeaveSeats(ctx context.Context) error {
	return s.runTask(ctx, func(t *task) error {
		if count := s.member.leaveSeats(t, s.machine.now+leaveTimeout); count > 0 {
			return fmt.Errorf("the node is still a voter of %d shards after %v: each needs %d other directly reachable voters, "+
				"and after a reboot or a disk failure may need the offline voters too; if they are permanently gone, %s",
				count, leaveTimeout, QuorumSize, repairAdvice)
		}
		return nil
	})
}
