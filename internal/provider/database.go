package provider

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

// The database has three buckets. Values in records and meta end with a CRC-32C of key and value.
//
//	records: key -> hour of the last write (4 bytes), then the records
//	index:   key -> digest, then a HolderTag for each receipt
//	meta:    "format", "flags", and the states of other packages
//
// The index is a tenth of the size of the records, and is all that a range scan reads.
var (
	recordsBucket = []byte("records")
	indexBucket   = []byte("index")
	metaBucket    = []byte("meta")
)

const (
	formatVersion = 1
	formatName    = "format"
	flagsName     = "flags"
	// growthStep replaces bbolt's 16 MiB, so that a small table is a small file.
	growthStep = 256 << 10
)

var (
	errCorrupt     = errors.New("provider database is corrupt")
	errNewerFormat = errors.New("provider database was written by a newer version")
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

// catchCorruption runs operation. bbolt reports a damaged page by a panic or a memory fault.
func catchCorruption(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errCorrupt, cause)
		}
	}()
	return operation()
}

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, checksumTable), checksumTable, value)
}

func putChecked(bucket *bbolt.Bucket, key, value []byte) error {
	return bucket.Put(key, binary.BigEndian.AppendUint32(value[:len(value):len(value)], computeChecksum(key, value)))
}

// stripChecksum returns nil for a missing value.
func stripChecksum(key, value []byte) ([]byte, error) {
	if value == nil {
		return nil, nil
	}
	end := len(value) - crc32.Size
	if end < 0 || computeChecksum(key, value[:end]) != binary.BigEndian.Uint32(value[end:]) {
		return nil, fmt.Errorf("%w: wrong checksum of the value of %x", errCorrupt, key)
	}
	return value[:end], nil
}

func readMeta(tx *bbolt.Tx, name string) ([]byte, error) {
	value, err := stripChecksum([]byte(name), tx.Bucket(metaBucket).Get([]byte(name)))
	return bytes.Clone(value), err
}

func writeMeta(tx *bbolt.Tx, name string, value []byte) error {
	return putChecked(tx.Bucket(metaBucket), []byte(name), value)
}

// storedGroup is a group and the time of its last write, rounded down to an hour.
type storedGroup struct {
	Group
	writtenAt time.Time
}

func decodeStoredGroup(key, value []byte) (storedGroup, error) {
	value, err := stripChecksum(key, value)
	if err != nil || value == nil {
		return storedGroup{Group: Group{Key: chunk.Key(key)}}, err
	}
	group, err := decodeRecords(chunk.Key(key), value[4:])
	if err != nil {
		return storedGroup{}, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return storedGroup{group, time.Unix(3600*int64(binary.BigEndian.Uint32(value)), 0)}, nil
}

func readGroup(tx *bbolt.Tx, key chunk.Key) (storedGroup, error) {
	return decodeStoredGroup(key[:], tx.Bucket(recordsBucket).Get(key[:]))
}

func writeGroup(tx *bbolt.Tx, group storedGroup) error {
	records, index := tx.Bucket(recordsBucket), tx.Bucket(indexBucket)
	if len(group.Records) == 0 {
		return errors.Join(records.Delete(group.Key[:]), index.Delete(group.Key[:]))
	}
	value := binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(group.Records)*recordSize), uint32(group.writtenAt.Unix()/3600))
	return errors.Join(
		putChecked(records, group.Key[:], appendRecords(value, group.Records)),
		index.Put(group.Key[:], encodeIndexValue(group.Group)),
	)
}

func encodeIndexValue(group Group) []byte {
	digest := group.computeDigest()
	value := append(make([]byte, 0, len(digest)+len(group.Records)*holderTagSize), digest[:]...)
	for _, record := range group.Records {
		if !record.IsWithdrawal {
			value = binary.BigEndian.AppendUint64(value, keyspace.GetPosition(record.Signer))
		}
	}
	return value
}

