package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// An edition exists from the moment that one node stores its entry, since readers can find it from then
// on, whether or not its writer finishes. Three invariants order the editions:
//
//   - Before an entry is sent, a quorum has a reservation or the edition marks of each number up to its
//     own. A later writer therefore chooses a higher number, even if it cannot see the entry.
//   - Edition marks are sent only after a quorum has those of the number before. A reader that has any
//     but the latest acknowledged edition therefore finds the marks of the next.
//   - An entry is sent only after its claim has succeeded, so no two entries share an edition: see claim.go.

const (
	// maxMarksPerWrite leaves room for the mark of the entry's chunk in one request to the voters.
	maxMarksPerWrite = 62
	// maxMarksPerClaimWrite applies before an entry is sent. Every voter gets an authorization for each mark, so
	// larger requests exceed the call timeout when publications share an uplink of 128 kbit/s. It splits no pair.
	maxMarksPerClaimWrite = 4
	// maxUnmarkedEditions bounds how far below a delivered entry a writer supplies missing edition marks.
	maxUnmarkedEditions = 256
	// maxClaimCount bounds the editions that one publication tries to claim.
	maxClaimCount = 16
)

// numbering has the edition numbers that are in use under one encoding of a name.
type numbering struct {
	head
	// lastMarked has edition marks. lastUsed is the highest number that an entry may have.
	lastMarked, lastUsed uint64
	// lastAccepted is the result of findLastAcceptedEdition.
	lastAccepted uint64
}

// publishEntry repeats writeLatestEdition after a conflict. The backoff is random, because all claims of an edition can fail.
func (w entryWriter) publishEntry(ctx context.Context, entry Entry, typedName string) (Entry, error) {
	for claimCount := 1; ; claimCount++ {
		published, err := w.writeLatestEdition(ctx, entry, typedName)
		if !errors.Is(err, errEditionConflict) || claimCount == maxClaimCount {
			return published, err
		}
		if !rpc.Sleep(ctx, rand.N(min(2*minRetryDelay<<claimCount, 2*maxRetryDelay))) {
			return Entry{}, context.Cause(ctx)
		}
	}
}

// writeLatestEdition gives entry an edition above every existing one, or the current one if that equals entry.
func (w entryWriter) writeLatestEdition(ctx context.Context, entry Entry, typedName string) (Entry, error) {
	numberings, err := mapConcurrently(ctx, listEncodings(entry.Publisher, typedName), w.findNumbering)
	if err != nil {
		return Entry{}, err
	}
	latest, lastUsed := numberings[0], uint64(0)
	for _, other := range numberings {
		lastUsed = max(lastUsed, other.lastUsed)
		if compareEditions(other.current, latest.current) > 0 {
			latest = other
		}
	}
	// The second release reads the first encoding with an edition. The certificate determines that of PUBLISHER.
	targetIndex := slices.IndexFunc(numberings, func(n numbering) bool {
		return foldCase(n.name.Publisher) == foldCase(entry.Publisher) && n.current.Edition > 0
	})
	entry.Edition = lastUsed + 1
	candidates := listCandidates(numberings, entry.Publisher)
	if targetIndex < 0 {
		selected, err := w.findSelection(ctx, entry, candidates)
		if err != nil {
			return Entry{}, err
		}
		targetIndex = slices.IndexFunc(numberings, func(n numbering) bool { return n.name.getAddress() == selected.getAddress() })
	}
	if targetIndex < 0 {
		return Entry{}, fmt.Errorf("%w: NAME %+q has no encoding that its other spellings lead to", ErrInvalidName, typedName)
	}
	target := numberings[targetIndex]
	if lastUsed > maxEdition-maxEditionGap {
		return Entry{}, fmt.Errorf("key %s has published edition %d, which leaves no further one: revoke that key", latest.current.PublicKey, lastUsed)
	}
	if target.name.getAddress() != entry.getAddress() {
		entry.Name = cmp.Or(target.current.Name, target.name.Name)
	}
	isCertain := lastUsed == latest.lastEdition && !slices.ContainsFunc(numberings, func(n numbering) bool { return len(n.undelivered) > 0 })
	if isCertain && latest.name == target.name && entry.CID == latest.current.CID && entry.PublicKey == latest.current.PublicKey && w.confirmLatestEntry(ctx, latest.current) {
		// Another Name or Size would encode a second entry of that edition.
		entry.Name, entry.Edition, entry.Size = latest.current.Name, latest.current.Edition, latest.current.Size
	}
	if err := w.writeEdition(ctx, entry, target, candidates); err != nil {
		return Entry{}, err
	}
	for _, other := range slices.Delete(numberings, targetIndex, targetIndex+1) {
		if err := w.writeMarks(ctx, splitMarks(other.listSupersessions(entry.Edition))); err != nil {
			return Entry{}, err
		}
	}
	return entry, nil
}

