package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 4 * time.Second

// Backend is a node, in this process or in another. It never sees a publisher's private key.
type Backend interface {
	ReadCatalogHead(context.Context, HeadRequest) (Head, error)
	ReadCatalogPage(context.Context, PageRequest) (Page, error)
	ReserveEdition(ctx context.Context, reservation []byte) (Grant, error)
	WriteCatalogEntry(context.Context, Write) error
	// FindMark and WriteMark are for the chunks of content that is recorded after its upload.
	FindMark(context.Context, chunk.Key) (isMarked bool, err error)
	WriteMark(context.Context, wire.SavedKey) error
}

// Grant is the outcome of a reservation.
type Grant struct {
	IsGranted bool
	// LastEdition is the highest number that the voters know to be used.
	LastEdition uint64
}

// Write stores a Statement on the voters, and saves the Chunk that backs it up. Either may be nil.
type Write struct {
	Statement     []byte
	Chunk         []byte
	Authorization identity.Authorization
	// WaitUntilReady, if set, is called once before either is sent. Its error ends the write.
	WaitUntilReady func() error `json:"-"`
	// OnLastEdition, if set, gets the name's highest edition number, which is read once a quorum has Statement.
	OnLastEdition func(lastEdition uint64) `json:"-"`
}

// Client reads and writes the catalog. It is safe for concurrent use.
type Client struct {
	Backend Backend
	Network identity.NetworkID
	// Timeout limits a resolution, and the time for which a listing makes no progress.
	// Zero selects download.DefaultTimeout.
	Timeout time.Duration
}

// Resolve returns the latest edition of a name that was acknowledged before the call, or a later one. If there is no
// such name, and it has the form NAME@EDITION, Resolve returns that edition of NAME.
// Its error wraps download.ErrNotFound if there is none, and download.ErrTimeout in any doubt.
func (c Client) Resolve(ctx context.Context, publisher, name string) (entry Entry, err error) {
	baseName, edition := SplitEdition(name)
	if err := CheckName(publisher, baseName); err != nil {
		return Entry{}, err
	}
	head, err := c.readLiteralHead(ctx, publisher, name)
	switch {
	case err != nil:
	case edition > 0 && !head.hasName():
		entry, err = c.resolveEdition(ctx, publisher, baseName, edition)
	default:
		entry, err = head.getCurrent()
	}
	if err != nil {
		return Entry{}, fmt.Errorf("resolve %s/%s: %w", publisher, name, err)
	}
	return entry, nil
}

func (h Head) getCurrent() (Entry, error) {
	switch {
	case h.Doubt != "":
		return Entry{}, fmt.Errorf("%w: %s; `lumen catalog` lists the known editions, and publishing the name again ends this", download.ErrTimeout, h.Doubt)
	case h.Current.Edition == 0:
		return Entry{}, fmt.Errorf("%w: the catalog has no such name", download.ErrNotFound)
	}
	return h.Current, nil
}

func (c Client) getTimeout() time.Duration { return cmp.Or(c.Timeout, download.DefaultTimeout) }

// readHead repeats the read until c.Timeout.
func (c Client) readHead(ctx context.Context, request HeadRequest) (Head, error) {
	lastErr := newTimeoutError(c.getTimeout())
	attemptCtx, cancel := rpc.WithRunningTimeout(ctx, c.getTimeout())
	defer cancel()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		head, err := c.Backend.ReadCatalogHead(attemptCtx, request)
		if errors.Is(err, download.ErrTimeout) {
			lastErr = err
		} else if err == nil || attemptCtx.Err() == nil {
			return head, err
		}
		if !rpc.Sleep(attemptCtx, delay) {
			return Head{}, cmp.Or(context.Cause(ctx), diagnoseTimeout(c.Backend, lastErr))
		}
	}
}

// EncodeChunk returns the chunk that backs up a statement of a [Page] or a [Head]. It takes about 20 ms of CPU time.
func EncodeChunk(statement []byte) ([]byte, error) {
	s, err := parseStatement(statement)
	if err != nil {
		return nil, err
	}
	return s.encodeChunk(), nil
}

// buildWrite returns the write of only the chunk of statement.
func (c Client) buildWrite(publisher *identity.Publisher, statement []byte) (Write, error) {
	data, err := EncodeChunk(statement)
	return Write{Chunk: data, Authorization: publisher.Authorize(c.Network, chunk.Sum(data))}, err
}

// Diagnoser is a Backend that knows why its calls time out, such as a blocked connection.
type Diagnoser interface {
	// AddProblems wraps err in a description of the backend's present problems, if it has any.
	AddProblems(err error) error
}

// diagnoseTimeout is for the last attempt, since the caller's own deadline usually ends that without an error of backend.
func diagnoseTimeout(backend Backend, err error) error {
	if diagnoser, isDiagnoser := backend.(Diagnoser); isDiagnoser {
		return diagnoser.AddProblems(err)
	}
	return err
}

func newTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("%w: too few voters served the catalog within %v; a longer timeout, or `lumen status` on a voter, shows whether "+
		"they are unreachable or wait for an upgrade or an import", download.ErrTimeout, timeout)
}
