package files

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/lumen-archive/lumen/internal/manifest"
)

var positionSeed = maphash.MakeSeed()

// scannedEntries checks that an upload reads exactly the entries that its scan selected. One that moves to a
// directory that has been read would otherwise be left out silently, and an excluded one would be published
// after a rename or a change to its ignore file. Both walks have the same order.
type scannedEntries struct {
	unreadHashes []uint64
	lastRead     manifest.Position
}

func (s *scannedEntries) add(position manifest.Position) {
	s.unreadHashes = append(s.unreadHashes, maphash.Comparable(positionSeed, position))
}

// markRead fails unless position is the next entry of the scan. It must precede sending the entry's bytes.
func (s *scannedEntries) markRead(treePrefix string, position manifest.Position) error {
	switch slices.Index(s.unreadHashes, maphash.Comparable(positionSeed, position)) {
	case 0:
		s.unreadHashes, s.lastRead = s.unreadHashes[1:], position
		return nil
	case -1:
		return fmt.Errorf("the tree %w: %s was absent or excluded during the scan", errChanged, QuoteName(treePrefix+position.Path()))
	}
	return s.checkAllRead(treePrefix)
}

func (s *scannedEntries) checkAllRead(treePrefix string) error {
	if len(s.unreadHashes) == 0 {
		return nil
	}
	return fmt.Errorf("the tree %w: the entry after %s was moved or removed", errChanged, QuoteName(treePrefix+s.lastRead.Path()))
}
