package catalog

import (
	"cmp"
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
	// lastEdition is that of current, or of the last of the void entries that follow it with only skipped editions between.
	lastEdition uint64
	// chunks store the entries that were read.
	chunks []EntryChunk
	// undelivered has the chunks that have provider records, and may be entries after current.
	undelivered []chunk.Key
	// unaccepted has the entries after current that have a revoked key and no acceptance marks.
	unaccepted            []Entry
	mayHaveLostAcceptance bool
	// isForked means that current has no acceptance marks, and that an accepted entry shares a lower edition with one without,
	// or may have been published again after it.
	isForked bool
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
	if entry, err = c.resolveEncodings(ctx, publisher, name); err != nil {
		return Entry{}, fmt.Errorf("resolve %s/%s: %w", publisher, name, err)
	}
	return entry, nil
}

func (c Client) resolveEncodings(ctx context.Context, publisher, name string) (Entry, error) {
	encodings := listEncodings(publisher, name)
	c.seeksEqualEditions = true
	isExhaustive := false
	// denied has the name and number of an edition whose marks the voters denied during this call, or edition 0.
	var denied Entry
	return retryUntilIdleTimeout(ctx, c.Timeout, func(ctx context.Context) (Entry, error) {
		heads, err := mapConcurrently(ctx, encodings, func(ctx context.Context, name Entry) (head, error) {
			return c.findHead(ctx, name, isExhaustive)
		})
		if err != nil {
			return Entry{}, err
		}
		selected, err := c.selectEncoding(ctx, heads)
		if err != nil {
			return Entry{}, err
		}
		isConcurrent, err := c.confirmConcurrentEdition(ctx, selected, denied)
		if err != nil {
			return Entry{}, err
		}
		// The edition marks are read last, so they include those of each writer whose supersession marks were read.
		doubts, err := mapConcurrently(ctx, heads, func(ctx context.Context, known head) (string, error) {
			if isConcurrent && known.isAccepted && known.current == selected && len(known.undelivered) == 0 && !known.mayHaveLostAcceptance {
				return "", nil
			}
			return c.findDoubt(ctx, known, selected)
		})
		if err != nil {
			return Entry{}, err
		}
		if doubt := cmp.Or(doubts...); doubt != "" {
			isExhaustive = true
			if selected.Edition > 0 && selected.Edition >= denied.Edition && !isConcurrent {
				denied = c.findDeniedEdition(ctx, selected)
			}
			return Entry{}, fmt.Errorf("%w: %s; `lumen catalog` lists the other editions, and publishing the name again replaces it", download.ErrTimeout, doubt)
		}
		if selected.Edition == 0 {
			return Entry{}, fmt.Errorf("%w: the catalog has no such name", download.ErrNotFound)
		}
		return selected, nil
	})
}

// findDeniedEdition returns entry with a later edition number whose marks the voters deny. It returns the zero Entry
// after an error, or if it finds none within maxUnmarkedEditions.
func (c Client) findDeniedEdition(ctx context.Context, entry Entry) Entry {
	for offset := uint64(2); offset <= maxUnmarkedEditions; offset *= 2 {
		isMarked, err := c.findMarks(ctx, entry.getEditionMarks(entry.Edition+offset))
		if err != nil {
			break
		}
		if !isMarked {
			entry.Edition += offset
			return entry
		}
	}
	return Entry{}
}

// confirmConcurrentEdition reports whether selected is later than each edition of its encoding that was acknowledged
// before the voters denied denied.Edition. Marks can have gaps, so as in findDoubt, that number has to follow an entry.
func (c Client) confirmConcurrentEdition(ctx context.Context, selected, denied Entry) (bool, error) {
	if denied.Edition == 0 || selected.Edition < denied.Edition || selected.IsRevoked || selected.getAddress() != denied.getAddress() {
		return false, nil
	}
	return c.findMarks(ctx, denied.getPublicationMarks(denied.Edition-1))
}

