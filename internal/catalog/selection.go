package catalog

import (
	"context"
	"slices"
)

// The second release reads only one encoding of a name, so concurrent first publications have to agree on one.
// They do so as in Paxos, with the claimed edition for the ballot. A writer reserves its edition, adopts the
// encoding with the highest selection marks, writes its own, and sends its entry only if no other encoding has
// a later reservation. Every writer of a later edition then finds that selection.

// listCandidates returns the encodings among which publisher's first edition has to select, or nil if there is no choice.
func listCandidates(numberings []numbering, publisher string) (candidates []Entry) {
	for _, n := range numberings {
		if foldCase(n.name.Publisher) != foldCase(publisher) {
			continue
		}
		if n.current.Edition > 0 {
			return nil
		}
		candidates = append(candidates, n.name)
	}
	if len(candidates) < 2 {
		return nil
	}
	return candidates
}

// findMarkedEncoding returns the index of the first of encodings that has the marks of getMarks, or -1.
func (c Client) findMarkedEncoding(ctx context.Context, encodings []Entry, getMarks func(Entry, uint64) MarkPair, edition uint64) (int, error) {
	isMarked, err := mapConcurrently(ctx, encodings, func(ctx context.Context, name Entry) (bool, error) {
		return retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (bool, error) { return c.findMarks(ctx, getMarks(name, edition)) })
	})
	return slices.Index(isMarked, true), err
}

// findSelection returns the candidate that was selected last before entry's edition, or else entry.
func (c Client) findSelection(ctx context.Context, entry Entry, candidates []Entry) (Entry, error) {
	for edition := entry.Edition - 1; len(candidates) > 0 && edition > 0 && entry.Edition-edition <= maxUnmarkedEditions; edition-- {
		index, err := c.findMarkedEncoding(ctx, candidates, Entry.getSelectionMarks, edition)
		if err != nil {
			return Entry{}, err
		}
		if index >= 0 {
			return candidates[index], nil
		}
	}
	return entry, nil
}

// writeSelection returns errEditionConflict if another candidate may get an entry. entry's claim must have succeeded.
func (w entryWriter) writeSelection(ctx context.Context, entry Entry, candidates []Entry) error {
	selected, err := w.findSelection(ctx, entry, candidates)
	if err != nil {
		return err
	}
	if selected.getAddress() != entry.getAddress() {
		return errEditionConflict
	}
	if err := w.writeMarks(ctx, splitMarks(entry.getSelectionMarks(entry.Edition).appendTo(nil))); err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(candidates), func(name Entry) bool { return name.getAddress() == entry.getAddress() })
	index, err := w.findMarkedEncoding(ctx, others, Entry.getReservationMarks, entry.Edition+1)
	if err == nil && index >= 0 {
		return errEditionConflict
	}
	return err
}
