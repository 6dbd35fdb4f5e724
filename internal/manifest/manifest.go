// Package manifest defines how files and directory trees map to chunks. It does no I/O.
// docs/formats.md specifies the encoding.
//
// A file of several chunks is a tree of file manifests. A directory tree is one B-tree of all its
// entries, ordered by directory and then by name, so a small subdirectory needs no chunk of its own.
package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// Limits of the format. Readers enforce them, so they can never be lowered.
const (
	// MaxSize is the largest encoded manifest, in bytes. It bounds the memory that decoding takes.
	MaxSize = 256 << 10
	// MaxDepth is the largest number of manifests on a path from a root to a chunk or an entry.
	MaxDepth = 16
	// MaxNameSize is the longest entry name, in bytes.
	MaxNameSize = 1024
	// MaxPathSize is the longest entry path or symbolic link target, in bytes.
	MaxPathSize = 4096

	// minPartSize applies to every part of a file manifest but the last. It keeps the number of
	// fetches proportional to the file's declared size.
	minPartSize = 64 << 10
	// maxTotal bounds content sizes and entry counts, so that a sum of two cannot overflow.
	maxTotal = 1 << 60
)

// ErrInvalid reports a manifest that is malformed or contradicts its parent.
var ErrInvalid = errors.New("invalid manifest")

// Link refers to a chunk of Size bytes.
type Link struct {
	CID  CID
	Size int
}

// Content locates a file's Size bytes: at Offset in a raw chunk, or all that a file manifest
// describes. The Content of an empty file in a directory is the zero value.
type Content struct {
	Link   Link
	Offset int
	Size   int64
}

// IsWhole reports whether the link's CID names exactly this content. It is false for a file that
// shares a chunk with others.
func (c Content) IsWhole() bool {
	return c.Size > 0 && (c.Link.CID.IsManifest || c.Size == int64(c.Link.Size))
}

// EntryType is the type of a directory entry.
type EntryType uint8

// The values are part of the format.
const (
	EntryFile EntryType = iota
	EntryExecutable
	EntryDirectory
	EntrySymlink
)

// IsFile reports whether an entry of this type has content.
func (t EntryType) IsFile() bool { return t == EntryFile || t == EntryExecutable }

// Position is an entry's key in the B-tree. Both fields are arbitrary bytes, not always UTF-8.
type Position struct {
	// Directory is the slash-separated path of the parent, empty for the root.
	Directory string
	Name      string
}

// Path returns the slash-separated path from the root.
func (p Position) Path() string {
	if p.Directory == "" {
		return p.Name
	}
	return p.Directory + "/" + p.Name
}

// Compare orders positions by directory, component by component, and then by name. A directory's
// entries are therefore contiguous, and so are those of a whole subtree.
func (p Position) Compare(other Position) int {
	a, b := p.Directory, other.Directory
	if a == b {
		return strings.Compare(p.Name, other.Name)
	}
	for index := range min(len(a), len(b)) {
		switch {
		case a[index] == b[index]:
		case a[index] == '/':
			return -1
		case b[index] == '/':
			return 1
		default:
			return cmp.Compare(a[index], b[index])
		}
	}
	return cmp.Compare(len(a), len(b))
}

// Validate checks that the position is a relative path that stays below the root.
func (p Position) Validate() error {
	path := p.Path()
	if len(path) > MaxPathSize {
		return fmt.Errorf("path %.60q... has %d bytes, limit is %d", path, len(path), MaxPathSize)
	}
	if strings.Contains(p.Name, "/") {
		return fmt.Errorf("name %q contains a slash", p.Name)
	}
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." || len(name) > MaxNameSize || strings.Contains(name, "\x00") {
			return fmt.Errorf("path %q has the invalid component %q", path, name)
		}
	}
	return nil
}

// Entry is a file, directory or symbolic link in a directory tree.
type Entry struct {
	Position
	Type    EntryType
	Content Content
	// Target is a symbolic link's target, verbatim.
	Target string
}

// Totals summarizes everything below a manifest.
type Totals struct {
	// Size is the number of content bytes.
	Size int64
	// EntryCount is the number of directory entries.
	EntryCount int64
}

// Page refers to a directory manifest or an index manifest from its parent.
type Page struct {
	// First is the position of the first entry below the page.
	First  Position
	Link   Link
	Totals Totals
}

// Type is the type of a manifest.
type Type string

// The values are part of the format.
const (
	// TypeFile lists Parts.
	TypeFile Type = "file"
	// TypeDirectory is a leaf of a directory's B-tree, and lists Entries.
	TypeDirectory Type = "directory"
	// TypeIndex is an inner node of a directory's B-tree, and lists Pages.
	TypeIndex Type = "index"
)

// Manifest is a decoded manifest chunk. Only the list that belongs to Type is set.
type Manifest struct {
	Type    Type
	Parts   []Content
	Entries []Entry
	Pages   []Page
	// Totals is derived by Encode and Decode, and so is Offsets: for each element of the list, the
	// content bytes of those before it.
	Totals  Totals
	Offsets []int64
}

