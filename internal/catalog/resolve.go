package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxEditionGap is how far a revoked key's edition may exceed the one before it. A thief therefore
// cannot use up the editions of a name.
const maxEditionGap = 1 << 20

// Resolve returns the latest edition of a name that was acknowledged before the call, or a later one.
// Its error wraps download.ErrNotFound if there is none, and download.ErrTimeout in any doubt.
func (c Client) Resolve(ctx context.Context, publisher, name string) (Entry, error) {
	if err := CheckName(publisher, name); err != nil {
		return Entry{}, err
	}
	isExhaustive := false
	entry, err := retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (Entry, error) {
		current, err := c.findCurrent(ctx, Entry{Publisher: publisher, Name: name}, isExhaustive)
		if err != nil {
			return Entry{}, err
		}
		hasLaterEdition, err := c.findEdition(ctx, current, current.Edition+1)
		switch {
		case err != nil:
			return Entry{}, err
		case hasLaterEdition:
			isExhaustive = true
			return Entry{}, fmt.Errorf("%w: edition %d exists, but no node delivered it; publishing the name again replaces it", download.ErrTimeout, current.Edition+1)
		case current.Edition == 0:
			return Entry{}, fmt.Errorf("%w: the catalog has no such name", download.ErrNotFound)
		}
		return current, nil
	})
	if err != nil {
		return Entry{}, fmt.Errorf("resolve %s/%s: %w", publisher, name, err)
	}
	return entry, nil
}

func (c Client) findEdition(ctx context.Context, name Entry, edition uint64) (isMarked bool, err error) {
	isMarked, err = c.Backend.FindCatalogMarks(ctx, name.getEditionMarks(edition))
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: too few voters answered to rule out an edition %d; if the others are permanently gone, "+
			"a publisher has to run `lumen network repair`", download.ErrTimeout, edition)
	}
	return isMarked, err
}

// listEditions returns entries of a name in ascending order.
func (c Client) listEditions(ctx context.Context, name Entry, request PageRequest) (entries []Entry, err error) {
	keys := name.getKeyRange()
	request.First = keys.First
	request.Last = keys.Last
	request.CatalogFilter = wire.CatalogFilter{Publisher: name.Publisher, Name: name.Name}
	err = c.VisitPages(ctx, request, func(page Page) error {
		entries = append(entries, page.Entries...)
		return nil
	})
	slices.SortFunc(entries, Compare)
	return entries, err
}

// findCurrent returns the last valid entry of a name that the tables know, or one of edition 0. It reads
// the whole history only if a revoked key has signed the highest edition.
func (c Client) findCurrent(ctx context.Context, name Entry, isExhaustive bool) (Entry, error) {
	entries, err := c.listEditions(ctx, name, PageRequest{CatalogQuery: wire.CatalogQuery{IsLatestOnly: true}, IsExhaustive: isExhaustive})
	if err == nil && len(entries) > 0 && entries[len(entries)-1].IsRevoked {
		entries, err = c.listEditions(ctx, name, PageRequest{IsExhaustive: isExhaustive})
		entries = removeEditionJumps(entries)
	}
	if err != nil {
		return Entry{}, err
	}
	for _, entry := range slices.Backward(entries) {
		if isValid, err := c.isValid(ctx, entry); isValid || err != nil {
			return entry, err
		}
	}
	return Entry{Publisher: name.Publisher, Name: name.Name}, nil
}

// isValid reports whether the key of entry is not revoked, or signed it before its revocation.
func (c Client) isValid(ctx context.Context, entry Entry) (bool, error) {
	if !entry.IsRevoked {
		return true, nil
	}
	return c.Backend.FindCatalogMarks(ctx, entry.getAcceptanceMarks())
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
