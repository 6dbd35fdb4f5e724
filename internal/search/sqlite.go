//go:build !js

package search

import (
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/vfs"
)

const vfsName = "lumen-unmapped"

// unmappedVFS is the default file system without memory mapping. go-sqlite3 v0.38 announces that feature for a file
// with checksums too, and then dereferences nil in a checkpoint that follows a write of another connection.
type unmappedVFS struct{ vfs.VFSFilename }

type unmappedFile interface {
	vfs.FileSharedMemory
	vfs.FileLockState
	vfs.FileHasMoved
	vfs.FilePowersafeOverwrite
}

func (v unmappedVFS) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	file, flags, err := v.VFSFilename.OpenFilename(name, flags)
	if err != nil {
		return nil, flags, err
	}
	return struct{ unmappedFile }{file.(unmappedFile)}, flags, nil
}

var registerVFS = sync.OnceFunc(func() { vfs.Register(vfsName, unmappedVFS{vfs.Find("").(vfs.VFSFilename)}) })

// openSQLite opens a database whose pages have checksums. A power loss can undo its last transactions.
func openSQLite(path string) (*sql.DB, error) {
	registerVFS()
	return driver.Open("file:"+url.PathEscape(path)+"?vfs="+vfsName, func(conn *sqlite3.Conn) error {
		// Another process can keep the write lock for as long as it builds the index. A context ends the wait.
		if err := conn.BusyTimeout(time.Hour); err != nil {
			return err
		}
		if err := conn.Exec("PRAGMA journal_size_limit = 16777216; PRAGMA synchronous = normal; SELECT count(*) FROM sqlite_schema"); err != nil {
			return err
		}
		err := conn.EnableChecksums("main")
		if _, isOfSQLite := errors.AsType[*sqlite3.Error](err); err != nil && !isOfSQLite {
			return fmt.Errorf("%w: %w", errDamaged, err) // The header has another size of checksums.
		}
		if err != nil {
			return err
		}
		return errors.Join(fts5.Register(conn), conn.Exec("PRAGMA journal_mode = wal"))
	})
}

func isSQLiteDamage(err error) bool {
	codes := []error{sqlite3.CORRUPT, sqlite3.NOTADB, sqlite3.IOERR_DATA, sqlite3.IOERR_SHORT_READ}
	return slices.ContainsFunc(codes, func(code error) bool { return errors.Is(err, code) })
}
