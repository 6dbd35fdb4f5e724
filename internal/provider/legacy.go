package provider

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// The legacy table is a bbolt database. Its leaf pages have elements of this form:
//
//	key (32) ‖ hour of the last write (4) ‖ records ‖ CRC-32C of all that (4)
//
// It is read page by page, without following a pointer, so damage costs only the elements that it hits.
// Free pages add earlier versions of a key, which the later ones supersede.
const (
	// legacyPageSize divides every page size that bbolt uses.
	legacyPageSize = 4096
	// legacyHeaderSize is the size of a page's header, and of each element's header after it.
	legacyHeaderSize = 16
	legacyLeafFlags  = 2
	legacyBucketName = "records"
	// A window overlaps the next by legacyOverlap, which exceeds a leaf with its overflow pages.
	legacyWindowSize = 4 << 20
	legacyOverlap    = 128 << 10
	// legacyPassSize is the number of elements, about 1 kB each, that one pass over the file keeps in memory.
	legacyPassSize = 20_000
	// importMarkerName holds the SHA-256 of the first legacyOverlap bytes of the imported file. They
	// include both of its meta pages, one of which every commit changes.
	importMarkerName = "imported"
	// checkMarkerName holds the same hash. The second release, which imports without detecting a rollback, does not write it.
	checkMarkerName = "checked"
)

func decodeLegacyElement(data []byte) (_ Group, isValid bool) {
	const recordsStart = len(chunk.Key{}) + 4
	end := len(data) - crc32.Size
	if end <= recordsStart || crc32.Checksum(data[:end], checksumTable) != binary.BigEndian.Uint32(data[end:]) {
		return Group{}, false
	}
	group, err := decodeRecords(chunk.Key(data), data[recordsStart:end])
	return group, err == nil
}

// scanLegacyPage visits the intact elements of the page at the start of data.
func scanLegacyPage(data []byte, visit func(Group)) {
	visitElement := func(element []byte) {
		if group, isValid := decodeLegacyElement(element); isValid {
			visit(group)
		}
	}
	for element := range iterateLeafElements(data) {
		visitElement(element)
		// A small bucket has its only page within its parent's element, after its name and a header.
		if page, isBucket := bytes.CutPrefix(element, []byte(legacyBucketName)); isBucket && len(page) > legacyHeaderSize {
			for inlined := range iterateLeafElements(page[legacyHeaderSize:]) {
				visitElement(inlined)
			}
		}
	}
}

// iterateLeafElements yields each key, followed by its value, of the page at the start of data.
func iterateLeafElements(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(data) < legacyHeaderSize || binary.NativeEndian.Uint16(data[8:]) != legacyLeafFlags {
			return
		}
		count := min(int(binary.NativeEndian.Uint16(data[10:])), min(len(data), legacyOverlap)/legacyHeaderSize-1)
		for index := 1; index <= count; index++ {
			header := data[index*legacyHeaderSize:]
			start := int64(index*legacyHeaderSize) + int64(binary.NativeEndian.Uint32(header[4:]))
			size := int64(binary.NativeEndian.Uint32(header[8:])) + int64(binary.NativeEndian.Uint32(header[12:]))
			if size <= int64(MaxGroupSize) && start+size <= int64(len(data)) && !yield(data[start:start+size]) {
				return
			}
		}
	}
}

// scanLegacyFile visits the intact elements of file, until its end or until isDone is true.
func scanLegacyFile(file io.ReaderAt, isDone func() bool, visit func(Group)) error {
	for offset := int64(0); !isDone(); offset += legacyWindowSize {
		window, err := readRange(file, offset, legacyWindowSize+legacyOverlap)
		if err != nil {
			return err
		}
		for start := 0; start < min(len(window), legacyWindowSize); start += legacyPageSize {
			scanLegacyPage(window[start:], visit)
		}
		if len(window) <= legacyWindowSize {
			break
		}
	}
	return nil
}

// SampleLegacyReceipts returns up to limit unverified receipts from the legacy table at path.
func SampleLegacyReceipts(fileSystem disk.FS, path string, limit int) (receipts []identity.Receipt, err error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	isDone := func() bool { return len(receipts) >= limit }
	err = scanLegacyFile(file, isDone, func(group Group) {
		for _, record := range group.Records {
			if !record.IsWithdrawal && !isDone() {
				receipts = append(receipts, record.Receipt)
			}
		}
	})
	return receipts, err
}

