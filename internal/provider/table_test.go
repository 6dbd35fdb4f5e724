package provider

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

func makeKey(index int) chunk.Key { return chunk.Sum([]byte{byte(index), byte(index >> 8)}) }

func makeReceipts(key chunk.Key, holderCount int) []identity.Receipt {
	receipts := make([]identity.Receipt, holderCount)
	for index := range receipts {
		receipts[index] = identity.Receipt{Key: key, Size: 100, Signer: identity.PublicKey{byte(index + 1)}, Epoch: 7}
	}
	return receipts
}

func openTable(t *testing.T, config Config) *Table {
	t.Helper()
	if config.Path == "" {
		config.Path = filepath.Join(t.TempDir(), "providers.db")
	}
	table, err := Open(config)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, table.Close()) })
	return table
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestConcurrentAddsSurviveReopening(t *testing.T) {
	table := openTable(t, Config{})
	var group sync.WaitGroup
	for index := range 200 {
		group.Go(func() {
			if err := table.Add(makeReceipts(makeKey(index), 5)); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	requireSuccess(t, table.AddSpillFlag(makeKey(1000), 9))
	requireSuccess(t, table.SaveState("state", []byte("value"), table.GetGeneration()))
	sequence := table.GetSequence()
	requireSuccess(t, table.Close())

	table = openTable(t, table.config)
	if table.CountRecords() != 1000 || table.GetSequence() != sequence {
		t.Fatalf("%d records at sequence %d, expected 1000 at %d", table.CountRecords(), table.GetSequence(), sequence)
	}
	if entry := table.Find(makeKey(3)); len(entry.Holders) != 5 || entry.Size != 100 || entry.Spilled || entry.Err != nil {
		t.Errorf("stored key: %+v", entry)
	}
	if entry := table.Find(makeKey(1000)); len(entry.Holders) != 0 || !entry.Spilled || entry.SpillBits != 9 {
		t.Errorf("spilled key: %+v", entry)
	}
	if value, err := table.LoadState("state"); string(value) != "value" {
		t.Errorf("LoadState = %q, %v", value, err)
	}
}

func TestLimitsRefuseWholeGroupsAndEvictNothing(t *testing.T) {
	table := openTable(t, Config{Limit: MaxRecordsPerKey + 4})
	receipts := makeReceipts(makeKey(0), MaxRecordsPerKey+1)
	requireSuccess(t, table.Add(receipts[1:]))
	for name, refused := range map[string][]identity.Receipt{"per key": receipts[:1], "total": makeReceipts(makeKey(1), 5)} {
		if err := table.Add(refused); !errors.Is(err, ErrFull) {
			t.Errorf("beyond the %s limit: %v, expected ErrFull", name, err)
		}
	}
	requireSuccess(t, table.Add(receipts[1:]))
	if table.CountRecords() != MaxRecordsPerKey {
		t.Errorf("%d records, expected %d", table.CountRecords(), MaxRecordsPerKey)
	}
}

func TestFullGroupGivesUpDepartedHolder(t *testing.T) {
	table, receipts := openTable(t, Config{}), makeReceipts(makeKey(0), MaxRecordsPerKey+1)
	requireSuccess(t, table.Add(receipts[1:]))
	table.SetDepartedHolders(map[HolderTag]bool{GetHolderTag(receipts[7].Signer): true})
	requireSuccess(t, table.Add(receipts))
	if holders := table.Find(makeKey(0)).Holders; holders[0] != receipts[0].Signer || slices.Contains(holders, receipts[7].Signer) {
		t.Errorf("holders = %v", holders)
	}
}

func TestPruneKeepsRefreshedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := openTable(t, Config{})
		requireSuccess(t, errors.Join(table.Add(makeReceipts(makeKey(0), 5)), table.Add(makeReceipts(makeKey(1), 3))))
		time.Sleep(72 * time.Hour)
		requireSuccess(t, table.Add(makeReceipts(makeKey(1), 1)))
		requireSuccess(t, table.Prune([]chunk.Key{makeKey(0), makeKey(1), makeKey(2)}, time.Now().Add(-48*time.Hour)))
		if table.CountRecords() != 3 || len(table.Find(makeKey(0)).Holders) != 0 {
			t.Errorf("%d records remain, expected the 3 of the refreshed key", table.CountRecords())
		}
	})
}