// contents is what the table keeps in memory about a database. It is immutable once published.
type contents struct {
	db          *bbolt.DB
	recordCount int
	flags       SpillFlags
	sequence    uint64
}

// openDatabase opens or creates the database at path, and verifies all of it.
func openDatabase(path string) (*contents, error) {
	var file *os.File
	options := &bbolt.Options{
		Timeout: time.Second,
		OpenFile: func(path string, flag int, mode fs.FileMode) (_ *os.File, err error) {
			file, err = os.OpenFile(path, flag, mode)
			return file, err
		},
		NoStatistics: true,
	}
	if bits.UintSize == 64 && runtime.GOOS != "windows" {
		// Remapping blocks readers. Windows would extend the file to the size of the mapping.
		options.InitialMmapSize = 1 << 30
	}
	loaded := &contents{}
	err := catchCorruption(func() (err error) {
		if loaded.db, err = bbolt.Open(path, 0o600, options); err != nil {
			return classifyOpenError(err)
		}
		loaded.db.AllocSize = growthStep
		return loaded.load()
	})
	switch {
	case err == nil:
		return loaded, nil
	case loaded.db != nil:
		_ = loaded.db.Close() // err is the cause to report.
	case file != nil:
		_ = file.Close() // bbolt leaves the file open when it panics.
	}
	return nil, fmt.Errorf("open %s: %w", path, err)
}

// classifyOpenError treats every error that does not come from the operating system as corruption.
func classifyOpenError(err error) error {
	var systemError interface{ Timeout() bool }
	if errors.As(err, &systemError) || errors.Is(err, bolterrors.ErrTimeout) {
		return err
	}
	return fmt.Errorf("%w: %w", errCorrupt, err)
}

func (c *contents) load() error {
	isNew := false
	err := c.db.View(func(tx *bbolt.Tx) error {
		c.sequence = uint64(tx.ID())
		if name, _ := tx.Cursor().First(); name == nil {
			isNew = true
			return nil
		}
		return c.verify(tx)
	})
	if err != nil || !isNew {
		return err
	}
	return c.db.Update(func(tx *bbolt.Tx) error {
		for _, name := range [][]byte{recordsBucket, indexBucket, metaBucket} {
			if _, err := tx.CreateBucket(name); err != nil {
				return err
			}
		}
		return writeMeta(tx, formatName, []byte{formatVersion})
	})
}

// verify reads every value, because a damaged key would otherwise turn into a false "no".
func (c *contents) verify(tx *bbolt.Tx) error {
	format, err := readMeta(tx, formatName)
	if err != nil || len(format) != 1 {
		return fmt.Errorf("%w: no format version", errCorrupt)
	}
	if format[0] != formatVersion {
		return fmt.Errorf("%w: format %d, expected %d", errNewerFormat, format[0], formatVersion)
	}
	if err := tx.Bucket(metaBucket).ForEach(func(name, value []byte) error {
		_, err := stripChecksum(name, value)
		return err
	}); err != nil {
		return err
	}
	flags, err := readMeta(tx, flagsName)
	if err = errors.Join(err, c.flags.UnmarshalBinary(flags)); err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	records, index := tx.Bucket(recordsBucket).Cursor(), tx.Bucket(indexBucket).Cursor()
	indexKey, indexValue := index.First()
	for key, value := records.First(); key != nil; key, value = records.Next() {
		group, err := decodeStoredGroup(key, value)
		if err != nil {
			return err
		}
		if !bytes.Equal(key, indexKey) || !bytes.Equal(indexValue, encodeIndexValue(group.Group)) {
			return fmt.Errorf("%w: the index disagrees with the records of %x", errCorrupt, key)
		}
		c.recordCount += len(group.Records)
		indexKey, indexValue = index.Next()
	}
	if indexKey != nil {
		return fmt.Errorf("%w: the index lists %x, which has no records", errCorrupt, indexKey)
	}
	return nil
}
