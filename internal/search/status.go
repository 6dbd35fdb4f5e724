package search

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/lumen-archive/lumen/internal/download"
)

// ErrIncomplete accompanies a Page whose Gaps are not zero.
var ErrIncomplete = fmt.Errorf("%w: results may be missing", download.ErrTimeout)

// Gaps has the reasons why results may be missing. The zero value means that none is.
type Gaps struct {
	// IsCatalogBehind means that the last read of the catalog failed, or is more than a minute old.
	IsCatalogBehind bool `json:"catalog_behind,omitempty"`
	// These count the works whose files are not all indexed: not yet, for lack of a manifest, or because of the publisher's limit.
	PendingCount     int `json:"pending_count,omitempty"`
	UnavailableCount int `json:"unavailable_count,omitempty"`
	OverLimitCount   int `json:"over_limit_count,omitempty"`
	// IsTruncated means that a gateway without an index has more results than it lists.
	IsTruncated bool `json:"truncated,omitempty"`
	// UncheckedCount matches are omitted, because it is unknown whether they have been taken down.
	UncheckedCount int `json:"unchecked_count,omitempty"`
}

func (g Gaps) String() string {
	var reasons []string
	if g.IsCatalogBehind {
		reasons = append(reasons, "not all of the catalog has been read")
	}
	if g.IsTruncated {
		reasons = append(reasons, "more entries match than this gateway lists")
	}
	addReason := func(count int, singular, plural, predicate string) {
		if count > 0 {
			reasons = append(reasons, english.Plural(count, singular, plural)+" "+predicate)
		}
	}
	addReason(g.PendingCount, "work is", "works are", "still being indexed")
	addReason(g.UnavailableCount, "work is", "works are", "unavailable")
	addReason(g.OverLimitCount, "work is", "works are", "beyond a publisher's share of the index")
	addReason(g.UncheckedCount, "match", "matches", "could not be checked for takedowns")
	return english.OxfordWordSeries(reasons, "and")
}

func (x *Index) findGaps(ctx context.Context, s session) (gaps Gaps, _ error) {
	last := x.lastPoll.Load()
	// An update can take longer than maxCatalogAge, but it is a part of the search.
	isOld := x.isFollowing.Load() && time.Since(last.startTime) > maxCatalogAge
	gaps.IsCatalogBehind = last.err != nil || last.generation != s.generation || isOld
	err := s.read(ctx, func(tx transaction) error {
		return tx.scanRow("SELECT count(*) FILTER (WHERE state <= ?1), count(*) FILTER (WHERE state = ?2), count(*) FILTER (WHERE state = ?3) FROM works WHERE state <= ?3",
			[]any{stateStalled, stateUnavailable, stateOverLimit}, &gaps.PendingCount, &gaps.UnavailableCount, &gaps.OverLimitCount)
	})
	return gaps, err
}
