package routing

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

func signRecord(signer identity.KeyPair, sequence uint64, weight uint8, port uint16) identity.SignedRecord {
	address := netip.AddrPortFrom(netip.MustParseAddr("11.0.0.1"), port)
	return signer.SignRecord(identity.NetworkID{}, identity.Record{Key: signer.Public(), Sequence: sequence, Weight: weight, Address: address})
}

func corruptSignature(signed identity.SignedRecord) identity.SignedRecord {
	signed[len(signed)-1] ^= 1
	return signed
}

func mergeRecords(table *Table, isPassedOn bool, records ...identity.SignedRecord) {
	table.MergeRecords(identity.NetworkID{}, records, isPassedOn, func(*identity.Record) bool { return true })
}

func TestAuthenticRecordReplacesAForgedOneAndIsPassedOn(t *testing.T) {
	owner := identity.GenerateKeyPair()
	authentic := signRecord(owner, 5, 1, 1)
	for name, forged := range map[string]identity.SignedRecord{
		"weight": signRecord(owner, 5, 9, 1), "address": signRecord(owner, 5, 1, 2), "sequence": signRecord(owner, 99, 1, 1),
	} {
		synctest.Test(t, func(t *testing.T) {
			table := NewTable(identity.NodeID{}, WideBucketWidth)
			mergeRecords(table, true, corruptSignature(forged))
			since := time.Now()
			time.Sleep(time.Second)
			mergeRecords(table, true, authentic)
			mergeRecords(table, true, forged)
			if changes := table.ListChanges(since).Records; len(changes) != 1 || !bytes.Equal(changes[0], authentic) {
				t.Errorf("forged %s: the changes are %x, expected the authentic record", name, changes)
			}
		})
	}
}

func TestLateRecordDoesNotReplaceAnUnverifiedLaterOne(t *testing.T) {
	owner, table := identity.GenerateKeyPair(), NewTable(identity.NodeID{}, WideBucketWidth)
	mergeRecords(table, true, signRecord(owner, 2, 7, 1))
	mergeRecords(table, true, signRecord(owner, 1, 1, 1))
	if known, _ := table.Find(owner.Public().ID()); known.Sequence != 2 {
		t.Errorf("sequence %d, expected 2", known.Sequence)
	}
}

func TestForgedRecordMovesNoLiveNode(t *testing.T) {
	owner, table := identity.GenerateKeyPair(), NewTable(identity.NodeID{}, WideBucketWidth)
	mergeRecords(table, false, signRecord(owner, 1, 1, 1))
	mergeRecords(table, false, signRecord(owner, 2, 7, 1))
	mergeRecords(table, false, corruptSignature(signRecord(owner, 3, 1, 2)))
	if known, _ := table.Find(owner.Public().ID()); known.Weight != 7 || known.Address.Port() != 1 {
		t.Errorf("entry %+v, expected weight 7 and port 1", known)
	}
}

func makeJoinRecords(count int) (joins, updates []identity.SignedRecord) {
	for range count {
		owner := identity.GenerateKeyPair()
		joins = append(joins, signRecord(owner, 1, 1, 1))
		updates = append(updates, signRecord(owner, 2, 2, 1))
	}
	return joins, updates
}

func TestBatchesOfRecordsKeepTheTableSorted(t *testing.T) {
	self := identity.GenerateKeyPair()
	table := NewTable(self.Public().ID(), WideBucketWidth)
	joins, _ := makeJoinRecords(200)
	for batch := range slices.Chunk(joins, 30) {
		mergeRecords(table, true, append(slices.Concat(batch, batch), signRecord(self, 1, 1, 1))...)
	}
	if len(table.entries) != len(joins) || !slices.IsSortedFunc(table.entries, compareEntries) {
		t.Errorf("%d entries, expected %d in order of ID", len(table.entries), len(joins))
	}
}

// BenchmarkMassJoin is one table's work when 14,000 nodes join, and then each advertise their uplink.
func BenchmarkMassJoin(b *testing.B) {
	joins, updates := makeJoinRecords(14_000)
	for name, isPassedOn := range map[string]bool{"reachable": true, "client": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				table := NewTable(identity.NodeID{}, WideBucketWidth)
				for batch := range slices.Chunk(slices.Concat(joins, updates), 1400) {
					mergeRecords(table, isPassedOn, batch...)
				}
			}
		})
	}
}
