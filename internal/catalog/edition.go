package catalog

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/wire"
)

// SplitEdition divides text of the form NAME@EDITION. For other text it returns that text and edition 0. A name can
// have that form too, and then takes precedence: only [Client.Resolve] can tell.
func SplitEdition(text string) (name string, edition uint64) {
	index := strings.LastIndexByte(text, '@')
	edition, err := strconv.ParseUint(strings.TrimSpace(text[index+1:]), 10, 64)
	if index < 0 || err != nil || edition == 0 || checkSegment("NAME", text[:index], MaxNameSize) != nil {
		return text, 0
	}
	return text[:index], edition
}

// FormatEditionName returns NAME@EDITION.
func (e Entry) FormatEditionName() string { return fmt.Sprintf("%s@%d", e.Name, e.Edition) }

// ListEditions returns one entry for each edition of exactly this name, the oldest first. It leaves out those that
// NAME@EDITION does not resolve to, such as void ones.
func (c Client) ListEditions(ctx context.Context, publisher, name string) ([]Entry, error) {
	if err := CheckName(publisher, name); err != nil {
		return nil, err
	}
	editions, _, err := c.listEditions(ctx, Query{CatalogFilter: wire.CatalogFilter{Publisher: publisher, Name: name}})
	return editions, err
}

// listEditions takes a query for one name. hasDoubt means that an edition can be missing, because its entry is lost
// or because an import found several CIDs with its number.
func (c Client) listEditions(ctx context.Context, query Query) (editions []Entry, hasDoubt bool, _ error) {
	found, hasDoubt, err := c.readHistory(ctx, query)
	if err != nil {
		return nil, false, err
	}
	for _, siblings := range groupBy(found.listCandidates(), func(e *foundEntry) uint64 { return e.Edition }) {
		best := slices.MaxFunc(siblings, func(a, b *foundEntry) int { return int(a.standing) - int(b.standing) })
		if slices.ContainsFunc(siblings, func(e *foundEntry) bool { return e.standing == best.standing && e.CID != best.CID }) {
			hasDoubt = true
		} else {
			editions = append(editions, best.Entry)
		}
	}
	return editions, hasDoubt, nil
}

// readHistory takes a query for one name.
func (c Client) readHistory(ctx context.Context, query Query) (found history, hasLostChunks bool, _ error) {
	err := c.visitPages(ctx, query, new(Progress), func(page Page) error {
		hasLostChunks = hasLostChunks || len(page.LostChunks) > 0
		for index, entry := range page.Entries {
			parsed, err := parseStatement(page.Statements[index])
			if err != nil {
				return err
			}
			parsed.Entry = entry // It has the effect of revocations.
			found = append(found, &foundEntry{statement: parsed})
		}
		return nil
	})
	found.sort()
	return found, hasLostChunks, err
}

func (c Client) resolveEdition(ctx context.Context, publisher, name string, edition uint64) (Entry, error) {
	editions, hasDoubt, err := c.listEditions(ctx, Query{CatalogFilter: wire.CatalogFilter{Publisher: publisher, Name: name}, Edition: edition})
	switch {
	case err != nil:
		return Entry{}, err
	case len(editions) > 0:
		return editions[0], nil
	case hasDoubt:
		return Entry{}, fmt.Errorf("%w: an import or a rebuild of the catalog could not tell the CID of edition %d", download.ErrTimeout, edition)
	}
	return Entry{}, fmt.Errorf("%w: the catalog has no such name, and no valid edition %d of %s (`lumen catalog --from PUBLISHER/NAME` lists the editions)",
		download.ErrNotFound, edition, name)
}

// selectEdition turns a query whose name stands for NAME@EDITION into one for that edition.
func (c Client) selectEdition(ctx context.Context, query Query) (Query, error) {
	name, edition := SplitEdition(query.Name)
	if edition == 0 || query.Publisher == "" {
		return query, nil
	}
	literal, err := c.readLiteralHead(ctx, query.Publisher, query.Name)
	if err != nil || literal.hasName() {
		return query, err
	}
	if literal.LastEdition > 0 { // Its void entries stay listed, unless they would hide an edition.
		if head, err := c.readHead(ctx, HeadRequest{Publisher: query.Publisher, Name: name}); err != nil || head.LastEdition < edition {
			return query, err
		}
	}
	query.Name = name
	query.Edition = edition
	return query, nil
}

// readLiteralHead takes text as a name, although with a suffix @EDITION it can be too long for one.
func (c Client) readLiteralHead(ctx context.Context, publisher, text string) (Head, error) {
	if len(text) > MaxNameSize {
		return Head{}, nil
	}
	_, edition := SplitEdition(text)
	return c.readHead(ctx, HeadRequest{Publisher: publisher, Name: text, MayBeNew: edition > 0})
}

// hasName reports whether the name has, or may have, a valid edition.
func (h Head) hasName() bool { return h.Current.Edition > 0 || h.Doubt != "" }
