package provider

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
)

// The table verifies nothing, so the records and authorizations of these tests are unsigned.

func makeKey(index int) chunk.Key { return chunk.Sum(binary.AppendUvarint(nil, uint64(index))) }

func makeHolder(index int) (holder identity.PublicKey) {
	binary.BigEndian.PutUint64(holder[:], uint64(index))
	return holder
}

func makeAuthorization(publisher byte) identity.Authorization {
	authorization := make(identity.Authorization, 170)
	authorization[1] = publisher
	return authorization
}

// makeGroup returns receipts of holderCount holders from firstHolder on, authorized by publisher 1.
func makeGroup(keyIndex, firstHolder, holderCount int) Group {
	group := Group{Key: makeKey(keyIndex), Authorization: makeAuthorization(1)}
	for index := range holderCount {
		group.Records = append(group.Records, Record{Receipt: identity.Receipt{
			Key: group.Key, Size: 100, Signer: makeHolder(firstHolder + index), Epoch: 10, Nonce: identity.Nonce{1},
		}})
	}
	return group
}

func makeGroups(count int) (groups []Group) {
	for index := range count {
		groups = append(groups, makeGroup(index, index%100, 5))
	}
	return groups
}

func removeAuthorization(group Group) Group {
	group.Authorization = nil
	return group
}

// makeWithdrawals returns what the holders of group send when they lose the chunk.
func makeWithdrawals(group Group) Group {
	withdrawals := Group{Key: group.Key}
	for _, record := range group.Records {
		withdrawals.Records = append(withdrawals.Records, Record{
			IsWithdrawal: true, IsFromSigner: true, Receipt: identity.Receipt{Key: group.Key, Signer: record.Signer, Epoch: record.Epoch},
		})
	}
	return withdrawals
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDisk(t testing.TB, config diskem.Config) *diskem.Disk {
	t.Helper()
	config.SkipHostSync = true
	opened, err := diskem.Open(config)
	requireSuccess(t, err)
	return opened
}

// openTable defaults to a new directory in a network that requires an authorization.
func openTable(t testing.TB, config Config) *Table {
	t.Helper()
	if config.Directory == "" {
		config.Directory = filepath.Join(t.TempDir(), "records")
	}
	if config.FS == nil {
		config.FS = openDisk(t, diskem.Config{})
	}
	if config.IsAuthorized == nil {
		config.IsAuthorized = func(publisher identity.PublicKey) bool { return publisher != identity.PublicKey{} }
	}
	table, err := Open(config)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = table.Close() })
	return table
}

func reopenTable(t testing.TB, table *Table) *Table {
	t.Helper()
	requireSuccess(t, table.Close())
	return openTable(t, table.config)
}

func mergeAll(t testing.TB, table *Table, groups []Group) {
	t.Helper()
	if refused, err := table.Merge(groups); err != nil || len(refused) > 0 {
		t.Fatalf("Merge refused %d of %d groups: %v", len(refused), len(groups), err)
	}
}

func readAll(t testing.TB, table *Table) map[chunk.Key]Group {
	t.Helper()
	var keys []chunk.Key
	requireSuccess(t, table.Scan(keyspace.Set{keyspace.All}, func(entry *IndexEntry) bool {
		keys = append(keys, entry.Key)
		return true
	}))
	if !slices.IsSortedFunc(keys, compareKeys) {
		t.Fatal("Scan visited keys out of order")
	}
	groups, err := table.ReadGroups(keys)
	requireSuccess(t, err)
	return indexGroups(groups)
}

func indexGroups(groups []Group) map[chunk.Key]Group {
	byKey := make(map[chunk.Key]Group)
	for _, group := range groups {
		if len(group.Records) > 0 {
			byKey[group.Key] = group
		}
	}
	return byKey
}

func assertContents(t testing.TB, table *Table, expected map[chunk.Key]Group) {
	t.Helper()
	receiptCount := 0
	for _, group := range expected {
		receiptCount += len(group.ListHolders())
	}
	if actual := readAll(t, table); !reflect.DeepEqual(actual, expected) || table.CountRecords() != receiptCount {
		t.Fatalf("the table has %d keys and %d receipts, which differ from the expected %d and %d", len(actual), table.CountRecords(), len(expected), receiptCount)
	}
}

