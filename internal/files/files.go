// Package files reads files and directory trees on top of a node's chunk operations, in one memory budget. It
// resolves paths, caches and reads ahead, applies takedowns, and reconstructs late and lost chunks from parity.
package files

import (
	"context"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/parity"
)

// Fetcher fetches verified chunks. The returned channel has capacity for its one result.
type Fetcher interface {
	StartFetch(context.Context, download.Request) <-chan download.Result
}

// ParityFinder is a Fetcher whose readers can use parity.
type ParityFinder interface {
	// FindParityLists returns some candidates that query does not know, or none if there are no more.
	FindParityLists(context.Context, parity.Query) ([]parity.Ref, error)
}
