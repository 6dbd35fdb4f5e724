package voter

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestRetractionRemovesOnlyAPlaceholder(t *testing.T) {
	log, subject := newStatementLog(), chunk.Key{0x35}
	addEdition := func(signer identity.PublicKey, edition uint64) []byte {
		data := []byte{byte(edition)}
		info := wire.StatementInfo{Subject: subject, Signer: signer, Edition: edition, Kind: wire.KindEdition}
		log.add(&wire.Statement{Data: data, ID: hashStatement(data), StatementInfo: info})
		return data
	}
	placeholders := [][]byte{addEdition(identity.PublicKey{}, 9), addEdition(identity.PublicKey{}, 8)}
	entry := addEdition(identity.PublicKey{1}, 2)
	for index, step := range []struct {
		target      []byte
		edition     uint64
		listedCount int
	}{{placeholders[0], 8, 2}, {placeholders[1], 2, 1}, {entry, 2, 1}} {
		data := EncodeRetraction(3, step.target)
		info, isBuiltIn := decodeBuiltIn(data)
		if !isBuiltIn || !info.NeedsTrust || getPosition(info.Subject).getShardIndex() != 3 {
			t.Fatalf("the retraction decodes to %+v, expected a statement of shard 3 that needs trust", info)
		}
		log.add(&wire.Statement{Data: data, ID: hashStatement(data), StatementInfo: info})
		highest, isFound := log.findEntry(subject, nil)
		edition, listedCount := log.records[highest].edition, len(log.createPage(&wire.LogQuery{MaxSize: maxPageSize}).Statements)
		if !isFound || edition != step.edition || listedCount != step.listedCount {
			t.Errorf("retraction %d: edition %d and %d listed statements, expected %d and %d", index, edition, listedCount, step.edition, step.listedCount)
		}
	}
	if count := len(log.createPage(&wire.LogQuery{MaxSize: maxPageSize, MaxEnd: 2}).Statements); count != 2 {
		t.Errorf("a listing that ends before the entry has %d statements, expected both placeholders", count)
	}
	if edition := log.getLastEdition(subject); edition != 9 {
		t.Errorf("the last edition is %d, expected 9", edition)
	}
}
