package provider

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/lumen-archive/lumen/internal/disk"
)

// writeLegacyTable stores groups as the legacy table did, a few in each commit.
func writeLegacyTable(t testing.TB, path string, groups []Group) {
	t.Helper()
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
	requireSuccess(t, err)
	defer database.Close()
	for batch := range slices.Chunk(groups, 100) {
		requireSuccess(t, database.Update(func(tx *bbolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte("records"))
			requireSuccess(t, err)
			for _, group := range batch {
				element := slices.Concat(group.Key[:], make([]byte, 4), AppendGroup(nil, group)[groupHeaderSize:][:len(group.Records)*recordSize])
				element = binary.BigEndian.AppendUint32(element, crc32.Checksum(element, checksumTable))
				requireSuccess(t, bucket.Put(group.Key[:], element[len(group.Key):]))
			}
			return nil
		}))
	}
}

func makeLegacyGroups(count int) (groups []Group) {
	for index := range count {
		groups = append(groups, removeAuthorization(makeGroup(index, 0, 1+index%MaxRecordsPerKey)))
	}
	return groups
}

func TestImportRunsAgainOnlyAfterARollbackWithWrites(t *testing.T) {
	// The file spans several windows, and the records exceed the share of unauthorized keys.
	path, groups := filepath.Join(t.TempDir(), "providers.db"), makeLegacyGroups(3000)
	writeLegacyTable(t, path, groups[:2900])
	writeLegacyTable(t, path, []Group{makeWithdrawals(groups[0])})
	original, err := os.ReadFile(path)
	requireSuccess(t, err)
	table := openTable(t, Config{Limit: 50_000})
	requireSuccess(t, table.ImportLegacy(t.Context(), path))
	assertContents(t, table, indexGroups(groups[1:2900]))
	if current, err := os.ReadFile(path); err != nil || !slices.Equal(current, original) {
		t.Fatalf("the import changed the legacy file (error %v)", err)
	}

	requireSuccess(t, table.Remove(ListKeys(groups[1:2]), func(Record) bool { return true }))
	table = reopenTable(t, table)
	requireSuccess(t, table.ImportLegacy(t.Context(), path))
	assertContents(t, table, indexGroups(groups[2:2900]))

	writeLegacyTable(t, path, groups[2900:])
	requireSuccess(t, table.ImportLegacy(t.Context(), path))
	assertContents(t, table, indexGroups(groups[1:]))
}

func TestRollbackIsDetectedAfterAnImportByTheSecondRelease(t *testing.T) {
	path, groups := filepath.Join(t.TempDir(), "providers.db"), makeLegacyGroups(2)
	table, secondRelease := openTable(t, Config{Limit: 1000}), openTable(t, Config{Limit: 1000})
	for index, importer := range []*Table{table, secondRelease} {
		writeLegacyTable(t, path, groups[index:][:1])
		requireSuccess(t, importer.ImportLegacy(t.Context(), path))
	}
	// That release replaces only this marker.
	requireSuccess(t, os.Rename(filepath.Join(secondRelease.config.Directory, importMarkerName), filepath.Join(table.config.Directory, importMarkerName)))
	for index, expected := range []bool{true, false} {
		if actual := table.HasLegacyChanges(path); actual != expected {
			t.Errorf("HasLegacyChanges at start %d is %t, expected %t", index, actual, expected)
		}
		requireSuccess(t, table.ImportLegacy(t.Context(), path))
	}
}

func TestImportInSeveralPasses(t *testing.T) {
	path, groups := filepath.Join(t.TempDir(), "providers.db"), makeLegacyGroups(250)
	writeLegacyTable(t, path, groups)
	file, err := os.Open(path)
	requireSuccess(t, err)
	defer file.Close()
	table := openTable(t, Config{})
	requireSuccess(t, table.importFile(t.Context(), file, 60))
	assertContents(t, table, indexGroups(groups))
}

func TestImportOfSmallTables(t *testing.T) {
	for keyCount := range 8 {
		path, groups := filepath.Join(t.TempDir(), "providers.db"), makeLegacyGroups(keyCount)
		writeLegacyTable(t, path, groups)
		table := openTable(t, Config{})
		requireSuccess(t, table.ImportLegacy(t.Context(), path))
		assertContents(t, table, indexGroups(groups))
	}
}

func TestImportOfAFileThatTheFirstReleaseWrote(t *testing.T) {
	table := openTable(t, Config{})
	requireSuccess(t, table.ImportLegacy(t.Context(), "../node/testdata/released/node/providers.db"))
	if count := table.CountRecords(); count != 10 {
		t.Errorf("%d records, expected 10", count)
	}
}

func TestImportOfADamagedFileKeepsTheIntactRecords(t *testing.T) {
	path, groups := filepath.Join(t.TempDir(), "providers.db"), makeLegacyGroups(300)
	writeLegacyTable(t, path, groups)
	data, err := os.ReadFile(path)
	requireSuccess(t, err)
	// Meta, freelist and branch pages are overwritten, and 10 other bits flip.
	random := rand.NewChaCha8([32]byte{})
	for index, page := range slices.Collect(slices.Chunk(data, os.Getpagesize())) {
		if binary.NativeEndian.Uint64(page) == uint64(index) && binary.NativeEndian.Uint16(page[8:]) != legacyLeafFlags {
			_, _ = random.Read(page[legacyHeaderSize:])
		}
	}
	for range 10 {
		data[random.Uint64()%uint64(len(data))] ^= 1
	}
	requireSuccess(t, os.WriteFile(path, data, 0o600))
	table, expected := openTable(t, Config{}), indexGroups(groups)
	requireSuccess(t, table.ImportLegacy(t.Context(), path))
	imported := readAll(t, table)
	for key, group := range imported {
		if !reflect.DeepEqual(group, expected[key]) {
			t.Fatalf("the records of %s were imported with damage", key)
		}
	}
	if len(imported) < len(groups)-10 {
		t.Errorf("%d of %d keys were imported, expected all but 10", len(imported), len(groups))
	}
	if receipts, err := SampleLegacyReceipts(disk.OS, path, 7); err != nil || len(receipts) != 7 {
		t.Errorf("sampled %d receipts (error %v), expected 7", len(receipts), err)
	}
}

func FuzzScanLegacyPage(f *testing.F) {
	path := filepath.Join(f.TempDir(), "providers.db")
	writeLegacyTable(f, path, makeLegacyGroups(6))
	data, err := os.ReadFile(path)
	requireSuccess(f, err)
	for page := range slices.Chunk(data, legacyPageSize) {
		f.Add(page)
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		scanLegacyPage(page, func(group Group) {
			if _, err := DecodeGroups(AppendGroup(nil, group)); err != nil {
				t.Fatalf("the group of %s is not valid: %v", group.Key, err)
			}
		})
	})
}
