package files

import (
	"fmt"
	"hash/maphash"

	"github.com/lumen-archive/lumen/internal/manifest"
)

var positionSeed = maphash.MakeSeed()

// scannedEntries checks that an upload reads every entry that its scan found. One that moves to a
// directory that has been read would otherwise be left out silently. Both walks have the same order.
type scannedEntries struct {
	unreadHashes []uint64
	lastRead     manifest.Position
}

func (s *scannedEntries) add(position manifest.Position) {
	s.unreadHashes = append(s.unreadHashes, maphash.Comparable(positionSeed, position))
}

func (s *scannedEntries) markRead(position manifest.Position) {
	if len(s.unreadHashes) > 0 && s.unreadHashes[0] == maphash.Comparable(positionSeed, position) {
		s.unreadHashes, s.lastRead = s.unreadHashes[1:], position
	}
}

func (s *scannedEntries) checkAllRead(treePrefix string) error {
	if len(s.unreadHashes) == 0 {
		return nil
	}
	return fmt.Errorf("the tree %w: the entry after %s was moved or removed", errChanged, QuoteName(treePrefix+s.lastRead.Path()))
}