// GetPositionRange returns the first and last position that a directory or index manifest lists.
// Both are zero for an empty directory.
func (m *Manifest) GetPositionRange() (first, last Position) {
	switch {
	case len(m.Entries) > 0:
		return m.Entries[0].Position, m.Entries[len(m.Entries)-1].Position
	case len(m.Pages) > 0:
		return m.Pages[0].First, m.Pages[len(m.Pages)-1].First
	}
	return Position{}, Position{}
}

// ListLinks returns the distinct chunks that the manifest refers to, in order of first use.
func (m *Manifest) ListLinks() []Link {
	var links []Link
	seen := make(map[Link]bool)
	add := func(link Link) {
		if link.Size > 0 && !seen[link] {
			seen[link] = true
			links = append(links, link)
		}
	}
	for _, part := range m.Parts {
		add(part.Link)
	}
	for _, entry := range m.Entries {
		add(entry.Content.Link)
	}
	for _, page := range m.Pages {
		add(page.Link)
	}
	return links
}

// validate checks every rule that involves only this manifest, and sets Totals.
func (m *Manifest) validate() error {
	m.Totals = Totals{}
	m.Offsets = make([]int64, 0, len(m.Parts)+len(m.Entries)+len(m.Pages))
	switch m.Type {
	case TypeFile:
		return m.validateParts()
	case TypeDirectory:
		return m.validateEntries()
	case TypeIndex:
		return m.validatePages()
	}
	return fmt.Errorf("unknown type %.40q", m.Type)
}

func (m *Manifest) validateParts() error {
	if len(m.Parts) == 0 {
		return errors.New("file has no parts")
	}
	for index, part := range m.Parts {
		if !part.IsWhole() {
			return fmt.Errorf("part %d has %d bytes in a chunk of %d", index, part.Size, part.Link.Size)
		}
		if part.Size < minPartSize && index < len(m.Parts)-1 {
			return fmt.Errorf("part %d has %d bytes, minimum is %d", index, part.Size, minPartSize)
		}
		if err := cmp.Or(part.validate(), m.addElement(Totals{Size: part.Size})); err != nil {
			return fmt.Errorf("part %d: %w", index, err)
		}
	}
	return nil
}

func (m *Manifest) validateEntries() error {
	for index, entry := range m.Entries {
		if index > 0 && m.Entries[index-1].Compare(entry.Position) >= 0 {
			return fmt.Errorf("entry %q is duplicated or out of order", entry.Path())
		}
		if err := entry.Validate(); err != nil {
			return err
		}
		if err := cmp.Or(entry.validateFields(), m.addElement(Totals{Size: entry.Content.Size, EntryCount: 1})); err != nil {
			return fmt.Errorf("entry %q: %w", entry.Path(), err)
		}
	}
	return nil
}

func (m *Manifest) validatePages() error {
	if len(m.Pages) == 0 {
		return errors.New("index has no pages")
	}
	for index, page := range m.Pages {
		if index > 0 && m.Pages[index-1].First.Compare(page.First) >= 0 {
			return fmt.Errorf("page %d is out of order", index)
		}
		if !page.Link.CID.IsManifest || page.Totals.EntryCount == 0 {
			return fmt.Errorf("page %d is empty or not a manifest", index)
		}
		if err := cmp.Or(page.First.Validate(), page.Link.validate(), m.addElement(page.Totals)); err != nil {
			return fmt.Errorf("page %d: %w", index, err)
		}
	}
	return nil
}

func (e Entry) validateFields() error {
	switch {
	case e.Type > EntrySymlink:
		return fmt.Errorf("unknown entry type %d", e.Type)
	case (e.Type == EntrySymlink) != (e.Target != ""), len(e.Target) > MaxPathSize, strings.Contains(e.Target, "\x00"):
		return fmt.Errorf("invalid link target %.60q", e.Target)
	case e.Content == Content{}:
		return nil
	case !e.Type.IsFile():
		return errors.New("only a file can have content")
	}
	return e.Content.validate()
}

func (c Content) validate() error {
	isInRange := c.Offset == 0
	if !c.Link.CID.IsManifest {
		isInRange = c.Offset >= 0 && c.Size <= int64(c.Link.Size)-int64(c.Offset)
	}
	if c.Size <= 0 || !isInRange {
		return fmt.Errorf("%d bytes at offset %d are outside chunk %s", c.Size, c.Offset, c.Link.CID)
	}
	return c.Link.validate()
}

func (l Link) validate() error {
	limit := chunk.MaxSize
	if l.CID.IsManifest {
		limit = MaxSize
	}
	if l.Size <= 0 || l.Size > limit {
		return fmt.Errorf("chunk %s has size %d, expected 1 to %d", l.CID, l.Size, limit)
	}
	return nil
}

func (m *Manifest) addElement(totals Totals) error {
	m.Offsets = append(m.Offsets, m.Totals.Size)
	return m.Totals.add(totals)
}

func (t *Totals) add(other Totals) error {
	if other.Size < 0 || other.EntryCount < 0 || other.Size > maxTotal-t.Size || other.EntryCount > maxTotal-t.EntryCount {
		return errors.New("total size or entry count is outside 0 to 2^60")
	}
	t.Size += other.Size
	t.EntryCount += other.EntryCount
	return nil
}
