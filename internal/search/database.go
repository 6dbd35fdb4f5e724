package search

import (
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/gofrs/flock"
	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// formatVersion changes with the schema, the row IDs or the terms. An index of another version is rebuilt.
const formatVersion = 3

// maxReaderCount bounds the concurrent queries, and with them the CPU time and memory that searches take.
const maxReaderCount = 4

//go:embed schema.sql
var schema string

// errDamaged means that the file has to be replaced.
var errDamaged = errors.New("the search index is damaged")

// database is the index's file, which it replaces by an empty one if it is damaged or deleted. Each transaction
// leaves the file consistent and can be repeated, so several processes can maintain one file.
type database struct {
	path, stamp string
	logger      *slog.Logger
	// generation counts the replacements, each of which is also sent to replaced.
	generation atomic.Int64
	replaced   chan<- struct{}

	// mutex is held for reading during each transaction, and for writing while the file is replaced.
	mutex sync.RWMutex
	// file is nil after a failure to open it.
	file     *databaseFile
	isClosed bool
}

type databaseFile struct {
	// writer has one connection, so that writers wait in a queue and never delay a query.
	writer, readers *sql.DB
	info            fs.FileInfo
}

func openDatabase(directory string, network identity.NetworkID, logger *slog.Logger, replaced chan<- struct{}) (*database, error) {
	d := &database{
		path:   filepath.Join(directory, fmt.Sprintf("%x.sqlite", network[:8])),
		stamp:  fmt.Sprintf("%d %x %s %s", formatVersion, network[:], unicode.Version, norm.Version),
		logger: logger, replaced: replaced,
	}
	return d, d.reopen(nil, nil)
}

// reopen replaces failed, unless another call has done so. damage is the reason to delete its file, or nil.
func (d *database) reopen(failed *databaseFile, damage error) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return fs.ErrClosed
	}
	if d.file != failed {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(d.path), 0o700); err != nil {
		return err
	}
	// The lock keeps another process from deleting the file that this one creates.
	lock := flock.New(d.path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if failed != nil {
		if !failed.isAt(d.path) {
			damage = nil
		}
		_ = failed.close() // Its content is discarded.
		d.file = nil
		d.generation.Add(1)
		rpc.Signal(d.replaced)
	}
	if _, statErr := os.Stat(d.path); damage == nil && statErr == nil {
		if d.file, damage = d.openFile(); !isDamage(damage) {
			return damage
		}
	}
	if damage != nil {
		d.logger.Warn("rebuilding the search index", "path", d.path, "cause", damage)
	}
	for _, suffix := range []string{"", "-wal", "-shm", "-journal"} {
		if err := os.Remove(d.path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.file, err = d.openFile()
	return err
}

func (d *database) openFile() (_ *databaseFile, err error) {
	file := new(databaseFile)
	if file.writer, err = openSQLite(d.path); err != nil {
		return nil, err
	}
	if file.readers, err = openSQLite(d.path); err != nil {
		return nil, errors.Join(err, file.writer.Close())
	}
	file.writer.SetMaxOpenConns(1)
	file.readers.SetMaxOpenConns(maxReaderCount)
	file.readers.SetMaxIdleConns(maxReaderCount)
	if err = d.prepareSchema(file); err == nil {
		file.info, err = os.Stat(d.path)
	}
	if err != nil {
		return nil, errors.Join(err, file.close())
	}
	return file, nil
}

func (d *database) prepareSchema(file *databaseFile) error {
	var tableCount int
	err := file.runTransaction(context.Background(), true, func(tx transaction) error {
		if err := tx.scanRow("SELECT count(*) FROM sqlite_schema", nil, &tableCount); err != nil || tableCount == 0 {
			return err
		}
		stamp, err := tx.getSetting("stamp") // Another program's database has no such table.
		if stamp != d.stamp {
			return errors.Join(fmt.Errorf("%w: its format and network are %.200q, expected %q", errDamaged, stamp, d.stamp), err)
		}
		return nil
	})
	if err != nil || tableCount > 0 {
		return err
	}
	return file.runTransaction(context.Background(), false, func(tx transaction) error {
		if err := tx.execute(schema); err != nil {
			return err
		}
		return tx.setSetting("stamp", d.stamp)
	})
}

func isDamage(err error) bool { return errors.Is(err, errDamaged) || isSQLiteDamage(err) }

// session is a sequence of transactions that depend on each other. They fail with errDamaged once the file has been replaced.
type session struct {
	database   *database
	generation int64
}

func (d *database) startSession() session {
	return session{database: d, generation: d.generation.Load()}
}

func (s session) read(ctx context.Context, run func(transaction) error) error {
	return s.runTransaction(ctx, true, run)
}

func (s session) write(ctx context.Context, run func(transaction) error) error {
	return s.runTransaction(ctx, false, run)
}

func (s session) runTransaction(ctx context.Context, isReadOnly bool, run func(transaction) error) error {
	d := s.database
	d.mutex.RLock()
	file, isCurrent := d.file, d.generation.Load() == s.generation
	err := errDamaged
	if isCurrent && file != nil && file.isAt(d.path) {
		err = file.runTransaction(ctx, isReadOnly, run)
	}
	d.mutex.RUnlock()
	switch {
	case err != nil && ctx.Err() != nil:
		return context.Cause(ctx)
	case !isDamage(err) || !isCurrent:
		return err
	}
	if reopenErr := d.reopen(file, err); reopenErr != nil {
		return fmt.Errorf("replace the search index %s: %w", d.path, reopenErr)
	}
	return errDamaged
}

func (d *database) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file := d.file
	d.file = nil
	d.isClosed = true
	if file == nil {
		return nil
	}
	return file.close()
}

func (f *databaseFile) isAt(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, f.info) && info.Size() > 0
}

func (f *databaseFile) runTransaction(ctx context.Context, isReadOnly bool, run func(transaction) error) error {
	pool, begin := f.writer, "BEGIN IMMEDIATE"
	if isReadOnly {
		pool, begin = f.readers, "BEGIN"
	}
	conn, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	// A sql.Tx would be rolled back on another goroutine when ctx ends, possibly after the file is replaced.
	tx := transaction{ctx: ctx, conn: conn}
	if err = tx.execute(begin); err == nil {
		err = run(tx)
	}
	if err == nil {
		err = tx.execute("COMMIT")
	}
	if err != nil {
		_, _ = conn.ExecContext(context.WithoutCancel(ctx), "ROLLBACK") // SQLite has already done so after some errors.
	}
	return err
}

func (f *databaseFile) close() error { return errors.Join(f.readers.Close(), f.writer.Close()) }
