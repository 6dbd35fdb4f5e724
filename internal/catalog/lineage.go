package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/wire"
)

// lineage tells whether an operation has taken effect. The content of an edition cannot show that, since a later
// update may have replaced the same paths.
type lineage struct {
	// ownEditions has the editions to which the operation has applied its changes, in ascending order.
	ownEditions []uint64
	// baseEditions caches the base of each listed edition.
	baseEditions map[uint64]uint64
}

// isAppliedIn reports whether head.Current is one of l.ownEditions, or derives from one of them or from a plain
// publication that has replaced one.
func (l *lineage) isAppliedIn(ctx context.Context, c Client, head Head) (bool, error) {
	if len(l.ownEditions) == 0 || head.Current.Edition == 0 {
		return false, nil
	}
	current, err := parseStatement(head.Statement)
	if err != nil {
		return false, err
	}
	for edition, base := current.Edition, current.baseEdition; edition >= l.ownEditions[0]; edition = base {
		if slices.Contains(l.ownEditions, edition) {
			return true, nil
		}
		if edition != current.Edition {
			if base, err = l.findBase(ctx, c, head.Current, edition); err != nil {
				return false, err
			}
		}
		if base == 0 {
			return true, nil
		}
	}
	return false, nil
}

// findBase takes an edition of name that an update has read, so a quorum has it.
func (l *lineage) findBase(ctx context.Context, c Client, name Entry, edition uint64) (uint64, error) {
	if base, isListed := l.baseEditions[edition]; isListed {
		return base, nil
	}
	found, _, err := c.readHistory(ctx, Query{CatalogFilter: wire.CatalogFilter{Publisher: name.Publisher, Name: name.Name}})
	if err != nil {
		return 0, err
	}
	l.baseEditions = make(map[uint64]uint64)
	for _, entry := range found {
		l.baseEditions[entry.Edition] = entry.baseEdition
	}
	base, isListed := l.baseEditions[edition]
	if !isListed {
		return 0, fmt.Errorf("%w: edition %d derives from edition %d, whose entry is not listed", download.ErrTimeout, name.Edition, edition)
	}
	return base, nil
}