// confirmLatestEntry reports whether a confirmed page has no entry after current. The second release writes no
// claims, so the tables of a resolution can lack a greater entry of the same edition. In any doubt the result is
// false, which only costs an edition.
func (c Client) confirmLatestEntry(ctx context.Context, current Entry) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*queryTimeout)
	defer cancel()
	query := current.buildQuery(true)
	page, err := c.Backend.FetchCatalogPage(ctx, PageRequest{CatalogQuery: query})
	if err != nil || page.Last != query.Last || page.UnresponsiveVoterCount > 0 || page.OfflineTableCount > 0 || !slices.Equal(page.Entries, []Entry{current}) {
		return false
	}
	undelivered, err := c.removeSuperseded(ctx, current, page.Unavailable)
	return err == nil && len(undelivered) == 0
}

// listSupersessions returns the marks that put the chunks of n behind an entry with the given edition.
// It omits the editions below n.lastAccepted, as does a publication that reads only the highest entry.
func (n numbering) listSupersessions(edition uint64) (marks []chunk.Key) {
	for _, key := range n.undelivered {
		marks = n.name.getSupersessionMarks(key).appendTo(marks)
	}
	for _, stored := range n.chunks {
		if stored.Entry.Edition >= n.lastAccepted && (stored.Entry.Edition < edition || stored.Entry.IsRevoked) {
			marks = n.name.getSupersessionMarks(stored.Key).appendTo(marks)
		}
	}
	return marks
}

// findLastAcceptedEdition returns the last edition up to known.current with an accepted entry that is not void, or 0.
func (c Client) findLastAcceptedEdition(ctx context.Context, known head) (uint64, error) {
	if known.isAccepted {
		return known.current.Edition, nil
	}
	for _, entry := range known.listEntriesDescending() {
		if entry.Edition >= known.current.Edition || entry.IsVoid {
			continue
		}
		if isAccepted, err := c.findAcceptance(ctx, entry); isAccepted || err != nil {
			return entry.Edition, err
		}
	}
	return 0, nil
}

// listEntriesDescending returns the entries of h.chunks that have the encoding of h.name, from the highest to the lowest.
func (h head) listEntriesDescending() (entries []Entry) {
	for _, stored := range h.chunks {
		if stored.Entry.getAddress() == h.name.getAddress() {
			entries = append(entries, stored.Entry)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return compareEditions(b, a) })
	return entries
}

func (c Client) findAcceptance(ctx context.Context, entry Entry) (bool, error) {
	return retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (bool, error) { return c.findMarks(ctx, entry.getAcceptanceMarks()) })
}

// findNumbering reads the marks only once the content is saved, so that the upload that ends last is the latest.
func (w entryWriter) findNumbering(ctx context.Context, name Entry) (numbering, error) {
	known, err := retryUntilIdleTimeout(ctx, w.Timeout, func(ctx context.Context) (head, error) { return w.findHead(ctx, name, false) })
	var lastAccepted uint64
	if err == nil {
		lastAccepted, err = w.findLastAcceptedEdition(ctx, known)
	}
	if err == nil {
		err = w.waitUntilSaved()
	}
	if err != nil {
		return numbering{}, err
	}
	return retryUntilTimeout(ctx, w.Timeout, func(ctx context.Context) (numbering, error) {
		first := known.lastEdition
		if !known.isAccepted {
			first -= min(first, maxUnmarkedEditions)
		}
		lastMarked, err := w.findLastMarkedEdition(ctx, name.getEditionMarks, first)
		if err != nil {
			return numbering{}, err
		}
		lastReserved, err := w.findLastMarkedEdition(ctx, name.getReservationMarks, max(lastMarked, known.lastEdition))
		// The voters may have lost the marks of the undelivered entries.
		return numbering{head: known, lastAccepted: lastAccepted, lastMarked: lastMarked, lastUsed: max(lastReserved, known.lastEdition+uint64(len(known.undelivered)))}, err
	})
}

