package voter

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func createLog(statements []wire.Statement) *statementLog {
	log := newStatementLog()
	for index := range statements {
		if !log.contains(&statements[index]) {
			log.add(&statements[index])
		}
	}
	return log
}

func generateStatements(random *rand.Rand, count int) (statements []wire.Statement) {
	for range count {
		statements = append(statements, createStatement(random.IntN(5), uint8(random.IntN(3)), wire.StatementKind(random.IntN(3)), random.Uint64N(12), random.Uint64N(2)))
	}
	return statements
}

func TestLogSearchesMatchALinearScan(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		statements := generateStatements(random, 1+random.IntN(100))
		log, claimed := createLog(statements), statements[0]
		cutoff := wire.Cutoff{Signer: identity.PublicKey{uint8(random.IntN(4))}, LastEdition: random.Uint64N(12)}
		var entry *wire.Statement
		var lastEdition uint64
		hasConflict := false
		for _, s := range statements {
			if s.Subject != claimed.Subject {
				continue
			}
			lastEdition = max(lastEdition, s.Edition)
			hasConflict = hasConflict || s.Edition == claimed.Edition && s.ID != claimed.ID
			isValid := s.Kind == wire.KindEdition && (s.Signer != cutoff.Signer || s.Edition <= cutoff.LastEdition)
			if isValid && (entry == nil || cmp.Or(cmp.Compare(s.Edition, entry.Edition), bytes.Compare(s.ID[:], entry.ID[:])) > 0) {
				entry = &s
			}
		}
		if index, isFound := log.findEntry(claimed.Subject, []wire.Cutoff{cutoff}); isFound != (entry != nil) || isFound && log.records[index].id != entry.ID {
			t.Fatalf("seed %d: findEntry returned %d and %t, expected %+v", seed, index, isFound, entry)
		}
		if log.getLastEdition(claimed.Subject) != lastEdition || log.hasConflict(claimed.Subject, wire.EditionClaim{Edition: claimed.Edition, ID: claimed.ID}) != hasConflict {
			t.Fatalf("seed %d: expected the last edition %d, and a conflict: %t", seed, lastEdition, hasConflict)
		}
	}
}

func TestPrefixesAreEqualExactlyForEqualSets(t *testing.T) {
	var statements []wire.Statement
	for nonce := range uint64(5 * sumInterval) {
		statements = append(statements, createStatement(0, 0, wire.KindListed, 0, nonce))
	}
	ordered := createLog(statements)
	const start, end = sumInterval + 3, 3 * sumInterval
	slices.Reverse(statements[start:end])
	reordered := createLog(statements)
	for count := range ordered.getCount() + 1 {
		if expected := count <= start || count >= end; reordered.hasPrefix(ordered.getPrefix(count)) != expected {
			t.Errorf("the logs share the prefix of %d statements: %t, expected %t", count, !expected, expected)
		}
	}
}

func TestEveryDamagedByteOfALogIsDetected(t *testing.T) {
	log := createLog(generateStatements(rand.New(rand.NewPCG(1, 1)), 4))
	contents := slices.Clone(log.file.pending)
	log.createWrite(0).finish(0)
	for offset := range contents {
		damaged := slices.Clone(contents)
		damaged[offset] ^= 0x10
		replayed := newStatementLog()
		replayed.replay(bytes.NewReader(damaged))
		page := log.createPage(&wire.LogQuery{MaxSize: maxPageSize, IsCopy: true})
		expected := log.getPrefix(uint32(offset / page.Statements[0].Size))
		if err := readStatements(bytes.NewReader(damaged), page.Statements); err == nil || replayed.getHead() != expected {
			t.Fatalf("after damage at offset %d, a read returns %v, and a start finds %d statements, expected %d", offset, err, replayed.getCount(), expected.Count)
		}
	}
}

func FuzzLogFile(f *testing.F) {
	f.Add(createLog(generateStatements(rand.New(rand.NewPCG(1, 1)), 4)).file.pending)
	f.Fuzz(func(t *testing.T, contents []byte) {
		log := newStatementLog()
		log.replay(bytes.NewReader(contents))
		if err := readStatements(bytes.NewReader(contents), log.createPage(&wire.LogQuery{MaxSize: maxPageSize, IsCopy: true}).Statements); err != nil {
			t.Errorf("a replayed statement is unreadable: %v", err)
		}
	})
}

func FuzzCursor(f *testing.F) {
	shard := new(clientShard)
	f.Add((&listing{shard: shard, ends: prefixSet{{Count: 3}}}).encodeCursor(7))
	f.Fuzz(func(t *testing.T, cursor []byte) {
		if l, _, err := newListing(shard, wire.LogQuery{}, cursor); err == nil {
			if err := checkStatementLimits(wire.ShardRequest{Log: l.createQuery(minPageSize)}); err != nil {
				t.Errorf("voters refuse the query of a valid cursor: %v", err)
			}
		}
	})
}

// BenchmarkLogOfOneShard reports the costs of a voter in a network with 5 million names, each with a reservation.
func BenchmarkLogOfOneShard(b *testing.B) {
	const nameCount, statementSize = 5_000_000 / ShardCount, 300
	var contents []byte
	for index := range 2 * nameCount {
		statement := createStatement(index/2, ownSigner, wire.StatementKind(index%2)*wire.KindEdition, 1, 0)
		statement.Data = append(statement.Data, make([]byte, statementSize-len(statement.Data))...)
		contents = appendStatementRecord(contents, &statement)
	}
	var log *statementLog
	heapBefore := measureHeap()
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			log = newStatementLog()
			log.replay(bytes.NewReader(contents))
		}
		b.ReportMetric((measureHeap()-heapBefore)/1e6, "heap-MB")
		b.ReportMetric(float64(len(contents))/1e6, "file-MB")
	})
	b.Run("resolve", func(b *testing.B) {
		for b.Loop() {
			subject := makeSubject(rand.IntN(nameCount))
			log.getLastEdition(subject)
			log.findEntry(subject, nil)
		}
	})
}