// selectEncoding returns the latest of the current entries of a name's encodings, or the zero Entry. A release
// without reservations numbered each encoding separately. So the first encoding's entry takes precedence if it is
// of that release, and no later publication has superseded it.
func (c Client) selectEncoding(ctx context.Context, heads []head) (Entry, error) {
	var first head
	var latest Entry
	for _, known := range heads {
		if first.current.Edition == 0 {
			first = known
		}
		if compareEditions(known.current, latest) > 0 {
			latest = known.current
		}
	}
	if latest == first.current {
		return latest, nil
	}
	index := slices.IndexFunc(first.chunks, func(stored EntryChunk) bool { return stored.Entry == first.current })
	if index >= 0 {
		if isSuperseded, err := c.findMarks(ctx, first.name.getSupersessionMarks(first.chunks[index].Key)); isSuperseded || err != nil {
			return latest, err
		}
	}
	if hasLostMarks, err := c.findMarks(ctx, voter.GetLossMarks(first.name.getAddress())); hasLostMarks || err != nil {
		return Entry{}, cmp.Or(err, fmt.Errorf("%w: the voters cannot tell which spelling was published last; publishing the name again ends that", download.ErrTimeout))
	}
	isReserved, err := c.findMarks(ctx, first.current.getReservationMarks(first.current.Edition))
	if isReserved && err == nil && index >= 0 {
		isReserved, err = c.confirmReservation(ctx, first.chunks[index])
	}
	if isReserved || err != nil {
		return latest, err
	}
	return first.current, nil
}

// confirmReservation returns false if the reservation of stored's edition is known to be of another writer.
func (c Client) confirmReservation(ctx context.Context, stored EntryChunk) (bool, error) {
	if isProposed, err := c.findMarks(ctx, stored.Entry.getProposalMarks()); !isProposed || err != nil {
		return true, err
	}
	return c.findMarks(ctx, stored.Entry.getAttemptMarks(stored.Key))
}

// findDoubt returns why known may have an edition after selected, or "".
func (c Client) findDoubt(ctx context.Context, known head, selected Entry) (string, error) {
	nextEdition := known.lastEdition + 1
	if selected.Edition > nextEdition && selected.getAddress() != known.name.getAddress() {
		// A writer with a reservation has numbered selected above all that this encoding had.
		isReserved, err := c.findMarks(ctx, selected.getReservationMarks(selected.Edition))
		if err != nil {
			return "", err
		}
		if isReserved {
			nextEdition = selected.Edition
		}
	}
	hasLaterEdition, err := c.findMarks(ctx, known.name.getEditionMarks(nextEdition))
	switch {
	case err != nil:
		return "", err
	case hasLaterEdition:
		return fmt.Sprintf("edition %d exists, but no node delivered it", nextEdition), nil
	case len(known.undelivered) > 0:
		return fmt.Sprintf("chunk %s may be the latest edition, but no node delivered it", known.undelivered[0]), nil
	case known.isForked:
		return fmt.Sprintf("edition %d was not acknowledged, and may have been abandoned before a lower one was", known.current.Edition), nil
	case known.mayHaveLostAcceptance:
		return "the voters cannot tell whether the last edition preceded the revocation of its key", nil
	}
	return "", nil
}

// findLostAcceptance reports whether the voters may have lost the marks of one of known.unaccepted that no
// publication has replaced.
func (c Client) findLostAcceptance(ctx context.Context, known head) (bool, error) {
	if len(known.unaccepted) == 0 {
		return false, nil
	}
	if hasLostMarks, err := c.findMarks(ctx, voter.GetLossMarks(known.name.getAddress())); !hasLostMarks || err != nil {
		return false, err
	}
	var keys []chunk.Key
	for _, entry := range known.unaccepted {
		index := slices.IndexFunc(known.chunks, func(stored EntryChunk) bool { return stored.Entry == entry })
		if index < 0 {
			return true, nil
		}
		keys = append(keys, known.chunks[index].Key)
	}
	remaining, err := c.removeSuperseded(ctx, known.name, keys)
	return len(remaining) > 0, err
}

func (c Client) findMarks(ctx context.Context, pair MarkPair) (isMarked bool, err error) {
	isMarked, err = c.Backend.FindCatalogMarks(ctx, pair)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: too few voters answered to rule out an edition; if the others are permanently gone, "+
			"a publisher has to run `lumen network repair`", download.ErrTimeout)
	}
	return isMarked, err
}

// buildQuery returns the query for the entries at the address of e's name.
func (e Entry) buildQuery(isLatestOnly bool) wire.CatalogQuery {
	keys, filter := e.getKeyRange(), wire.CatalogFilter{Publisher: e.Publisher, Name: e.Name}
	return wire.CatalogQuery{First: keys.First, Last: keys.Last, CatalogFilter: filter, IsLatestOnly: isLatestOnly}
}