func assertHolderCount(t *testing.T, table *Table, key chunk.Key, expected int) {
	t.Helper()
	if count := len(table.Find(key).Holders); count != expected {
		t.Fatalf("%d holders, expected %d", count, expected)
	}
}

func assertFull(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, ErrFull) {
		t.Fatalf("error = %v, expected ErrFull", err)
	}
}

func sumFileSizes(t testing.TB, table *Table) (size int) {
	t.Helper()
	table.SetRefusing(false) // Waits for a compaction.
	entries, err := os.ReadDir(table.config.Directory)
	requireSuccess(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		requireSuccess(t, err)
		size += int(info.Size())
	}
	return size
}

func TestConcurrentAddsSurviveReopening(t *testing.T) {
	table, groups := openTable(t, Config{}), makeGroups(300)
	var adds sync.WaitGroup
	for _, group := range groups {
		adds.Go(func() {
			if err := table.Add(group); err != nil || len(table.Find(group.Key).Holders) != 5 {
				t.Errorf("Add = %v, with %d holders afterwards", err, len(table.Find(group.Key).Holders))
			}
		})
	}
	adds.Wait()
	assertContents(t, reopenTable(t, table), indexGroups(groups))
}

func TestConcurrentAddsShareCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncLatency = time.Second
		table := openTable(t, Config{FS: openDisk(t, diskem.Config{Conditions: diskem.Conditions{SyncLatency: syncLatency}})})
		requireSuccess(t, table.Add(makeGroup(1000, 0, 5)))
		startTime := time.Now()
		var adds sync.WaitGroup
		for _, group := range makeGroups(100) {
			adds.Go(func() { _ = table.Add(group) })
		}
		adds.Wait()
		if elapsed := time.Since(startTime); elapsed > 2*syncLatency || table.CountRecords() != 505 {
			t.Errorf("%d records after %v, expected 505 after at most 2 syncs", table.CountRecords(), elapsed)
		}
	})
}

func TestSignatureIsValidForOnlyOneKindOfRecord(t *testing.T) {
	holder, network := identity.NewKeyPair([32]byte{}), identity.NetworkID{}
	for _, record := range []Record{
		NewWithdrawalRecord(holder.SignWithdrawal(network, makeKey(0), 1)),
		{Receipt: holder.SignReceipt(network, makeKey(0), 0, 1, identity.Nonce{})},
	} {
		requireSuccess(t, record.Verify(network))
		record.IsWithdrawal = !record.IsWithdrawal
		if record.Verify(network) == nil {
			t.Errorf("a record of the other kind verifies with IsWithdrawal = %t", record.IsWithdrawal)
		}
	}
}

func TestMergeOrderDoesNotChangeTheReceipts(t *testing.T) {
	var records []Record
	for epoch := range uint64(3) {
		for _, record := range makeGroup(0, 0, 6).Records {
			record.Epoch = epoch
			records = append(records, record)
		}
	}
	expected, random := slices.Clone(records[12:]), rand.New(rand.NewPCG(1, 0))
	for range 100 {
		random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		var group Group
		for _, record := range records {
			group.mergeRecord(record)
		}
		if !slices.Equal(group.Records, expected) {
			t.Fatalf("records = %+v, expected each holder's latest", group.Records)
		}
	}
}

func TestTableMatchesAMapThroughSplitsAndCompactions(t *testing.T) {
	const maxBytes, keyCount = 512 << 10, 250
	table, model := openTable(t, Config{MaxBytes: maxBytes}), make(map[chunk.Key]Group)
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 3000 {
		addition := makeGroup(random.IntN(keyCount), random.IntN(4), 1+random.IntN(5))
		if random.IntN(4) == 0 {
			requireSuccess(t, table.Remove([]chunk.Key{addition.Key}, func(Record) bool { return true }))
			delete(model, addition.Key)
		} else {
			requireSuccess(t, table.Add(addition))
			for _, record := range model[addition.Key].Records {
				addition.mergeRecord(record)
			}
			model[addition.Key] = addition
		}
		if step%500 == 499 {
			assertContents(t, table, model)
			table = reopenTable(t, table)
		}
	}
	assertContents(t, table, model)
	if size := sumFileSizes(t, table); size > maxBytes || len(table.GetIndex().shards) < 5 {
		t.Errorf("%d bytes in %d files, expected at most %d bytes in at least 5", size, len(table.GetIndex().shards), maxBytes)
	}
}

