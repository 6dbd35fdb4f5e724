package catalog

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/voter"
)

// judgeConcurrency names read their marks at a time.
const judgeConcurrency = 256

// rebuild turns the chunks that a collector has found into the statements that the voters of a shard lack.
type rebuild struct {
	// findMark is nil if the voters were lost. Anyone may then have supplied the marks of format 1.
	findMark func(context.Context, chunk.Key) (bool, error)
	// entries includes those that the voters store.
	entries []*foundEntry
	// lostChunks has the undelivered chunks by deriveLossKey.
	lostChunks map[chunk.Key][]chunk.Key
}

// Rebuild adds the entries that the voters of a shard lack, from their chunks. It imports the entries of format 1,
// and restores all entries after the loss of the voters. It is idempotent.
func (s *Service) Rebuild(ctx context.Context, request voter.RebuildRequest) error {
	c := collector{Service: s, shard: request.Shard, candidates: make(map[chunk.Key]candidate)}
	lost, err := c.collectEntries(ctx, s.Voters.ListNodes)
	if err != nil {
		return err
	}
	r := rebuild{entries: c.entries}
	if !request.HasLostStatements {
		r.findMark = s.Voters.FindDerivedMark
	}
	if err := r.mergeStored(request.Stored, lost); err != nil {
		return err
	}
	statements, err := r.judgeEntries(ctx, s.Authorizer.GetRevocationSet())
	if err != nil {
		return err
	}
	if err := request.Add(statements); err != nil {
		return err
	}
	// These go last, because a repeated rebuild takes them to mean that the loss of their chunks is recorded.
	return request.Add(r.listChunkPlaceholders(request.Shard))
}

// mergeStored adds what the voters have to r.entries, and sets r.lostChunks to the part of lost that they do not explain.
func (r *rebuild) mergeStored(statements iter.Seq2[[]byte, error], lost map[chunk.Key]int) error {
	r.lostChunks = make(map[chunk.Key][]chunk.Key)
	for key, size := range lost {
		lossKey := deriveLossKey(key, uint8(size))
		r.lostChunks[lossKey] = append(r.lostChunks[lossKey], key)
	}
	removeLost := func(lossKey, key chunk.Key) {
		r.lostChunks[lossKey] = slices.DeleteFunc(r.lostChunks[lossKey], func(other chunk.Key) bool { return other == key })
	}
	// Chunks that differ in their padding have one entry.
	entries := make(map[chunk.Key]*foundEntry)
	for _, e := range r.entries {
		e.standing = standingValid
		entries[chunk.Sum(e.signed)] = e
	}
	for data, err := range statements {
		if err != nil {
			return err
		}
		stored, err := parseStatement(slices.Clone(data))
		if err != nil {
			return err
		}
		if !stored.isEntry() {
			removeLost(stored.lostKey, stored.lostChunk)
			continue
		}
		e := &foundEntry{statement: stored, isStored: true}
		id, lossKey := chunk.Sum(stored.signed), deriveNameLossKey(stored.getAddress())
		if found := entries[id]; found != nil {
			e.chunkKey = found.chunkKey
		} else if len(r.lostChunks[lossKey]) > 0 {
			removeLost(lossKey, chunk.Sum(stored.encodeChunk()))
		}
		entries[id] = e
	}
	r.entries = r.entries[:0]
	for _, e := range entries {
		r.entries = append(r.entries, e)
	}
	return nil
}

// judgeEntries returns the statements to add for r.entries.
func (r *rebuild) judgeEntries(ctx context.Context, revocations *identity.RevocationSet) ([][]byte, error) {
	for _, e := range r.entries {
		e.applyRevocations(revocations)
	}
	if m := (importer{ctx: ctx, findMark: r.findMark}); r.findMark != nil {
		for lossKey, keys := range r.lostChunks {
			r.lostChunks[lossKey] = slices.DeleteFunc(keys, m.isAbandoned)
		}
		if m.err != nil {
			return nil, m.err
		}
	}
	histories := groupBy(r.entries, func(e *foundEntry) chunk.Key { return e.GetKey() })
	added := make([][][]byte, len(histories))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(judgeConcurrency)
	for index, h := range histories {
		group.Go(func() (err error) {
			added[index], err = r.judgeHistory(ctx, h)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(added...), err
}

func (r *rebuild) judgeHistory(ctx context.Context, h history) (statements [][]byte, err error) {
	if h[0].Name != "" {
		if r.findMark != nil {
			// No voter has lost anything, so an edition of format 2 that they lack was never acknowledged.
			h = h.filter(func(e *foundEntry) bool { return e.isStored || e.magic == magicEntry1 })
		}
		h.sort()
		placeholders, err := r.judgeEditions(ctx, h.removeJumps())
		if err != nil {
			return nil, err
		}
		statements = encodeNamePlaceholders(h[0].GetKey(), placeholders)
	}
	for _, e := range h {
		if !e.isStored {
			statements = append(statements, e.encodeRestored())
		}
	}
	return statements, nil
}

// judgeEditions sets the standing of each entry of a name, and returns the chunks and editions of its placeholders.
func (r *rebuild) judgeEditions(ctx context.Context, h history) (placeholders []placeholder, err error) {
	h.ignoreLateImports()
	m := importer{ctx: ctx, findMark: r.findMark}
	switch {
	case r.findMark == nil:
		h.judgeWithoutMarks()
	case slices.ContainsFunc(h, isValidInFormat2):
		return nil, nil // The import is over.
	default:
		for _, edition := range m.judgeHistory(h) {
			placeholders = append(placeholders, placeholder{Edition: edition})
		}
	}
	for _, name := range h.listEncodings() {
		for _, key := range r.lostChunks[deriveNameLossKey(name.deriveAddress(lowerCase))] {
			if r.findMark == nil || !m.isSuperseded(key, name) {
				placeholders = append(placeholders, placeholder{Chunk: key, Edition: h.getLast().Edition + lostEditionGap})
			}
		}
	}
	return placeholders, m.err
}

func encodeNamePlaceholders(nameKey chunk.Key, placeholders []placeholder) (statements [][]byte) {
	for _, p := range placeholders {
		p.Key, p.IsOfName = nameKey, true
		statements = append(statements, p.encode())
	}
	return statements
}

// listChunkPlaceholders covers the names of which no entry was found.
func (r *rebuild) listChunkPlaceholders(shard uint8) (statements [][]byte) {
	for lossKey, keys := range r.lostChunks {
		for _, key := range keys {
			if getShard(key) == shard {
				statements = append(statements, placeholder{Key: lossKey, Chunk: key, Edition: lostEditionGap}.encode())
			}
		}
	}
	return statements
}