// listEditions merges the pages of a name, with the entries in ascending order.
func (c Client) listEditions(ctx context.Context, name Entry, isLatestOnly, isExhaustive bool) (merged Page, err error) {
	request := PageRequest{CatalogQuery: name.buildQuery(isLatestOnly), IsExhaustive: isExhaustive, IncludeChunks: true, IsResolution: true, SeeksEqualEditions: c.seeksEqualEditions}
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

// findAttempt reports whether entry, which one of chunks stores, is of a writer that reserved its edition.
func (c Client) findAttempt(ctx context.Context, entry Entry, chunks []EntryChunk) (bool, error) {
	index := slices.IndexFunc(chunks, func(stored EntryChunk) bool { return stored.Entry == entry })
	if index < 0 {
		return false, nil
	}
	return c.findMarks(ctx, entry.getAttemptMarks(chunks[index].Key))
}

// findPossibleSibling returns false only if highest has a reservation, and no entry of its edition is acknowledged.
// No other entry of the history then takes precedence.
func (c Client) findPossibleSibling(ctx context.Context, highest Entry, chunks []EntryChunk) (bool, error) {
	if isAttempted, err := c.findAttempt(ctx, highest, chunks); !isAttempted || err != nil {
		return true, err
	}
	return c.findPossibleAcknowledgement(ctx, highest, highest.Edition)
}

// findPossibleAcknowledgement returns false only if no entry of name with the given edition or a later one is acknowledged.
func (c Client) findPossibleAcknowledgement(ctx context.Context, name Entry, edition uint64) (bool, error) {
	isMarked, err := mapConcurrently(ctx, []MarkPair{name.getEditionMarks(edition), voter.GetLossMarks(name.getAddress())}, c.findMarks)
	return slices.Contains(isMarked, true), err
}

// findHead reads the whole history only if the highest entry has a revoked key or no acceptance marks.
// A resolution also omits it after an interrupted publication of this release.
func (c Client) findHead(ctx context.Context, name Entry, isExhaustive bool) (known head, err error) {
	page, err := c.listEditions(ctx, name, true, isExhaustive)
	if err == nil && len(page.Entries) > 0 {
		known.current = page.Entries[len(page.Entries)-1]
		known.lastEdition = known.current.Edition
		if !known.current.IsRevoked {
			known.isAccepted, err = c.findMarks(ctx, known.current.getAcceptanceMarks())
		}
		needsHistory := !known.isAccepted
		if err == nil && needsHistory && c.seeksEqualEditions && !known.current.IsRevoked {
			needsHistory, err = c.findPossibleSibling(ctx, known.current, page.Chunks)
		}
		if err == nil && needsHistory {
			if page, err = c.listEditions(ctx, name, false, isExhaustive); err == nil {
				known, err = c.findHeadInPage(ctx, page, isExhaustive && len(page.Unavailable) == 0)
			}
		}
	}
	if err != nil {
		return head{}, err
	}
	known.name = name
	known.chunks = page.Chunks
	if known.undelivered, err = c.removeSuperseded(ctx, name, page.Unavailable); err == nil {
		known.mayHaveLostAcceptance, err = c.findLostAcceptance(ctx, known)
	}
	return known, err
}

// removeSuperseded returns those of keys that may have been acknowledged, and that no publication of name has replaced.
func (c Client) removeSuperseded(ctx context.Context, name Entry, keys []chunk.Key) (remaining []chunk.Key, err error) {
	isSuperseded, err := mapConcurrently(ctx, keys, func(ctx context.Context, key chunk.Key) (bool, error) {
		if isSuperseded, err := c.findMarks(ctx, name.getSupersessionMarks(key)); isSuperseded || err != nil {
			return isSuperseded, err
		}
		if isAttempted, err := c.findMarks(ctx, name.getAttemptMarks(key)); !isAttempted || err != nil {
			return false, err
		}
		isComplete, err := c.findMarks(ctx, name.getCompletionMarks(key))
		return !isComplete, err
	})
	for index, key := range keys {
		if !isSuperseded[index] {
			remaining = append(remaining, key)
		}
	}
	return remaining, err
}

// confirmGap reports whether each edition between previousEdition and next was skipped, and is not acknowledged.
func (c Client) confirmGap(ctx context.Context, previousEdition uint64, next Entry) (bool, error) {
	if next.Edition-previousEdition > maxUnmarkedEditions {
		return false, nil
	}
	if hasLostMarks, err := c.findMarks(ctx, voter.GetLossMarks(next.getAddress())); hasLostMarks || err != nil {
		return false, err
	}
	for edition := previousEdition + 1; edition < next.Edition; edition++ {
		if isSkipped, err := c.findMarks(ctx, next.getSkipMarks(edition)); !isSkipped || err != nil {
			return false, err
		}
		if isPublished, err := c.findMarks(ctx, next.getPublicationMarks(edition)); isPublished || err != nil {
			return false, err
		}
	}
	return true, nil
}

// findHeadInPage is findHeadInHistory, except that a resolution ignores an entry without a reservation that may have been
// abandoned before a republication. A writer does not, so that it numbers its own entry above that one.
func (c Client) findHeadInPage(ctx context.Context, history Page, isComplete bool) (head, error) {
	entries := removeEditionJumps(history.Entries)
	known, err := c.findHeadInHistory(ctx, entries, isComplete)
	current := known.current
	if err != nil || !c.seeksEqualEditions || known.isAccepted || current.Edition == 0 {
		return known, err
	}
	if isRepublished, err := c.findMarks(ctx, current.getRepublicationMarks(current.Edition)); !isRepublished || err != nil {
		return known, err
	}
	if isAttempted, err := c.findAttempt(ctx, current, history.Chunks); isAttempted || err != nil {
		return known, err
	}
	if known.isForked, err = c.findPossibleAcknowledgement(ctx, current, current.Edition); known.isForked || err != nil {
		return known, err
	}
	return c.findHeadInHistory(ctx, slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Edition >= current.Edition }), isComplete)
}