func TestFilesStayWithinMaxBytesAndShrink(t *testing.T) {
	const maxBytes = 512 << 10
	table, groups := openTable(t, Config{MaxBytes: maxBytes}), makeGroups(1000)
	refused, err := table.Merge(groups)
	if size := sumFileSizes(t, table); err != nil || len(refused) == 0 || size > maxBytes || !table.GetStatus().IsFull {
		t.Fatalf("%d groups refused (error %v) at %d bytes, expected a full table within %d", len(refused), err, size, maxBytes)
	}
	requireSuccess(t, table.Remove(ListKeys(groups), func(Record) bool { return true }))
	if size := sumFileSizes(t, table); size > maxBytes/10 || table.GetStatus().IsFull {
		t.Errorf("the emptied table has %d bytes, expected at most %d", size, maxBytes/10)
	}
	assertContents(t, reopenTable(t, table), indexGroups(nil))
}

func TestLimitsRefuseWholeGroupsAndEvictNothing(t *testing.T) {
	table := openTable(t, Config{Limit: 7})
	requireSuccess(t, table.Add(makeGroup(0, 0, 5)))
	assertFull(t, table.Add(makeGroup(1, 0, 5)))
	requireSuccess(t, table.Add(makeGroup(0, 0, 5)))
	assertContents(t, table, indexGroups(makeGroups(1)))

	table = openTable(t, Config{})
	requireSuccess(t, table.Add(makeGroup(0, 0, MaxRecordsPerKey)))
	assertFull(t, table.Add(makeGroup(0, MaxRecordsPerKey, 1)))
}

func TestReplacementDisplacesOnlyAnAbsentHolder(t *testing.T) {
	for _, limits := range []struct{ table, holderCount int }{{5, 5}, {1000, MaxRecordsPerKey}} {
		absent := makeHolder(2)
		table := openTable(t, Config{Limit: limits.table, IsAbsent: func(holder HolderTag) bool { return holder == GetHolderTag(absent) }})
		requireSuccess(t, table.Add(makeGroup(0, 0, limits.holderCount)))
		requireSuccess(t, table.Add(makeGroup(0, 100, 1)))
		assertFull(t, table.Add(makeGroup(0, 101, 1)))
		if holders := table.Find(makeKey(0)).Holders; len(holders) != limits.holderCount || slices.Contains(holders, absent) {
			t.Errorf("holders = %v, expected %d without the absent one", holders, limits.holderCount)
		}
	}
}

func TestUnauthorizedRecordsNeverCrowdOutAuthorizedOnes(t *testing.T) {
	const limit = 1000
	table := openTable(t, Config{Limit: limit})
	flood := func(getHolder func(index int) int, expectedCount int) {
		t.Helper()
		var groups []Group
		for index := range 2 * limit {
			groups = append(groups, removeAuthorization(makeGroup(10_000+index, getHolder(index), 1)))
		}
		if _, err := table.Merge(groups); err != nil || table.CountRecords() != expectedCount {
			t.Fatalf("%d records after the flood (error %v), expected %d", table.CountRecords(), err, expectedCount)
		}
	}
	flood(func(int) int { return 0 }, limit/10)
	flood(func(index int) int { return index }, limit/2)
	mergeAll(t, reopenTable(t, table), makeGroups(limit/5))
}

func TestSurplusReceiptsOfAuthorizedKeysLeaveRoomForNewKeys(t *testing.T) {
	table := openTable(t, Config{Limit: 2 * MaxRecordsPerKey})
	mergeAll(t, table, []Group{makeGroup(100, 0, MaxRecordsPerKey), makeGroup(101, 0, MaxRecordsPerKey)})
	mergeAll(t, table, makeGroups((2*MaxRecordsPerKey-2*protectedPerKey)/5))
}

