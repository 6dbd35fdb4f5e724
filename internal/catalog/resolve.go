package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxEditionGap is how far a revoked key's edition may exceed the one before it. A stolen key therefore
// cannot use up the editions of a name.
const maxEditionGap = 1 << 20

// head is the end of the history of one encoding of a name, as the tables know it.
type head struct {
	name Entry
	// current is the last valid entry, or has edition 0. isAccepted means that it has its acceptance marks.
	current    Entry
	isAccepted bool
	// lastEdition is that of current, or of the last of the void entries that follow it without a gap.
	lastEdition uint64
	// chunks store the entries that were read.
	chunks []EntryChunk
	// undelivered has the chunks that have provider records, and may be entries after current.
	undelivered []chunk.Key
	// hasUnacceptedEntry means that a revoked key's entry without acceptance marks follows current.
	hasUnacceptedEntry bool
}

// compareEditions is Compare for entries of one name in any encoding.
func compareEditions(a, b Entry) int {
	b.Publisher = a.Publisher
	b.Name = a.Name
	return Compare(a, b)
}

// Resolve returns the latest edition of a name that was acknowledged before the call, or a later one.
// Its error wraps download.ErrNotFound if there is none, and download.ErrTimeout in any doubt.
func (c Client) Resolve(ctx context.Context, publisher, name string) (entry Entry, err error) {
	if err := CheckName(publisher, name); err != nil {
		return Entry{}, err
	}
	entries, err := mapConcurrently(ctx, listEncodings(publisher, name), c.resolveEncoding)
	if err == nil {
		entries = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Edition == 0 })
		entry, err = retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (Entry, error) { return c.selectEncoding(ctx, entries) })
	}
	if err != nil {
		return Entry{}, fmt.Errorf("resolve %s/%s: %w", publisher, name, err)
	}
	return entry, nil
}

// selectEncoding returns the latest of the current entries of a name's encodings. A release without
// reservations numbered each encoding separately, so among its entries the first takes precedence.
func (c Client) selectEncoding(ctx context.Context, entries []Entry) (Entry, error) {
	if len(entries) == 0 {
		return Entry{}, fmt.Errorf("%w: the catalog has no such name", download.ErrNotFound)
	}
	if latest := slices.MaxFunc(entries, compareEditions); latest != entries[0] {
		if isReserved, err := c.findMarks(ctx, latest.getReservationMarks(latest.Edition)); isReserved || err != nil {
			return latest, err
		}
	}
	return entries[0], nil
}

// resolveEncoding returns the zero Entry if name has no edition.
func (c Client) resolveEncoding(ctx context.Context, name Entry) (Entry, error) {
	const advice = "`lumen catalog` lists the other editions, and publishing the name again replaces it"
	isExhaustive := false
	return retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (Entry, error) {
		known, err := c.findHead(ctx, name, isExhaustive)
		if err != nil {
			return Entry{}, err
		}
		hasLaterEdition, err := c.findMarks(ctx, name.getEditionMarks(known.lastEdition+1))
		switch {
		case err != nil:
			return Entry{}, err
		case hasLaterEdition:
			isExhaustive = true
			return Entry{}, fmt.Errorf("%w: edition %d exists, but no node delivered it; %s", download.ErrTimeout, known.lastEdition+1, advice)
		case len(known.undelivered) > 0:
			isExhaustive = true
			return Entry{}, fmt.Errorf("%w: chunk %s may be the latest edition, but no node delivered it; %s", download.ErrTimeout, known.undelivered[0], advice)
		case known.hasUnacceptedEntry:
			hasLostMarks, err := c.findMarks(ctx, voter.GetLossMarks(name.getAddress()))
			if hasLostMarks && err == nil {
				err = fmt.Errorf("%w: the voters cannot tell whether the last edition preceded the revocation of its key; %s", download.ErrTimeout, advice)
			}
			if err != nil {
				return Entry{}, err
			}
		}
		return known.current, nil
	})
}

func (c Client) findMarks(ctx context.Context, pair MarkPair) (isMarked bool, err error) {
	isMarked, err = c.Backend.FindCatalogMarks(ctx, pair)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: too few voters answered to rule out an edition; if the others are permanently gone, "+
			"a publisher has to run `lumen network repair`", download.ErrTimeout)
	}
	return isMarked, err
}

