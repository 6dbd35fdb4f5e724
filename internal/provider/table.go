package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

const (
	// DefaultLimit is about 1.4 GB of disk and 90 MB of memory, and over twice a node's share of 2 billion chunks
	// in a network of 100,000.
	DefaultLimit = 8_000_000
	// writeErrorTTL is how long a failed write is reported if no other write follows.
	writeErrorTTL = time.Minute
	// loadTimeout is how long Open waits for the files. A hard disk needs 25 s for 5 million records.
	loadTimeout  = 3 * time.Second
	maxLoadDelay = 20 * time.Second
)

var (
	// ErrFull means that the table, the key's group or the disk takes no further record.
	ErrFull = errors.New("provider table is full")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("provider table is closed")

	errLoading = errors.New("the provider table is still being read")
)

// Config holds the parameters of Open. Only Directory is required.
type Config struct {
	FS disk.FS
	// Directory is created by the first write, if CheckParent is nil or returns nil.
	Directory   string
	CheckParent func() error
	// LoadAfter, if not nil, delays the reading of the files until it is closed, by at most maxLoadDelay.
	LoadAfter <-chan struct{}
	// Limit is the largest number of receipts. 0 means DefaultLimit. Authorized keys may exceed it by
	// what the other records occupy.
	Limit int
	// MaxBytes bounds the total size of the files, unless it is 0.
	MaxBytes int
	// IsAuthorized reports whether publisher may write now. The zero key stands for a missing
	// authorization. The default is true for every key, as in an open network.
	IsAuthorized func(publisher identity.PublicKey) bool
	// OnWithdrawal is called after a withdrawal has removed a receipt of key. It must not block.
	OnWithdrawal func(key chunk.Key)
	// IsAbsent reports whether a key without capacity gives up holder's receipt for a new one.
	IsAbsent func(holder HolderTag) bool
	// GetReachability returns the result of the last probe of holder, if there was one.
	GetReachability func(holder HolderTag) (isReachable, isProbed bool)
	Logger          *slog.Logger
}

// Status is a snapshot of a table's counters and faults.
type Status struct {
	ReceiptCount, WithdrawalCount int
	// DamageCount is how often records have been lost to a damaged or unreadable file since Open.
	DamageCount int
	// Err is set while a file is unreadable, and after a failed write.
	Err error
	// IsFull means that the table may refuse the records of another chunk.
	IsFull bool
}

// published is what the I/O goroutine shares. It is immutable.
type published struct {
	index      Index
	status     Status
	writeErr   error
	writeErrAt time.Time
}

// Table is safe for concurrent use. One goroutine does all its I/O, and methods that say so do none.
type Table struct {
	config     Config
	current    atomic.Pointer[published]
	isRefusing atomic.Bool
	gaps       gapState

	tasks    chan func()
	updates  chan *update
	stop     chan struct{}
	stopped  chan struct{}
	loaded   chan struct{}
	stopOnce sync.Once

	// The I/O goroutine owns the rest.
	next  published
	usage usage
	// isListed is set once the names of the files are known.
	isListed bool
	// compactionFailedAt delays the next attempt, each of which reads a whole file.
	compactionFailedAt time.Time
}

// Open reads the table. It fails only for an invalid config: files that are unreadable now are read
// later, and nothing has to be writable. Until IsLoaded, a large table is empty, fails scans, and delays changes.
func Open(config Config) (*Table, error) {
	if config.Limit < 0 {
		return nil, fmt.Errorf("provider record limit %d is negative", config.Limit)
	}
	config.FS = cmp.Or(config.FS, disk.OS)
	config.Limit = cmp.Or(config.Limit, DefaultLimit)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.IsAuthorized == nil {
		config.IsAuthorized = func(identity.PublicKey) bool { return true }
	}
	if config.IsAbsent == nil {
		config.IsAbsent = func(HolderTag) bool { return false }
	}
	if config.GetReachability == nil {
		config.GetReachability = func(HolderTag) (bool, bool) { return false, false }
	}
	t := &Table{config: config, tasks: make(chan func()), updates: make(chan *update), stop: make(chan struct{}), stopped: make(chan struct{})}
	t.usage = newUsage(&t.config)
	t.next.index.shards = []*shard{{}}
	t.loaded = make(chan struct{})
	t.current.Store(&published{index: Index{shards: t.next.index.shards, err: errLoading}})
	go t.runIO()
	select {
	case <-t.loaded:
	case <-time.After(loadTimeout):
	}
	return t, nil
}

// IsLoaded reports whether the table has tried to read all its files. It does no I/O.
func (t *Table) IsLoaded() bool {
	select {
	case <-t.loaded:
		return true
	default:
		return false
	}
}

// WaitUntilLoaded returns IsLoaded once that is true, or ctx ends.
func (t *Table) WaitUntilLoaded(ctx context.Context) bool {
	select {
	case <-t.loaded:
	case <-ctx.Done():
	}
	return t.IsLoaded()
}

// Close waits for the I/O in progress. The table keeps no file open, so it never fails.
func (t *Table) Close() error {
	t.stopOnce.Do(func() { close(t.stop) })
	<-t.stopped
	return nil
}

func (t *Table) publishState() {
	t.next.status.ReceiptCount = t.usage.receiptCount
	t.next.status.WithdrawalCount = t.usage.withdrawalCount
	t.next.status.IsFull = t.usage.isFull()
	t.next.status.Err = t.next.index.err
	t.current.Store(new(t.next))
}

// GetStatus does no I/O.
func (t *Table) GetStatus() Status {
	current := t.current.Load()
	status := current.status
	if current.writeErr != nil && time.Since(current.writeErrAt) < writeErrorTTL {
		status.Err = current.writeErr
	}
	status.IsFull = status.IsFull || t.isRefusing.Load() || errors.Is(status.Err, ErrFull)
	return status
}

// CountRecords returns the number of receipts. It does no I/O.
func (t *Table) CountRecords() int { return t.current.Load().status.ReceiptCount }

// GetIndex returns the keys and holders as of the last commit. It does no I/O.
func (t *Table) GetIndex() *Index { return &t.current.Load().index }

// Entry is what the table knows about one key.
type Entry struct {
	// Holders have a receipt that they have not withdrawn. That there are none proves nothing.
	Holders []identity.PublicKey
}

// Find returns the entry for key. It does no I/O.
func (t *Table) Find(key chunk.Key) Entry { return Entry{Holders: t.GetIndex().FindHolders(key)} }

// Scan is Index.Scan on the current index.
func (t *Table) Scan(region keyspace.Set, visit func(*IndexEntry) bool) error {
	return t.GetIndex().Scan(region, visit)
}

// IsAuthorized calls Config.IsAuthorized.
func (t *Table) IsAuthorized(publisher identity.PublicKey) bool {
	return t.config.IsAuthorized(publisher)
}

// ReadGroups returns the group of each key, withdrawals included. An unknown key has no records.
// Keys in ascending order take the fewest reads.
func (t *Table) ReadGroups(keys []chunk.Key) (groups []Group, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	err = t.runTask(func() error {
		stored, err := t.readGroups(keys)
		for _, group := range stored {
			groups = append(groups, group.Group)
		}
		return err
	})
	return groups, err
}

// SetRefusing sets whether the table refuses every new receipt. It returns after the commit in
// progress, so the index then has all that was ever acknowledged.
func (t *Table) SetRefusing(isRefusing bool) {
	t.isRefusing.Store(isRefusing)
	if t.IsLoaded() {
		_ = t.runTask(func() error { return nil }) // A closed table commits nothing either.
	}
}
