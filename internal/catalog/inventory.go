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
// the result also covers the entries that this node has records of, and can fetch before ctx ends. It may omit all
// but the lowest query.Limit positions.
func (s *Service) ListMarkPositions(ctx context.Context, r keyspace.Range, query voter.InventoryQuery) (positions []uint64) {
	addPositions := func(marks []chunk.Key) {
		for _, mark := range marks {
			if position := keyspace.GetPosition(mark); (keyspace.Set{r}).Contains(position) {
				positions = append(positions, position)
			}
		}
		if query.Limit > 0 && len(positions) > 2*query.Limit {
			slices.Sort(positions)
			positions = positions[:query.Limit]
		}
	}
	histories := make(map[string][]Entry)
	addMarks := func(entry *statement) {
		marks := s.listRestorableMarks(entry, query)
		addPositions(marks)
		if len(marks) > 0 {
			name := FoldName(entry.Publisher, entry.Name)
			histories[name] = append(histories[name], Entry{Publisher: entry.Publisher, Name: entry.Name, Edition: entry.Edition})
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
	for _, history := range histories {
		visitMissingEditions(history, addPositions)
		query.OnProgress()
	}
	return positions
}

// visitMissingEditions passes to visit the edition marks of up to maxUnmarkedEditions numbers below each entry of one
// name, unless history has them. A reader checks only the number after its entry, so a gap would hide all later editions.
// For that reason it also passes the first number of a longer gap.
func visitMissingEditions(history []Entry, visit func(marks []chunk.Key)) {
	slices.SortFunc(history, compareEditions)
	var previousEdition uint64
	for _, entry := range history {
		if entry.Edition-previousEdition > maxUnmarkedEditions+1 {
			visit(entry.getEditionMarks(previousEdition + 1).appendTo(nil))
		}
		for edition := max(previousEdition+1, entry.Edition-min(entry.Edition, maxUnmarkedEditions)); edition < entry.Edition; edition++ {
			visit(entry.getEditionMarks(edition).appendTo(nil))
		}
		previousEdition = entry.Edition
	}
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
