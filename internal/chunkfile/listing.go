package chunkfile

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
)

// A saved listing has the names that List found in one part. Integers are big-endian.
//
//	listing = part (2) ‖ version (8) ‖ frames, of which only the last has no records
//	frame   = record count (2) ‖ records ‖ CRC-32 of the listing so far, without earlier checksums (4)
//	record  = key (32) ‖ size (4) ‖ kind × 2 + retired (1) ‖ replica count (1)
const (
	listingSuffix     = ".list"
	listingHeaderSize = 10
	recordSize        = len(chunk.Key{}) + 6
	maxFrameRecords   = 1024
	// listingBufferSize lets one read fetch the listing of a full part.
	listingBufferSize = 2 << 20
)

// VersionResolution is that of the coarsest timestamps of a file system.
const VersionResolution = 2 * time.Second

var errDamagedListing = errors.New("the saved listing is damaged")

func (d *Directory) getListingPath(part Part) string {
	return filepath.Join(d.path, partsName, part.formatName()+listingSuffix)
}

// SaveListing replaces the saved listing of part with the files that list passes to add. version is 0, or the result of a
// GetVersion at least VersionResolution ago, so that the part has another one if it differs from the listing.
// list is not called if the file cannot be created. Calls for one part must not overlap.
func (d *Directory) SaveListing(part Part, version Version, list func(add func(File)) error) error {
	return disk.ReplaceFileWith(d.fs, d.getListingPath(part), disk.WriteOptions{Mode: 0o600, Sync: true}, func(output io.Writer) error {
		return encodeListing(output, part, version, list)
	})
}

func encodeListing(output io.Writer, part Part, version Version, list func(add func(File)) error) error {
	buffered, checksum := bufio.NewWriter(output), crc32.NewIEEE()
	summed := io.MultiWriter(buffered, checksum)
	// Flush reports the first error of a write.
	_, _ = summed.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, uint16(part)), uint64(version)))
	var records []byte
	writeFrame := func() {
		_, _ = summed.Write(binary.BigEndian.AppendUint16(nil, uint16(len(records)/recordSize)))
		_, _ = summed.Write(records)
		_, _ = buffered.Write(checksum.Sum(nil))
		records = records[:0]
	}
	err := list(func(file File) {
		records = appendRecord(records, file)
		if len(records) == maxFrameRecords*recordSize {
			writeFrame()
		}
	})
	if len(records) > 0 {
		writeFrame()
	}
	writeFrame()
	return cmp.Or(err, buffered.Flush())
}

func appendRecord(records []byte, file File) []byte {
	flags := byte(file.Kind) << 1
	if file.Retired {
		flags |= 1
	}
	return append(binary.BigEndian.AppendUint32(append(records, file.Key[:]...), uint32(file.Size)), flags, file.ReplicaCount)
}

// ListingReader reads saved listings, one at a time, with one buffer.
type ListingReader struct {
	directory *Directory
	buffered  *bufio.Reader
}

// NewListingReader does no I/O.
func (d *Directory) NewListingReader() *ListingReader { return &ListingReader{directory: d} }

// Read calls visit with each file in the saved listing of part, and the listing's version, which it also returns.
// Files that precede an error are intact.
func (r *ListingReader) Read(part Part, visit func(File, Version)) (Version, error) {
	file, err := r.directory.fs.OpenFile(r.directory.getListingPath(part), os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if r.buffered == nil {
		r.buffered = bufio.NewReaderSize(nil, listingBufferSize)
	}
	r.buffered.Reset(io.NewSectionReader(file, 0, math.MaxInt64))
	return decodeListing(r.buffered, part, visit)
}

func decodeListing(input io.Reader, part Part, visit func(File, Version)) (Version, error) {
	checksum := crc32.NewIEEE()
	summed, buffer := io.TeeReader(input, checksum), make([]byte, maxFrameRecords*recordSize)
	if _, err := io.ReadFull(summed, buffer[:listingHeaderSize]); err != nil {
		return 0, err
	}
	if savedPart := Part(binary.BigEndian.Uint16(buffer)); savedPart != part {
		return 0, fmt.Errorf("%w: it is of part %d, expected %d", errDamagedListing, savedPart, part)
	}
	version := Version(binary.BigEndian.Uint64(buffer[2:]))
	for {
		var recordCount uint16
		if err := binary.Read(summed, binary.BigEndian, &recordCount); err != nil {
			return 0, err
		}
		records := buffer[:min(int(recordCount), maxFrameRecords)*recordSize]
		_, err := io.ReadFull(summed, records)
		var savedChecksum uint32
		if err := cmp.Or(err, binary.Read(input, binary.BigEndian, &savedChecksum)); err != nil {
			return 0, err
		}
		if savedChecksum != checksum.Sum32() {
			return 0, fmt.Errorf("%w: a frame has the wrong checksum", errDamagedListing)
		}
		if recordCount == 0 {
			return version, nil
		}
		for record := range slices.Chunk(records, recordSize) {
			file, err := decodeRecord(record, part)
			if err != nil {
				return 0, err
			}
			visit(file, version)
		}
	}
}

func decodeRecord(record []byte, part Part) (File, error) {
	fields := record[len(chunk.Key{}):]
	size, kind := binary.BigEndian.Uint32(fields), Kind(fields[4]>>1)
	if size > chunk.MaxSize || kind > ReplicaCountMarker {
		return File{}, fmt.Errorf("%w: a record has size %d and kind %d", errDamagedListing, size, kind)
	}
	entry := Entry{Key: chunk.Key(record), Size: int32(size), Part: part, Retired: fields[4]&1 != 0}
	return File{Entry: entry, Kind: kind, ReplicaCount: fields[5]}, nil
}