func TestRevocationFreesTheCapacityOfAPublisher(t *testing.T) {
	var revoked identity.PublicKey
	table := openTable(t, Config{Limit: 100, IsAuthorized: func(publisher identity.PublicKey) bool {
		return publisher != revoked && publisher != identity.PublicKey{}
	}})
	mergeAll(t, table, makeGroups(20))
	successor := makeGroup(100, 0, 5)
	successor.Authorization = makeAuthorization(2)
	assertFull(t, table.Add(successor))
	revoked = makeAuthorization(1).GetPublisher()
	requireSuccess(t, table.Add(successor))
	assertFull(t, table.Add(makeGroup(101, 0, 5)))

	reauthorized := makeGroup(0, 0, 5)
	reauthorized.Authorization = successor.Authorization
	requireSuccess(t, table.Add(reauthorized))
	requireSuccess(t, table.Add(makeGroup(0, 0, 5)))
	if stored := readAll(t, table)[reauthorized.Key]; !reflect.DeepEqual(stored, reauthorized) {
		t.Errorf("the key has the authorization of %s, expected the current publisher's", stored.Authorization.GetPublisher())
	}
}

func TestWithdrawalsFreeCapacityAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, groups := openTable(t, Config{Limit: 5}), makeGroups(100)
		for _, group := range groups {
			mergeAll(t, table, []Group{group, makeWithdrawals(group)})
		}
		expire := func() int {
			requireSuccess(t, table.ExpireWithdrawals(ListKeys(groups), time.Hour))
			return table.GetStatus().WithdrawalCount
		}
		table = reopenTable(t, table)
		if count := expire(); count == 0 || count > MaxRecordsPerKey+5 {
			t.Fatalf("%d withdrawals, expected 1 to %d", count, MaxRecordsPerKey+5)
		}
		mergeAll(t, table, groups[:1])
		assertHolderCount(t, table, groups[0].Key, 0)
		time.Sleep(time.Hour)
		expire()
		mergeAll(t, table, []Group{makeWithdrawals(groups[0])})
		assertContents(t, table, indexGroups(nil))
	})
}

func TestOldWithdrawalCannotVoidANewReceiptOfALowerEpoch(t *testing.T) {
	original, renewed := makeGroup(0, 0, 1), makeGroup(0, 0, 1)
	renewed.Records[0].Epoch = 1
	renewed.Records[0].Nonce = identity.Nonce{2}
	table := openTable(t, Config{})
	mergeAll(t, table, []Group{original, makeWithdrawals(original)})
	copiedWithdrawal := readAll(t, table)[original.Key]
	mergeAll(t, table, []Group{renewed, copiedWithdrawal})
	assertHolderCount(t, table, original.Key, 1)

	neighbor := openTable(t, Config{})
	mergeAll(t, neighbor, []Group{original, copiedWithdrawal})
	assertHolderCount(t, neighbor, original.Key, 0)
}

func TestReplayCannotRemoveALaterReceipt(t *testing.T) {
	original, later := makeGroup(0, 0, 1), makeGroup(0, 0, 1)
	later.Records[0].Epoch++
	table := openTable(t, Config{})
	mergeAll(t, table, []Group{later, original, makeWithdrawals(original)})
	assertHolderCount(t, table, original.Key, 1)
}

func TestRefusingTableTakesOnlyWithdrawals(t *testing.T) {
	table, group := openTable(t, Config{}), makeGroup(0, 0, 5)
	requireSuccess(t, table.Add(group))
	table.SetRefusing(true)
	assertFull(t, table.Add(makeGroup(1, 0, 5)))
	requireSuccess(t, table.Add(makeWithdrawals(group)))
	assertHolderCount(t, table, group.Key, 0)
}

func FuzzDecodeGroups(f *testing.F) {
	f.Add(AppendGroup(nil, makeGroup(0, 0, 3)))
	f.Add(AppendGroup(nil, makeWithdrawals(makeGroup(0, 0, 3))))
	f.Fuzz(func(t *testing.T, data []byte) {
		groups, err := DecodeGroups(data)
		var encoded []byte
		for _, group := range groups {
			encoded = AppendGroup(encoded, group)
		}
		if err == nil && !slices.Equal(encoded, data) {
			t.Fatalf("encoded %x, expected %x", encoded, data)
		}
	})
}

func FuzzParseShard(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, storedGroup{Group: makeGroup(0, 0, 2)}), storedGroup{Group: Group{Key: makeKey(1)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, _ := parseShard(chunk.Key{}, data, func(chunk.Key) bool { return true })
		for _, e := range parsed.entries {
			if group, isValid := decodeFrame(data[e.offset:]); !isValid || group.Key != e.key {
				t.Fatalf("the entry of %s has no frame at offset %d", e.key, e.offset)
			}
		}
	})
}