// HasLegacyChanges reports whether the legacy table at path exists, and has changed since the last ImportLegacy.
func (t *Table) HasLegacyChanges(path string) bool {
	file, err := t.config.FS.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	marker, isImported, err := t.readImportMarker(file)
	checked := t.readCheckMarker()
	return err == nil && (!isImported || len(checked) > 0 && !bytes.Equal(checked, marker[:]))
}

func (t *Table) readCheckMarker() []byte {
	marker, _ := disk.ReadFile(t.config.FS, filepath.Join(t.config.Directory, checkMarkerName)) // A missing marker shows no change.
	return marker
}

func (t *Table) updateCheckMarker(marker []byte) error {
	if bytes.Equal(t.readCheckMarker(), marker) {
		return nil
	}
	return disk.WriteFileAtomic(t.config.FS, filepath.Join(t.config.Directory, checkMarkerName), marker)
}

// readImportMarker returns the marker that an import of file leaves, and whether the last import has left it.
func (t *Table) readImportMarker(file io.ReaderAt) (marker [sha256.Size]byte, isImported bool, err error) {
	head, err := readRange(file, 0, legacyOverlap)
	if err != nil {
		return marker, false, err
	}
	marker = sha256.Sum256(head)
	saved, err := disk.ReadFile(t.config.FS, filepath.Join(t.config.Directory, importMarkerName))
	return marker, err == nil && bytes.Equal(saved, marker[:]), nil
}

// ImportLegacy merges the legacy table at path, unless it is missing or unchanged since the last
// import. It never writes to that file, which a rollback needs.
func (t *Table) ImportLegacy(ctx context.Context, path string) error {
	file, err := t.config.FS.OpenFile(path, os.O_RDONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	marker, isImported, err := t.readImportMarker(file)
	if err != nil {
		return err
	}
	if isImported {
		return t.updateCheckMarker(marker[:])
	}
	if err := t.importFile(ctx, file, legacyPassSize); err != nil {
		return err
	}
	if err := t.createDirectory(); err != nil {
		return err
	}
	t.config.Logger.Info("imported provider records", "file", path, "records", t.CountRecords())
	return errors.Join(disk.WriteFileAtomic(t.config.FS, filepath.Join(t.config.Directory, importMarkerName), marker[:]), t.updateCheckMarker(marker[:]))
}

// importFile reads file once for each range of about passSize elements. In key order, each commit appends
// to one file, but reading the elements in that order would take a seek for each.
func (t *Table) importFile(ctx context.Context, file io.ReaderAt, passSize int) error {
	isCanceled := func() bool { return ctx.Err() != nil }
	var positions []uint64
	err := scanLegacyFile(file, isCanceled, func(group Group) { positions = append(positions, keyspace.GetPosition(group.Key)) })
	if err != nil {
		return err
	}
	slices.Sort(positions)
	for pass := range slices.Chunk(slices.Compact(positions), passSize) {
		latest := make(map[chunk.Key]Group, len(pass))
		err := scanLegacyFile(file, isCanceled, func(version Group) {
			if position := keyspace.GetPosition(version.Key); position >= pass[0] && position <= pass[len(pass)-1] {
				version.mergeLegacyVersion(latest[version.Key])
				latest[version.Key] = version
			}
		})
		if err != nil || isCanceled() {
			return cmp.Or(err, context.Cause(ctx))
		}
		groups := slices.SortedFunc(maps.Values(latest), func(a, b Group) int { return compareKeys(a.Key, b.Key) })
		// The records were acknowledged without an authorization, so they may exceed the share of such records.
		hasBytes := func(before, after *IndexEntry) bool { return t.usage.hasBytes(after.frameSize - before.frameSize) }
		if _, err := t.mergeGroups(groups, hasBytes); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// mergeLegacyVersion orders records as the legacy table did: by epoch, then a withdrawal over a receipt.
func (g *Group) mergeLegacyVersion(version Group) {
	for _, record := range version.Records {
		index, isFound := g.findSigner(record.Signer)
		if !isFound {
			g.Records = slices.Insert(g.Records, index, record)
		} else if known := g.Records[index]; record.Epoch > known.Epoch || record.Epoch == known.Epoch && record.IsWithdrawal {
			g.Records[index] = record
		}
	}
}
