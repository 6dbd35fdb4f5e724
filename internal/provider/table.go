// Package provider is a node's durable table of provider records: which nodes hold which chunks.
package provider

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"go.etcd.io/bbolt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
)

// DefaultLimit is about 500 MB of disk, and over four times a node's share of 60 million chunks
// in a network of 20,000.
const DefaultLimit = 2_000_000

var (
	// ErrFull means that the table, the key's group or the disk has no capacity for a record.
	ErrFull = errors.New("provider table is full")
	// ErrUnavailable means that the table is closed, or has no database at the moment.
	ErrUnavailable = errors.New("provider table is unavailable")
)

// Config holds the parameters of Open.
type Config struct {
	// FS defaults to disk.OS. The database is memory-mapped, so it is always a file of the
	// operating system; another FS only contributes its delays and errors to each commit.
	FS   disk.FS
	Path string
	// Limit is the largest number of records. 0 means DefaultLimit.
	Limit int
	// MaxBytes is a hard cap on the size of the file, or 0.
	MaxBytes int
	Logger   *slog.Logger
}

// Table is safe for concurrent use. Reads never wait for a commit.
type Table struct {
	config Config
	// current is nil while there is no usable database. Only the writer goroutine stores it.
	current atomic.Pointer[contents]
	// generation counts the databases that were discarded.
	generation atomic.Uint64
	departed   atomic.Pointer[map[HolderTag]bool]

	operations chan *operation
	corrupt    chan corruption
	stop       chan struct{}
	stopped    chan struct{}
	stopOnce   sync.Once
}

type corruption struct {
	db    *bbolt.DB
	cause error
}

// Open opens or creates the table. A corrupt database is replaced by an empty one, and kept as
// Path + ".corrupt" unless MaxBytes is set.
// If the disk is too full to create one, reads fail until a write succeeds.
func Open(config Config) (*Table, error) {
	if config.Limit < 0 {
		return nil, fmt.Errorf("provider record limit %d is negative", config.Limit)
	}
	config.FS = cmp.Or(config.FS, disk.OS)
	config.Limit = cmp.Or(config.Limit, DefaultLimit)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	t := &Table{
		config:     config,
		operations: make(chan *operation),
		corrupt:    make(chan corruption, 1),
		stop:       make(chan struct{}),
		stopped:    make(chan struct{}),
	}
	t.SetDepartedHolders(nil)
	if err := t.openOrReplace(); err != nil && !disk.IsFull(err) {
		return nil, err
	}
	go t.runWriter()
	return t, nil
}

// Close waits for the commit in progress and closes the database.
func (t *Table) Close() error {
	t.stopOnce.Do(func() { close(t.stop) })
	<-t.stopped
	if current := t.current.Swap(nil); current != nil {
		return current.db.Close()
	}
	return nil
}

// view runs a read transaction, and hands a corrupt database to the writer goroutine.
func (t *Table) view(read func(*bbolt.Tx) error) error {
	current := t.current.Load()
	if current == nil {
		return ErrUnavailable
	}
	err := catchCorruption(func() error { return current.db.View(read) })
	if errors.Is(err, errCorrupt) {
		select {
		case t.corrupt <- corruption{current.db, err}:
		default:
		}
	}
	return err
}

// Entry is what the table knows about one key.
type Entry struct {
	// Holders have a receipt that they have not withdrawn.
	Holders []identity.PublicKey
	// Size is the chunk size that most holders state.
	Size int
	// Spilled means that records may be on any node that shares SpillBits leading bits with the key.
	Spilled   bool
	SpillBits int
	// Err means that the table could not be read, so an empty Holders is not a "no".
	Err error
}

// Find returns the entry for key.
func (t *Table) Find(key chunk.Key) Entry {
	group, err := t.GetGroup(key)
	flag, isSpilled := t.GetSpillFlags().find(keyspace.GetPosition(key))
	entry := Entry{Spilled: isSpilled, SpillBits: int(flag.Bits), Err: err}
	lead := 0 // Boyer-Moore majority vote.
	for _, record := range group.Records {
		if record.IsWithdrawal {
			continue
		}
		entry.Holders = append(entry.Holders, record.Signer)
		if lead == 0 {
			entry.Size = int(record.Size)
		}
		if entry.Size == int(record.Size) {
			lead++
		} else {
			lead--
		}
	}
	return entry
}

// GetGroup returns the records of key, withdrawals included.
func (t *Table) GetGroup(key chunk.Key) (Group, error) {
	var group storedGroup
	err := t.view(func(tx *bbolt.Tx) (err error) {
		group, err = readGroup(tx, key)
		return err
	})
	return group.Group, err
}

// LoadState returns the value that SaveState last stored under name, or nil.
func (t *Table) LoadState(name string) (value []byte, err error) {
	err = t.view(func(tx *bbolt.Tx) error {
		value, err = readMeta(tx, name)
		return err
	})
	return value, err
}

func (t *Table) getContents() contents {
	if current := t.current.Load(); current != nil {
		return *current
	}
	return contents{}
}

// GetSpillFlags returns all spill flags.
func (t *Table) GetSpillFlags() SpillFlags { return t.getContents().flags }

// CountRecords returns the number of records, withdrawals included.
func (t *Table) CountRecords() int { return t.getContents().recordCount }

// IsFull reports whether the table has no capacity for the records of another chunk.
func (t *Table) IsFull() bool { return t.CountRecords()+placement.ReplicaCount > t.config.Limit }

// GetSequence returns a number that rises with each commit. It falls only if the database is
// lost or restored from an old copy.
func (t *Table) GetSequence() uint64 { return t.getContents().sequence }

// GetGeneration returns a number that changes, before any read sees the replacement, when a
// corrupt database is discarded.
func (t *Table) GetGeneration() uint64 { return t.generation.Load() }
