package search

import (
	"database/sql"
	"errors"
)

// openSQLite keeps 13 MB of code out of the browser client, which has no file system.
func openSQLite(string) (*sql.DB, error) { return nil, errors.ErrUnsupported }

func isSQLiteDamage(error) bool { return false }
