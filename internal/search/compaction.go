package search

import (
	"context"
	"strconv"
)

const (
	// mergeStepSize is the number of leaves that one transaction merges, in about 0.1 s.
	mergeStepSize = 4000
	// mergeGrowthDivisor starts a merge when the index has grown by a quarter, so all merges together cost at most five of the last.
	mergeGrowthDivisor = 4
)

// compactor merges the segments of file_terms into one. A query of several words seeks in each of them.
type compactor struct {
	// isFinished is false at first, since another process may have left a merge unfinished.
	isFinished bool
}

// runStep reports whether another step is due.
func (c *compactor) runStep(ctx context.Context, s session) (hasMore bool, _ error) {
	var size, mergedSize int64
	err := s.read(ctx, func(tx transaction) error {
		return tx.scanRow("SELECT coalesce(sum(size), 0), coalesce((SELECT CAST(value AS INTEGER) FROM settings WHERE key = 'merged_size'), 0) FROM publishers", nil, &size, &mergedSize)
	})
	startsMerge := size > mergedSize+mergedSize/mergeGrowthDivisor
	if err != nil || c.isFinished && !startsMerge {
		return false, err
	}
	err = s.write(ctx, func(tx transaction) error {
		leafCount := mergeStepSize
		if startsMerge {
			leafCount = -mergeStepSize // FTS5 then takes the segments of all levels.
			if err := tx.setSetting("merged_size", strconv.FormatInt(size, 10)); err != nil {
				return err
			}
		}
		var changeCount int64
		if err := tx.scanRow("SELECT total_changes()", nil, &changeCount); err != nil {
			return err
		}
		if err := tx.execute("INSERT INTO file_terms (file_terms, rank) VALUES ('merge', ?)", leafCount); err != nil {
			return err
		}
		return tx.scanRow("SELECT total_changes() - ? < 2", []any{changeCount}, &c.isFinished)
	})
	return !c.isFinished, err
}
