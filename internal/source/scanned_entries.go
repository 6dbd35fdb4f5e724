package source

import (
	"context"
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

// entryFingerprint distinguishes an entry from another one that is renamed or copied to its position.
type entryFingerprint struct {
	position  manifest.Position
	entryType manifest.EntryType
	target    string
	size      int64
	headHash  uint64
	identity  fileIdentity
}

// fileIdentity stands for the bytes that the scan does not read. It is zero for a file that the scan reads whole.
type fileIdentity struct {
	version     fileVersion
	inode       uint64
	contentHash uint64
}

// computeIdentity hashes the whole file unless its inode number is stable. Other file systems can alter the
// number and change time of an unchanged file, or report equal ones for two files.
func (f *File) computeIdentity(ctx context.Context) (fileIdentity, error) {
	if inode := f.getStableInode(); inode != 0 {
		return fileIdentity{version: f.version, inode: inode}, nil
	}
	contentHash, err := f.hashRange(ctx, positionSeed, 0, f.Info.Size())
	return fileIdentity{contentHash: contentHash}, err
}

func hashEntry(source *Entry) uint64 {
	return maphash.Comparable(positionSeed, entryFingerprint{
		position: source.Position, entryType: source.Type, target: source.Target, size: source.Size,
		headHash: maphash.Bytes(positionSeed, source.Head[:min(len(source.Head), secretScanSize)]), identity: source.identity,
	})
}

func (s *scannedEntries) add(source *Entry) {
	s.unreadHashes = append(s.unreadHashes, hashEntry(source))
}

// markRead fails unless source is the next entry of the scan. It must precede sending the entry's bytes.
func (s *scannedEntries) markRead(treePrefix string, source *Entry) error {
	switch slices.Index(s.unreadHashes, hashEntry(source)) {
	case 0:
		s.unreadHashes, s.lastRead = s.unreadHashes[1:], source.Position
		return nil
	case -1:
		return fmt.Errorf("the tree %w: %s was absent or excluded during the scan, has been modified or replaced, or has a new change time (as after chmod or a new hard link)", errChanged, manifest.QuoteName(treePrefix+source.Path()))
	}
	return s.checkAllRead(treePrefix)
}

func (s *scannedEntries) checkAllRead(treePrefix string) error {
	if len(s.unreadHashes) == 0 {
		return nil
	}
	return fmt.Errorf("the tree %w: the entry after %s was moved or removed", errChanged, manifest.QuoteName(treePrefix+s.lastRead.Path()))
}
