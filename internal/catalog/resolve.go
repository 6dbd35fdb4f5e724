package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxEditionGap is how far a revoked key's edition may exceed the one before it. A stolen key therefore
// cannot use up the editions of a name.
const maxEditionGap = 1 << 20

// head is the end of a name's history, as the tables know it.
type head struct {
	// current is the last valid entry, or has edition 0.
	current Entry
	// lastEdition is that of current, or of the last of the void entries that follow it without a gap.
	lastEdition uint64
}

// Resolve returns the latest edition of a name that was acknowledged before the call, or a later one.
// Its error wraps download.ErrNotFound if there is none, and download.ErrTimeout in any doubt.
func (c Client) Resolve(ctx context.Context, publisher, name string) (entry Entry, err error) {
	if err := CheckName(publisher, name); err != nil {
		return Entry{}, err
	}
	for _, encoding := range listEncodings(publisher, name) {
		entry, err = c.resolveEncoding(ctx, encoding)
		if !errors.Is(err, download.ErrNotFound) {
			break
		}
	}
	if err != nil {
		return Entry{}, fmt.Errorf("resolve %s/%s: %w", publisher, name, err)
	}
	return entry, nil
}

func (c Client) resolveEncoding(ctx context.Context, name Entry) (Entry, error) {
	isExhaustive := false
	return retryUntilTimeout(ctx, c.Timeout, func(ctx context.Context) (Entry, error) {
		known, err := c.findHead(ctx, name, isExhaustive)
		if err != nil {
			return Entry{}, err
		}
		hasLaterEdition, err := c.findEdition(ctx, name, known.lastEdition+1)
		switch {
		case err != nil:
			return Entry{}, err
		case hasLaterEdition:
			isExhaustive = true
			return Entry{}, fmt.Errorf("%w: edition %d exists, but no node delivered it; `lumen catalog` lists the earlier ones, "+
				"and publishing the name again replaces it", download.ErrTimeout, known.lastEdition+1)
		case known.current.Edition == 0:
			return Entry{}, fmt.Errorf("%w: the catalog has no such name", download.ErrNotFound)
		}
		return known.current, nil
	})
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
		// The filter also matches other encodings, which have marks of their own.
		entries = append(entries, slices.DeleteFunc(page.Entries, func(entry Entry) bool { return entry.getAddress() != name.getAddress() })...)
		return nil
	})
	slices.SortFunc(entries, Compare)
	return entries, err
}

// findHead reads the whole history only if a revoked key has signed the highest edition.
func (c Client) findHead(ctx context.Context, name Entry, isExhaustive bool) (known head, err error) {
	entries, err := c.listEditions(ctx, name, PageRequest{CatalogQuery: wire.CatalogQuery{IsLatestOnly: true}, IsExhaustive: isExhaustive})
	if err == nil && len(entries) > 0 && entries[len(entries)-1].IsRevoked {
		entries, err = c.listEditions(ctx, name, PageRequest{IsExhaustive: isExhaustive})
		entries = removeEditionJumps(entries)
	}
	if err != nil {
		return head{}, err
	}
	known.current, err = c.findLastAccepted(ctx, slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.IsVoid }))
	if err != nil {
		return head{}, err
	}
	var voidEntries []Entry
	lastEdition := known.current.Edition
	for _, entry := range entries {
		if entry.IsVoid && entry.Edition > known.current.Edition && entry.Edition <= lastEdition+1 {
			voidEntries = append(voidEntries, entry)
			lastEdition = entry.Edition
		}
	}
	lastVoid, err := c.findLastAccepted(ctx, voidEntries)
	known.lastEdition = max(known.current.Edition, lastVoid.Edition)
	return known, err
}

// findLastAccepted returns the last of entries whose key is not revoked, or wrote it before its
// revocation. Without one it returns the zero Entry.
func (c Client) findLastAccepted(ctx context.Context, entries []Entry) (Entry, error) {
	for _, entry := range slices.Backward(entries) {
		if !entry.IsRevoked {
			return entry, nil
		}
		if isAccepted, err := c.Backend.FindCatalogMarks(ctx, entry.getAcceptanceMarks()); isAccepted || err != nil {
			return entry, err
		}
	}
	return Entry{}, nil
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