// listEditions merges the pages of a name, with the entries in ascending order.
func (c Client) listEditions(ctx context.Context, name Entry, isLatestOnly, isExhaustive bool) (merged Page, err error) {
	keys, filter := name.getKeyRange(), wire.CatalogFilter{Publisher: name.Publisher, Name: name.Name}
	request := PageRequest{
		CatalogQuery: wire.CatalogQuery{First: keys.First, Last: keys.Last, CatalogFilter: filter, IsLatestOnly: isLatestOnly},
		IsExhaustive: isExhaustive, IncludeChunks: true, IsResolution: true,
	}
	err = c.VisitPages(ctx, request, func(page Page) error {
		// The filter also matches other encodings, which have marks of their own.
		merged.Entries = append(merged.Entries, slices.DeleteFunc(page.Entries, func(entry Entry) bool { return entry.getAddress() != name.getAddress() })...)
		merged.Chunks = append(merged.Chunks, page.Chunks...)
		merged.Unavailable = append(merged.Unavailable, page.Unavailable...)
		return nil
	})
	slices.SortFunc(merged.Entries, Compare)
	return merged, err
}

// findHead reads the whole history only if the highest entry has a revoked key or no acceptance marks.
func (c Client) findHead(ctx context.Context, name Entry, isExhaustive bool) (known head, err error) {
	page, err := c.listEditions(ctx, name, true, isExhaustive)
	if err == nil && len(page.Entries) > 0 {
		known.current = page.Entries[len(page.Entries)-1]
		known.lastEdition = known.current.Edition
		if !known.current.IsRevoked {
			known.isAccepted, err = c.findMarks(ctx, known.current.getAcceptanceMarks())
		}
		if err == nil && !known.isAccepted {
			if page, err = c.listEditions(ctx, name, false, isExhaustive); err == nil {
				known, err = c.findHeadInHistory(ctx, removeEditionJumps(page.Entries))
			}
		}
	}
	if err != nil {
		return head{}, err
	}
	known.name = name
	known.chunks = page.Chunks
	known.undelivered, err = c.removeSuperseded(ctx, name, page.Unavailable)
	return known, err
}

// removeSuperseded returns those of keys that no publication of name has replaced.
func (c Client) removeSuperseded(ctx context.Context, name Entry, keys []chunk.Key) (remaining []chunk.Key, err error) {
	isSuperseded, err := mapConcurrently(ctx, keys, func(ctx context.Context, key chunk.Key) (bool, error) {
		return c.findMarks(ctx, name.getSupersessionMarks(key))
	})
	for index, key := range keys {
		if !isSuperseded[index] {
			remaining = append(remaining, key)
		}
	}
	return remaining, err
}

func (c Client) findHeadInHistory(ctx context.Context, entries []Entry) (known head, err error) {
	known.current, known.isAccepted, err = c.findLastValid(ctx, slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.IsVoid }))
	if err != nil {
		return head{}, err
	}
	var voidEntries []Entry
	lastEdition := known.current.Edition
	for _, entry := range entries {
		known.hasUnacceptedEntry = known.hasUnacceptedEntry || entry.IsRevoked && !entry.IsVoid && entry.Edition > known.current.Edition
		if entry.IsVoid && entry.Edition > known.current.Edition && entry.Edition <= lastEdition+1 {
			voidEntries = append(voidEntries, entry)
			lastEdition = entry.Edition
		}
	}
	lastVoid, _, err := c.findLastValid(ctx, voidEntries)
	known.lastEdition = max(known.current.Edition, lastVoid.Edition)
	return known, err
}

// findLastValid returns the last of entries whose key is not revoked, or wrote it before its revocation.
// Within one edition, an entry with acceptance marks goes before one without, whose writer has failed.
// Without a valid entry it returns the zero Entry.
func (c Client) findLastValid(ctx context.Context, entries []Entry) (last Entry, isAccepted bool, err error) {
	for _, entry := range slices.Backward(entries) {
		if entry.Edition < last.Edition {
			break
		}
		if isAccepted, err := c.findMarks(ctx, entry.getAcceptanceMarks()); isAccepted || err != nil {
			return entry, isAccepted, err
		}
		if !entry.IsRevoked && last.Edition == 0 {
			last = entry
		}
	}
	return last, false, nil
}

// removeEditionJumps applies maxEditionGap to the ascending history of a name.
func removeEditionJumps(history []Entry) (kept []Entry) {
	var previousEdition uint64
	for _, entry := range history {
		if !entry.IsRevoked || entry.Edition <= previousEdition+maxEditionGap {
			kept = append(kept, entry)
			previousEdition = entry.Edition
		}
	}
	return kept
}
