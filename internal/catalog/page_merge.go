package catalog

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// chooseLast returns the position up to which two complete tables have answered, so that one faulty
// table can neither skip entries nor stall the listing. With fewer than tableCount, all have to.
func (p *pageSearch) chooseLast() uint64 {
	slices.Sort(p.completeEnds)
	if p.hasEnoughAnswers() {
		return p.completeEnds[1]
	}
	last := slices.MinFunc(p.answers, func(a, b tableAnswer) int { return cmp.Compare(a.Last, b.Last) }).Last
	// Other tables are closer to the keys outside the subtree that the 20 closest share. A short lookup
	// does not show that there are none, because dead nodes shorten it too.
	var commonBits []int
	for id := range p.isAsked {
		commonBits = append(commonBits, bits.LeadingZeros64(keyspace.GetPosition(id)^p.First))
	}
	slices.Sort(commonBits)
	return min(last, keyspace.NewPrefix(p.First, commonBits[max(len(commonBits)-routing.NeighborhoodSize, 0)]).Last)
}

// decodeStatements returns the distinct statements of all answers that have a valid signature.
func (p *pageSearch) decodeStatements() (statements []*statement) {
	isSeen := make(map[string]bool)
	for _, answer := range p.answers {
		for _, encoded := range answer.Statements {
			if isSeen[string(encoded)] {
				continue
			}
			isSeen[string(encoded)] = true
			if decoded, err := p.verifier.decodeStatement(encoded); err == nil {
				statements = append(statements, &decoded)
			}
		}
	}
	return statements
}

// listUndelivered returns the chunks in covered that some table could not fetch, and that no other has delivered.
func (p *pageSearch) listUndelivered(covered keyspace.Set, delivered []*statement) (candidates []candidate) {
	isDelivered := make(map[chunk.Key]bool)
	for _, s := range delivered {
		key, _ := s.getChunkKey()
		isDelivered[key] = true
	}
	senders := make(map[wire.CatalogChunk][]identity.NodeID)
	for _, answer := range p.answers {
		for _, unavailable := range answer.Unavailable {
			isCandidate := IsEntrySize(unavailable.Size) && covered.Contains(keyspace.GetPosition(unavailable.Key))
			if isCandidate && !isDelivered[unavailable.Key] && !slices.Contains(senders[unavailable], answer.sender) {
				senders[unavailable] = append(senders[unavailable], answer.sender)
			}
		}
	}
	for unavailable, ids := range senders {
		// One table among several cannot make a name time out.
		candidates = append(candidates, candidate{CatalogChunk: unavailable, isUnauthorized: p.IsResolution && len(ids) == 1 && len(p.answers) >= tableCount})
	}
	return candidates
}

// mergeAnswers fills in the entries and chunks up to page.Last.
func (p *pageSearch) mergeAnswers(ctx context.Context, page *Page) {
	covered := keyspace.Set{{First: p.First, Last: page.Last}}
	statements := p.decodeStatements()
	undelivered := p.removeTakenDown(p.listUndelivered(covered, statements), p.CatalogFilter)
	// The marks tell a resolver whether it needs an entry that the tables could not fetch.
	if !p.IsLatestOnly || p.IsExhaustive {
		var fetched []*statement
		fetched, undelivered = p.loadCandidates(ctx, undelivered, 2*fetchTimeout)
		statements = append(statements, fetched...)
	}
	for _, missing := range undelivered {
		if !missing.isUnauthorized && !slices.Contains(page.Unavailable, missing.Key) {
			page.Unavailable = append(page.Unavailable, missing.Key)
		}
	}
	for _, selected := range selectStatements(statements, p.CatalogQuery) {
		if covered.Overlaps(keyspace.Set{selected.getKeyRange()}) {
			entry := selected.applyRevocations(p.Authorizer.GetRevocationSet())
			page.Entries = append(page.Entries, entry)
			if key, isValid := selected.getChunkKey(); isValid && p.IncludeChunks {
				page.Chunks = append(page.Chunks, EntryChunk{Entry: entry, Key: key})
			}
		}
	}
}