// findHeadInHistory passes over skipped editions only if isComplete, which means that no table has a record of
// another entry. The marks alone do not suffice, because the second release writes no publication marks.
func (c Client) findHeadInHistory(ctx context.Context, entries []Entry, isComplete bool) (known head, err error) {
	known.current, known.isAccepted, err = c.findLastValid(ctx, slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.IsVoid }))
	if err != nil {
		return head{}, err
	}
	if !known.isAccepted && known.current.Edition > 0 {
		if known.isForked, err = c.findFork(ctx, entries, known.current); err != nil {
			return head{}, err
		}
	}
	var voidEntries []Entry
	lastEdition := known.current.Edition
	for _, entry := range entries {
		if entry.IsRevoked && !entry.IsVoid && entry.Edition > known.current.Edition {
			known.unaccepted = append(known.unaccepted, entry)
		}
		if !entry.IsVoid || entry.Edition <= known.current.Edition {
			continue
		}
		if isComplete && entry.Edition > lastEdition+1 {
			if isComplete, err = c.confirmGap(ctx, lastEdition, entry); err != nil {
				return head{}, err
			}
		}
		if isComplete || entry.Edition <= lastEdition+1 {
			voidEntries = append(voidEntries, entry)
			lastEdition = entry.Edition
		}
	}
	lastVoid, _, err := c.findLastValid(ctx, voidEntries)
	known.lastEdition = max(known.current.Edition, lastVoid.Edition)
	return known, err
}

// findFork reports whether current may continue an abandoned entry that a later publication has not seen. That
// needs a writer without reservations, and leaves two entries with the last accepted edition.
func (c Client) findFork(ctx context.Context, entries []Entry, current Entry) (bool, error) {
	if isReserved, err := c.findMarks(ctx, current.getReservationMarks(current.Edition)); isReserved || err != nil {
		return false, err
	}
	for edition := current.Edition - 1; edition > 0 && current.Edition-edition <= maxUnmarkedEditions; edition-- {
		siblings := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.Edition != edition })
		isAccepted, err := mapConcurrently(ctx, siblings, func(ctx context.Context, entry Entry) (bool, error) {
			return c.findMarks(ctx, entry.getAcceptanceMarks())
		})
		if err != nil || slices.Contains(isAccepted, true) {
			return slices.Contains(isAccepted, false), err
		}
	}
	return false, nil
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