// listUnconfirmedEditionMarks returns the edition marks of n.lastMarked, and of the numbers between it and the last
// accepted entry, where an interrupted repair can leave a gap. More than maxUnmarkedEditions below n.lastMarked,
// it returns only those that a reader checks, which follow an entry.
func (c Client) listUnconfirmedEditionMarks(ctx context.Context, n numbering) (marks []chunk.Key, err error) {
	var editions []uint64
	var lastAccepted uint64
	if n.isAccepted {
		lastAccepted = n.lastEdition
	}
	for _, entry := range n.listEntriesDescending() {
		if entry.Edition <= lastAccepted || entry.Edition > n.lastMarked {
			continue
		}
		isAccepted, err := c.findAcceptance(ctx, entry)
		if err != nil {
			return nil, err
		}
		if isAccepted {
			lastAccepted = entry.Edition
		}
		editions = append(editions, entry.Edition+1)
	}
	editions = append(editions, lastAccepted+1, n.lastMarked)
	for edition := max(lastAccepted+1, n.lastMarked-min(n.lastMarked, maxUnmarkedEditions)); edition < n.lastMarked; edition++ {
		editions = append(editions, edition)
	}
	slices.Sort(editions)
	for _, edition := range slices.Compact(editions) {
		if edition > 0 && edition <= n.lastMarked {
			marks = n.name.getEditionMarks(edition).appendTo(marks)
		}
	}
	return marks, nil
}

// writeEdition reserves and claims the edition of entry, saves entry, and then marks each edition up to it.
func (w entryWriter) writeEdition(ctx context.Context, entry Entry, previous numbering, candidates []Entry) error {
	firstUnmarked := min(previous.lastMarked+1, entry.Edition)
	reservations, err := w.listUnconfirmedEditionMarks(ctx, previous)
	if err != nil {
		return err
	}
	if len(candidates) > 0 {
		reservations = entry.getProposalMarks().appendTo(reservations)
	}
	for edition := firstUnmarked; edition <= entry.Edition; edition++ {
		reservations = entry.getReservationMarks(edition).appendTo(reservations)
	}
	write := w.buildWrite(entry)
	key := chunk.Sum(write.Chunk)
	var ownClaims, otherClaims []chunk.Key
	if entry.Edition > previous.current.Edition {
		ownClaims, otherClaims = entry.listClaimMarks(key)
		reservations = entry.getAttemptMarks(key).appendTo(reservations)
		if isSameShard := (ownClaims[0][0]^reservations[0][0])>>(8-shardBits) == 0; isSameShard {
			reservations, ownClaims = append(reservations, ownClaims...), nil
		}
	}
	var batches [][]chunk.Key
	for edition := firstUnmarked; edition < entry.Edition; edition++ {
		batches = append(batches, entry.getSkipMarks(edition).appendTo(entry.getEditionMarks(edition).appendTo(nil)))
	}
	finalMarks := entry.getPublicationMarks(entry.Edition).appendTo(entry.getCompletionMarks(key).appendTo(entry.listMarks()))
	if entry.Edition == previous.current.Edition {
		finalMarks = entry.getRepublicationMarks(previous.lastEdition + 1).appendTo(finalMarks)
	}
	batches = append(batches, splitMarks(append(finalMarks, previous.listSupersessions(entry.Edition)...))...)

	write.WaitUntilReady = sync.OnceValue(func() error {
		if err := w.writeMarks(ctx, append(splitClaimMarks(ownClaims), splitClaimMarks(reservations)...)); err != nil {
			return err
		}
		if err := w.checkClaim(ctx, otherClaims); err != nil || len(candidates) == 0 {
			return err
		}
		return w.writeSelection(ctx, entry, candidates)
	})
	write.Marks = w.authorizeMarks(batches[0])
	if err := w.Backend.WriteCatalog(ctx, write); err != nil {
		return err
	}
	return w.writeMarks(ctx, batches[1:])
}

func splitMarks(keys []chunk.Key) [][]chunk.Key {
	return slices.Collect(slices.Chunk(keys, maxMarksPerWrite))
}

func splitClaimMarks(keys []chunk.Key) [][]chunk.Key {
	return slices.Collect(slices.Chunk(keys, maxMarksPerClaimWrite))
}

// writeMarks sends each batch once a quorum has the one before it.
func (w entryWriter) writeMarks(ctx context.Context, batches [][]chunk.Key) error {
	for _, batch := range batches {
		if err := w.Backend.WriteCatalog(ctx, Write{Marks: w.authorizeMarks(batch)}); err != nil {
			return err
		}
	}
	return nil
}

// findLastMarkedEdition passes over the editions after known that have the marks of getMarks, by an
// exponential search. Its steps are random, so that a few false marks cannot exhaust it.
func (c Client) findLastMarkedEdition(ctx context.Context, getMarks func(edition uint64) MarkPair, known uint64) (uint64, error) {
	marked, unmarked := known, known+maxEditionGap
	for step := uint64(1); marked+1 < unmarked; step = min(2*step+rand.Uint64N(step), maxEditionGap) {
		edition := min(marked+step, (marked+unmarked)/2)
		isMarked, err := c.findMarks(ctx, getMarks(edition))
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
