package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

var errEditionExists = errors.New("the edition exists")

// NewEntry returns an entry without content or edition. publisher may be nil for an entry without a name
// in an open network.
func NewEntry(publisher *identity.Publisher, name string) (entry Entry, err error) {
	if publisher != nil {
		entry.Publisher = publisher.Name()
		entry.PublicKey = publisher.Public().String()
	}
	if name == "" {
		return entry, nil
	}
	entry.Name = norm.NFC.String(strings.TrimSpace(name))
	return entry, CheckName(entry.Publisher, entry.Name)
}

// Record saves an entry for content that is saved. With a name, it becomes that name's latest edition.
func (c Client) Record(ctx context.Context, publisher *identity.Publisher, name string, cid manifest.CID, size int64) (Entry, error) {
	return c.RecordWhenSaved(ctx, publisher, name, cid, size, func() error { return nil })
}

// RecordWhenSaved is Record for content that is being saved. It prepares the write at once, and sends
// the entry only after waitUntilSaved, which it may call repeatedly, has returned nil.
func (c Client) RecordWhenSaved(ctx context.Context, publisher *identity.Publisher, name string, cid manifest.CID, size int64, waitUntilSaved func() error) (Entry, error) {
	entry, err := NewEntry(publisher, name)
	if err != nil {
		return Entry{}, err
	}
	entry.CID = cid
	entry.Size = size
	w := entryWriter{Client: c, publisher: publisher, waitUntilSaved: waitUntilSaved}
	if name == "" {
		err = w.writeEntry(ctx, entry, waitUntilSaved)
	} else {
		entry.Edition, err = w.writeLatestEdition(ctx, entry)
	}
	if err != nil {
		return Entry{}, err
	}
	return entry, nil
}

// entryWriter is one call of RecordWhenSaved.
type entryWriter struct {
	Client
	publisher      *identity.Publisher
	waitUntilSaved func() error
}

func (w entryWriter) buildWrite(entry Entry) Write {
	data := entry.encodeChunk(w.Network, w.publisher)
	return Write{Chunk: data, Authorization: w.publisher.Authorize(w.Network, chunk.Sum(data)), Marks: w.authorizeMarks(entry.listMarks())}
}

func (w entryWriter) writeEntry(ctx context.Context, entry Entry, waitUntilReady func() error) error {
	write := w.buildWrite(entry)
	write.WaitUntilReady = waitUntilReady
	return w.Backend.WriteCatalog(ctx, write)
}

func (w entryWriter) authorizeMarks(keys []chunk.Key) (marks []wire.SavedKey) {
	for _, key := range keys {
		marks = append(marks, wire.SavedKey{Key: key, Authorization: w.publisher.Authorize(w.Network, key)})
	}
	return marks
}

// writeLatestEdition gives entry an edition above every acknowledged one, or the current one if that equals entry.
func (w entryWriter) writeLatestEdition(ctx context.Context, entry Entry) (edition uint64, err error) {
	known, err := retryUntilTimeout(ctx, w.Timeout, func(ctx context.Context) (head, error) { return w.findHead(ctx, entry, false) })
	if err != nil {
		return 0, err
	}
	previous := known.lastEdition
	if previous > maxEdition-maxEditionGap {
		return 0, fmt.Errorf("key %s has published edition %d, which leaves no further one: revoke that key", known.current.PublicKey, previous)
	}
	entry.Edition = known.current.Edition
	if entry.CID != known.current.CID || entry.PublicKey != known.current.PublicKey {
		entry.Edition = previous + 1
	}
	for {
		previous, err = w.writeEditionAfter(ctx, entry, previous)
		if !errors.Is(err, errEditionExists) {
			return entry.Edition, err
		}
		entry.Edition = previous + 1
	}
}

// writeEditionAfter saves entry, unless an edition after previous has marks. It then returns the last
// of those, and errEditionExists.
//
// Invariant: an edition is saved only after a quorum has the marks of the one before it, whose writer may
// have stopped without them. A reader that has any but the latest edition therefore finds the marks of the next.
func (w entryWriter) writeEditionAfter(ctx context.Context, entry Entry, previous uint64) (lastMarked uint64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	checks, checkCtx := errgroup.WithContext(ctx)
	if previous > 0 {
		marks := entry.getEditionMarks(previous)
		checks.Go(func() error { return w.Backend.WriteCatalog(checkCtx, Write{Marks: w.authorizeMarks(marks[:])}) })
	}
	checks.Go(func() (err error) {
		if err := w.waitUntilSaved(); err != nil {
			return err
		}
		lastMarked, err = retryUntilTimeout(checkCtx, w.Timeout, func(ctx context.Context) (uint64, error) { return w.findLastMarkedEdition(ctx, entry, previous) })
		if err == nil && lastMarked > previous {
			return errEditionExists
		}
		return err
	})
	err = w.writeEntry(ctx, entry, checks.Wait)
	cancel()
	_ = checks.Wait() // err has its result, unless the write failed earlier.
	return lastMarked, err
}

// findLastMarkedEdition passes over the editions after known whose entries are unavailable, by an
// exponential search. Its steps are random, so that a few false marks cannot exhaust it.
func (c Client) findLastMarkedEdition(ctx context.Context, name Entry, known uint64) (uint64, error) {
	marked, unmarked := known, known+maxEditionGap
	for step := uint64(1); marked+1 < unmarked; step = min(2*step+rand.Uint64N(step), maxEditionGap) {
		edition := min(marked+step, (marked+unmarked)/2)
		isMarked, err := c.findEdition(ctx, name, edition)
		switch {
		case err != nil:
			return 0, err
		case isMarked:
			marked = edition
		default:
			unmarked = edition
		}
	}
	return marked, nil
}
