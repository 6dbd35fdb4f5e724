package manifest

import (
	"encoding/binary"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// MaxPackedSize is the largest file that shares a chunk with others. A larger file has the same
// chunks and CID as it has outside a directory.
const MaxPackedSize = 1 << 20

const (
	// Upper bounds of encoded sizes, without names, paths and targets.
	entryOverhead, directoryOverhead, linkOverhead, pageOverhead = 25, 8, 47, 72
	// packedEntryWeight is what each entry adds to a pack's weight. It bounds the entries that
	// wait in memory for their pack's key.
	packedEntryWeight = 128
)

// splitter picks chunk boundaries from the hash of entry paths, not from running offsets, so that
// publishing a changed tree again reuses the chunks away from the change.
type splitter struct {
	// A boundary falls on average meanExcess bytes after minWeight, and never after maxWeight.
	minWeight, meanExcess, maxWeight int
	weight                           int
}

var (
	packSplitter = splitter{minWeight: 3 << 19, meanExcess: 3 << 19, maxWeight: chunk.MaxSize}
	pageSplitter = splitter{minWeight: 48 << 10, meanExcess: 48 << 10, maxWeight: MaxSize - 16<<10}
)

// startsChunk reports whether the item at position begins a new chunk, and counts its weight.
func (s *splitter) startsChunk(position Position, weight int) bool {
	isBoundary := s.weight+weight > s.maxWeight
	if !isBoundary && s.weight >= s.minWeight {
		hash := chunk.Sum([]byte(position.Path()))
		isBoundary = binary.BigEndian.Uint64(hash[:])%uint64(s.meanExcess) < uint64(weight)
	}
	if isBoundary {
		s.weight = 0
	}
	s.weight += weight
	return isBoundary
}

type indexLevel struct {
	pages    []Page
	splitter splitter
}

// DirectoryBuilder builds the packs and manifests of a directory tree in bounded memory. Entries
// are added in the order of Position.Compare.
type DirectoryBuilder struct {
	save SaveFunc

	packSplitter splitter
	pack         []byte
	pending      []Entry // Entries that wait for the key of pack.

	pageSplitter splitter
	entries      []Entry
	lastLink     Link // The chunk of the latest file in a directory manifest.
	levels       []*indexLevel
	omitsPages   bool
}

// NewDirectoryBuilder returns a builder that passes packs and manifests to save.
func NewDirectoryBuilder(save SaveFunc) *DirectoryBuilder {
	return &DirectoryBuilder{save: save, packSplitter: packSplitter, pageSplitter: pageSplitter}
}

// NewPackBuilder returns a builder that saves only packs, and keeps its entries for [DirectoryBuilder.FinishPacks].
func NewPackBuilder(save SaveFunc) *DirectoryBuilder {
	return &DirectoryBuilder{save: save, packSplitter: packSplitter, omitsPages: true}
}

// FinishPacks saves the last pack of a result of NewPackBuilder, and returns all entries.
func (b *DirectoryBuilder) FinishPacks() ([]Entry, error) {
	err := b.flushPack()
	return b.entries, err
}

// Add appends an entry. packedData, which is copied, is the content of a file of at most
// MaxPackedSize bytes. A larger file comes with entry.Content set instead.
func (b *DirectoryBuilder) Add(entry Entry, packedData []byte) error {
	if err := entry.Validate(); err != nil {
		return err
	}
	if len(packedData) > MaxPackedSize {
		return fmt.Errorf("packed file %q has %d bytes, limit is %d", entry.Path(), len(packedData), MaxPackedSize)
	}
	if b.packSplitter.startsChunk(entry.Position, len(packedData)+len(entry.Name)+len(entry.Target)+packedEntryWeight) {
		if err := b.flushPack(); err != nil {
			return err
		}
	}
	if len(packedData) > 0 {
		entry.Content = Content{Offset: len(b.pack), Size: int64(len(packedData))}
		b.pack = append(b.pack, packedData...)
	}
	b.pending = append(b.pending, entry)
	return nil
}

func (b *DirectoryBuilder) flushPack() error {
	link := Link{CID: CID{Key: chunk.Sum(b.pack)}, Size: len(b.pack)}
	if link.Size > 0 {
		// The buffer is reused, and the copy has no spare capacity to hold while it is uploaded.
		if err := b.save(link.CID, append([]byte(nil), b.pack...), nil); err != nil {
			return err
		}
	}
	for _, entry := range b.pending {
		if entry.Content.Size > 0 && entry.Content.Link.Size == 0 {
			entry.Content.Link = link
		}
		if err := b.addEntry(entry); err != nil {
			return err
		}
	}
	b.pack, b.pending = b.pack[:0], b.pending[:0]
	return nil
}

// weighEntry bounds the encoded size of entry after preceding, and updates lastLink. The first entry of a manifest
// can repeat a directory and a link; maxWeight allows for that.
func weighEntry(entry Entry, preceding []Entry, lastLink *Link) int {
	weight := entryOverhead + len(entry.Name) + len(entry.Target)
	if count := len(preceding); count > 0 && preceding[count-1].Directory != entry.Directory {
		weight += directoryOverhead + len(entry.Directory)
	}
	if entry.Content.Size > 0 && entry.Content.Link != *lastLink {
		weight += linkOverhead
		*lastLink = entry.Content.Link
	}
	return weight
}

func weighPage(first Position) int { return pageOverhead + len(first.Directory) + len(first.Name) }

func (b *DirectoryBuilder) addEntry(entry Entry) error {
	if !b.omitsPages && b.pageSplitter.startsChunk(entry.Position, weighEntry(entry, b.entries, &b.lastLink)) {
		if err := b.addPage(0, &Manifest{Type: TypeDirectory, Entries: b.entries}); err != nil {
			return err
		}
		b.entries = nil
	}
	b.entries = append(b.entries, entry)
	return nil
}

// addPage saves m and lists it in the index at the given level.
func (b *DirectoryBuilder) addPage(levelIndex int, m *Manifest) error {
	link, err := b.save.saveManifest(m)
	if err != nil {
		return err
	}
	if levelIndex == len(b.levels) {
		level := &indexLevel{splitter: b.pageSplitter}
		level.splitter.weight = 0
		b.levels = append(b.levels, level)
	}
	level := b.levels[levelIndex]
	first, _ := m.GetPositionRange()
	if level.splitter.startsChunk(first, weighPage(first)) {
		if err := b.addPage(levelIndex+1, &Manifest{Type: TypeIndex, Pages: level.pages}); err != nil {
			return err
		}
		level.pages = nil
	}
	level.pages = append(level.pages, Page{First: first, Link: link, Totals: m.Totals})
	return nil
}

// Finish saves the remaining chunks and returns the root.
func (b *DirectoryBuilder) Finish() (Page, error) {
	if err := b.flushPack(); err != nil {
		return Page{}, err
	}
	m := &Manifest{Type: TypeDirectory, Entries: b.entries}
	for levelIndex := 0; ; levelIndex++ {
		if err := b.addPage(levelIndex, m); err != nil {
			return Page{}, err
		}
		pages := b.levels[levelIndex].pages
		if levelIndex == len(b.levels)-1 && len(pages) == 1 {
			return pages[0], nil
		}
		m = &Manifest{Type: TypeIndex, Pages: pages}
	}
}
