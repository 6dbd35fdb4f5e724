package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Record saves an entry for content that is saved. With a name, it becomes that name's latest edition.
// publisher may be nil for an entry without a name in an open network.
func (c Client) Record(ctx context.Context, publisher *identity.Publisher, name string, cid manifest.CID, size int64) (entry Entry, err error) {
	entry = Entry{Name: name, CID: cid, Size: size}
	if publisher != nil {
		entry.Publisher = publisher.Name()
		entry.PublicKey = publisher.Public().String()
	}
	if name != "" {
		if err := CheckName(entry.Publisher, name); err != nil {
			return Entry{}, err
		}
		entry.Edition, err = retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (uint64, error) { return c.chooseEdition(ctx, publisher, entry) })
		if err != nil {
			return Entry{}, err
		}
	}
	data := entry.encodeChunk(c.Network, publisher)
	write := Write{Chunk: data, Authorization: publisher.Authorize(c.Network, chunk.Sum(data)), Marks: c.authorizeMarks(publisher, entry.listMarks())}
	if err := c.Backend.WriteCatalog(ctx, write); err != nil {
		return Entry{}, err
	}
	return entry, nil
}

func (c Client) authorizeMarks(publisher *identity.Publisher, keys []chunk.Key) (marks []wire.SavedKey) {
	for _, key := range keys {
		marks = append(marks, wire.SavedKey{Key: key, Authorization: publisher.Authorize(c.Network, key)})
	}
	return marks
}

// chooseEdition returns an edition above every acknowledged one, or the latest if that equals entry.
//
// Invariant: an edition is saved only after a quorum has the marks of the one before it. A reader that
// has any but the latest edition therefore finds the marks of the next.
func (c Client) chooseEdition(ctx context.Context, publisher *identity.Publisher, entry Entry) (uint64, error) {
	current, err := c.findCurrent(ctx, entry, false)
	if err != nil {
		return 0, err
	}
	entry.Edition = current.Edition
	if entry.Edition > maxEdition-maxEditionGap {
		return 0, fmt.Errorf("key %s has published edition %d, which leaves no further one: revoke that key", current.PublicKey, entry.Edition)
	}
	// The writer of an edition may have stopped before its marks.
	completeMarks := func(edition uint64) error {
		marks := entry.getEditionMarks(edition)
		return c.Backend.WriteCatalog(ctx, Write{Marks: c.authorizeMarks(publisher, marks[:])})
	}
	var group errgroup.Group
	if entry.Edition > 0 {
		group.Go(func() error { return completeMarks(entry.Edition) })
	}
	var lastMarked uint64
	group.Go(func() (err error) {
		lastMarked, err = c.findLastMarkedEdition(ctx, entry)
		return err
	})
	switch err := group.Wait(); {
	case err != nil:
		return 0, err
	case lastMarked > entry.Edition:
		return lastMarked + 1, completeMarks(lastMarked)
	case entry == current:
		return entry.Edition, nil
	}
	return entry.Edition + 1, nil
}

// findLastMarkedEdition passes over the editions after known's whose entries are unavailable, by an
// exponential search. Its steps are random, so that a few false marks cannot exhaust it.
func (c Client) findLastMarkedEdition(ctx context.Context, known Entry) (uint64, error) {
	marked, unmarked := known.Edition, known.Edition+maxEditionGap
	for step := uint64(1); marked+1 < unmarked; step = min(2*step+rand.Uint64N(step), maxEditionGap) {
		edition := min(marked+step, (marked+unmarked)/2)
		isMarked, err := c.findEdition(ctx, known, edition)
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
