package catalog

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// ListMarkPositions returns the positions within r of the marks of the entries that this node stores. A network
// repair restores marks from them. It does not reach holders behind NAT, so in a shard that may have lost marks,
// the result also covers the entries that this node has records of, and can fetch before ctx ends.
func (s *Service) ListMarkPositions(ctx context.Context, r keyspace.Range, query voter.InventoryQuery) (positions []uint64) {
	addMarks := func(entry *statement) {
		for _, mark := range s.listRestorableMarks(entry, query) {
			if position := keyspace.GetPosition(mark); (keyspace.Set{r}).Contains(position) {
				positions = append(positions, position)
			}
		}
	}
	shards := keyspace.Range{First: keyspace.NewPrefix(r.First, shardBits).First, Last: keyspace.NewPrefix(r.Last, shardBits).Last}
	isStored := make(map[keyTag]bool)
	for key := range s.Store.IterateKeys(shards.GetFirstKey()) {
		if keyspace.GetPosition(key) > shards.Last {
			break
		}
		if size, _ := s.Store.GetSize(key); !IsEntrySize(size) {
			continue
		}
		data, _ := s.Store.ReadBlocks(key, 0, 1, nil) // The other holders supply the marks of a damaged replica.
		query.OnProgress()
		if stored, err := s.verifier.decodeChunk(key, data); err == nil {
			isStored[getKeyTag(key)] = true
			addMarks(&stored)
		}
	}
	for _, shard := range keyspace.All.Split(1 << shardBits) {
		if shard.First >= shards.First && shard.Last <= shards.Last && !query.IsRecovered(shard.First) {
			s.visitIndexedEntries(ctx, shard, isStored, query.OnProgress, addMarks)
		}
	}
	return positions
}

// visitIndexedEntries omits the entries that no holder delivers, whose records make their names time out.
func (s *Service) visitIndexedEntries(ctx context.Context, keys keyspace.Range, isKnown map[keyTag]bool, onProgress func(), visit func(*statement)) {
	for query := (wire.CatalogQuery{First: keys.First, Last: keys.Last}); ctx.Err() == nil; {
		candidates, last, err := s.listCandidates(query, isKnown)
		if err != nil {
			return
		}
		onProgress()
		pageCtx, cancel := context.WithTimeout(ctx, answerTimeout)
		statements, _ := s.loadCandidates(pageCtx, slices.DeleteFunc(candidates, func(c candidate) bool { return c.isUnauthorized }), answerTimeout)
		cancel()
		onProgress()
		for _, delivered := range statements {
			visit(delivered)
		}
		if last == keys.Last {
			return
		}
		query.First = last + 1
	}
}

// listRestorableMarks never accepts the entry of a revoked key, which may have signed it after its revocation.
// Where marks may be lost, its edition marks make every release time out instead of returning an earlier edition.
func (s *Service) listRestorableMarks(entry *statement, query voter.InventoryQuery) []chunk.Key {
	state, isRecovered := entry.applyRevocations(s.Authorizer.GetRevocationSet()), query.IsRecovered(keyspace.GetPosition(entry.getAddress()))
	if entry.Name == "" || state.IsVoid || state.IsRevoked && isRecovered {
		return nil
	}
	marks := entry.getEditionMarks(entry.Edition).appendTo(nil)
	if state.IsRevoked {
		return marks
	}
	// Where no marks are lost, an entry without acceptance marks was abandoned, and must not compete with an acknowledged one.
	if !isRecovered {
		marks = entry.getAcceptanceMarks().appendTo(marks)
	}
	if !isRecovered && len(listEncodings(entry.Publisher, entry.Name)) > 1 {
		// A repair of the second release sets no flag of lost marks. The reservation then keeps joined encodings joined.
		marks = entry.getReservationMarks(entry.Edition).appendTo(marks)
	}
	return marks
}
