package voter

import (
	"errors"
	"testing"

	"github.com/lumen-archive/lumen/internal/keyspace"
)

func TestInventoryOfALargeNodeIsReadOnlyInTheRepairedShards(t *testing.T) {
	// The node has 16 million evenly spaced keys, and every third call fails.
	const keyCount, spacing = 1 << 24, 1 << 40
	var region keyspace.Set
	for _, index := range []uint64{0, 1, 2, 3, 4, 5, 8, 9, 15} {
		region = region.Append(keyspace.NewPrefix(index<<60, 4))
	}
	for _, ignoresLast := range []bool{false, true} {
		callCount, insideCount, outsideCount := 0, 0, 0
		page := make([]position, 0, inventoryPageLength)
		fetchPage := func(keys keyspace.Range) ([]position, error) {
			callCount++
			if callCount%3 == 0 {
				return nil, errors.New("timeout")
			}
			page = page[:0]
			for index := keys.First / spacing; index < keyCount && len(page) < inventoryPageLength; index++ {
				if next := index*spacing + 7; next >= keys.First && (ignoresLast || next <= keys.Last) {
					page = append(page, position(next))
				} else if next > keys.Last {
					break
				}
			}
			return page, nil
		}
		err := readInventory(region, fetchPage, func(positions []position) error {
			if len(positions) > 0 && region.Contains(uint64(positions[0])) {
				insideCount += len(positions)
			} else {
				outsideCount += len(positions)
			}
			return nil
		})
		if expected := keyCount / ShardCount * 9; err != nil || insideCount != expected || outsideCount > len(region)*inventoryPageLength {
			t.Errorf("%d keys of the shards and %d others were read, with error %v; expected %d and few", insideCount, outsideCount, err, expected)
		}
	}
}