func TestWithdrawalVoidsReceiptsUpToItsEpoch(t *testing.T) {
	table, holder, key := openTable(t, Config{}), identity.GenerateKeyPair(), makeKey(0)
	var network identity.NetworkID
	withdrawal := NewWithdrawalRecord(holder.SignWithdrawal(network, key, 5))
	requireSuccess(t, withdrawal.Verify(network))
	if (Record{Receipt: withdrawal.Receipt}).Verify(network) == nil {
		t.Error("a withdrawal verifies as a receipt")
	}
	_, err := table.Merge([]Group{{key, []Record{withdrawal}}})
	requireSuccess(t, err)
	for epoch := uint64(4); epoch <= 6; epoch++ {
		requireSuccess(t, table.Add([]identity.Receipt{holder.SignReceipt(network, key, 1, epoch, identity.Nonce{})}))
		if holders := table.Find(key).Holders; (len(holders) == 1) != (epoch > 5) {
			t.Errorf("holders after a receipt of epoch %d: %v", epoch, holders)
		}
	}
}

func TestMergeOrderDoesNotChangeDigest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Record {
			return Record{IsWithdrawal: rapid.Bool().Draw(t, "isWithdrawal"), Receipt: identity.Receipt{
				Signer: identity.PublicKey{rapid.ByteMax(5).Draw(t, "signer")},
				Epoch:  rapid.Uint64Max(3).Draw(t, "epoch"),
				Nonce:  identity.Nonce{rapid.Byte().Draw(t, "nonce")},
			}}
		}), 1, 30).Draw(t, "records")
		var original, permuted Group
		for index, record := range rapid.Permutation(records).Draw(t, "permutation") {
			original.merge(records[index], nil)
			permuted.merge(record, nil)
		}
		if original.computeDigest() != permuted.computeDigest() {
			t.Fatalf("%+v differs from %+v", original, permuted)
		}
	})
}

func TestSpillFlagsCoarsenWithoutLosingKeys(t *testing.T) {
	var flags, added SpillFlags
	for index := range 3 * MaxSpillFlags {
		position := keyspace.GetPosition(makeKey(index))
		added = append(added, SpillFlag{keyspace.Range{First: position, Last: position}, uint8(index % 11)})
		flags = flags.add(added[index:])
		if len(flags) != min(index+1, MaxSpillFlags) {
			t.Fatalf("%d flags after %d additions", len(flags), index+1)
		}
	}
	for _, flag := range added {
		if !flags.implies(flag) {
			t.Fatalf("flag %+v was lost", flag)
		}
	}
}

func TestCorruptPageNeverGivesFalseAnswer(t *testing.T) {
	const keyCount = 60
	table := openTable(t, Config{})
	for index := range keyCount {
		requireSuccess(t, table.Add(makeReceipts(makeKey(index), 5)))
	}
	requireSuccess(t, table.SaveState("state", []byte("value"), 0))
	requireSuccess(t, table.Close())
	intact, err := os.ReadFile(table.config.Path)
	requireSuccess(t, err)
	random, replacedCount := rand.NewChaCha8([32]byte{}), 0
	for offset := 0; offset < len(bytes.TrimRight(intact, "\x00")); offset += 2048 {
		damaged := slices.Clone(intact)
		_, _ = random.Read(damaged[offset : offset+200])
		requireSuccess(t, os.WriteFile(table.config.Path, damaged, 0o600))
		reopened := openTable(t, table.config)
		if state, _ := reopened.LoadState("state"); state == nil {
			replacedCount++
		} else {
			for index := range keyCount {
				if entry := reopened.Find(makeKey(index)); len(entry.Holders) != 5 && entry.Err == nil {
					t.Fatalf("damage at offset %d: key %d has %d holders", offset, index, len(entry.Holders))
				}
			}
		}
		requireSuccess(t, reopened.Close())
	}
	if replacedCount == 0 {
		t.Error("no damage was detected")
	}
}

func TestCorruptionWhileOpenReplacesDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := openTable(t, Config{})
		requireSuccess(t, table.Add(makeReceipts(makeKey(0), 5)))
		file, err := os.OpenFile(table.config.Path, os.O_WRONLY, 0)
		requireSuccess(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, 16*os.Getpagesize()), 2*int64(os.Getpagesize()))
		requireSuccess(t, errors.Join(err, file.Close()))
		if entry := table.Find(makeKey(0)); entry.Err == nil {
			t.Fatalf("Find on a corrupt database = %+v", entry)
		}
		synctest.Wait()
		if table.GetGeneration() != 1 || table.CountRecords() != 0 {
			t.Errorf("generation %d with %d records, expected 1 with 0", table.GetGeneration(), table.CountRecords())
		}
		if err := table.SaveState("state", []byte("value"), 0); !errors.Is(err, ErrUnavailable) {
			t.Errorf("SaveState for the old generation: %v", err)
		}
		requireSuccess(t, table.Add(makeReceipts(makeKey(0), 5)))
	})
}

// slowFS delays every commit by a second, and fails it while isFull is set.
type slowFS struct {
	disk.FS
	isFull atomic.Bool
}

func (s *slowFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	time.Sleep(time.Second)
	if s.isFull.Load() {
		return nil, syscall.ENOSPC
	}
	return s.FS.OpenFile(path, flag, mode)
}

func TestSlowAndFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := &slowFS{FS: disk.OS}
		table, start := openTable(t, Config{FS: fileSystem}), time.Now()
		var group sync.WaitGroup
		for index := range 50 {
			group.Go(func() { _ = table.Add(makeReceipts(makeKey(index), 1)) })
		}
		synctest.Wait()
		if entry := table.Find(makeKey(0)); len(entry.Holders) != 0 || time.Since(start) != 0 {
			t.Errorf("Find during a commit = %+v after %v", entry, time.Since(start))
		}
		group.Wait()
		if table.CountRecords() != 50 || time.Since(start) != time.Second {
			t.Errorf("%d records after %v, expected 50 in one commit", table.CountRecords(), time.Since(start))
		}
		fileSystem.isFull.Store(true)
		if err := table.Add(makeReceipts(makeKey(50), 1)); !errors.Is(err, ErrFull) {
			t.Errorf("Add on a full disk: %v, expected ErrFull", err)
		}
		requireSuccess(t, table.AddSpillFlag(makeKey(50), 3))
		if !table.Find(makeKey(50)).Spilled {
			t.Error("the spill flag was not stored on a full disk")
		}
	})
}

func FuzzDecodeGroups(f *testing.F) {
	f.Add(AppendGroup(nil, Group{Records: []Record{{}, {Receipt: identity.Receipt{Signer: identity.PublicKey{1}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		groups, err := DecodeGroups(data)
		var encoded []byte
		for _, group := range groups {
			encoded = AppendGroup(encoded, group)
		}
		if err == nil && !bytes.Equal(encoded, data) {
			t.Fatalf("%x encodes back as %x", data, encoded)
		}
	})
}

func FuzzUnmarshalSpillFlags(f *testing.F) {
	f.Add(make([]byte, SpillFlagSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		var flags SpillFlags
		if flags.UnmarshalBinary(data) != nil {
			return
		}
		merged := SpillFlags{}.add(flags)
		for _, flag := range flags {
			if !merged.implies(flag) {
				t.Fatalf("flag %+v was lost", flag)
			}
		}
	})
}
