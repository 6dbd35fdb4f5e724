package catalog

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/voter"
)

// One attempt fetches a random sample of up to maxRetriedChunkCount chunks.
const maxRetriedChunkCount, retryConcurrency = 1024, 16

// recovery replaces placeholders with the entries of their chunks, while the shard serves reads and writes.
//
// Publications that this voter has not seen yet have editions above their name's placeholders. No statement that a
// name can resolve to is therefore added above those.
type recovery struct {
	shard       uint8
	revocations *identity.RevocationSet
	findMark    func(context.Context, chunk.Key) (bool, error)
	hasLoss     func(ctx context.Context, lossKey chunk.Key) (bool, error)
	// placeholders has those with a chunk, by their keys.
	placeholders map[chunk.Key][]placeholder
	// fetched has the delivered chunks, with nil for one that is no entry.
	fetched map[chunk.Key]*statement
}

// Recover retries the chunks of placeholders. It is idempotent, and may run on several voters at once.
func (s *Service) Recover(ctx context.Context, request voter.RecoveryRequest) error {
	r := recovery{
		shard: request.Shard, revocations: s.Authorizer.GetRevocationSet(), findMark: s.Voters.FindDerivedMark,
		hasLoss: headReader{readName: s.Voters.ReadName, getRevocations: s.Authorizer.GetRevocationSet}.hasLoss,
	}
	keys, err := r.indexPlaceholders(request.Placeholders)
	if err != nil {
		return err
	}
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(retryConcurrency)
	for _, key := range keys[:min(len(keys), maxRetriedChunkCount)] {
		group.Go(func() error {
			if result := s.fetchChunk(ctx, key); result.Err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				r.addChunk(s.verifier, key, result.Data)
			}
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	statements, err := r.listStatements(ctx, request.Stored)
	if err != nil {
		return err
	}
	return request.Add(statements)
}

// indexPlaceholders returns the keys of their chunks.
func (r *recovery) indexPlaceholders(statements [][]byte) (keys []chunk.Key, _ error) {
	r.placeholders, r.fetched = make(map[chunk.Key][]placeholder), make(map[chunk.Key]*statement)
	isListed := make(map[chunk.Key]bool)
	for _, data := range statements {
		s, err := parseStatement(data)
		if err != nil {
			return nil, err
		}
		if s.lostChunk == (chunk.Key{}) {
			continue
		}
		r.placeholders[s.lostKey] = append(r.placeholders[s.lostKey], placeholder{s.lostKey, s.lostChunk, s.Edition, s.isOfName})
		if !isListed[s.lostChunk] {
			isListed[s.lostChunk] = true
			keys = append(keys, s.lostChunk)
		}
	}
	return keys, nil
}

// addChunk takes the verified data of key.
func (r *recovery) addChunk(v verifier, key chunk.Key, data []byte) {
	r.fetched[key] = nil
	if s, err := v.decodeChunk(key, data); err == nil {
		r.fetched[key] = &s
	}
}

func (r *recovery) isMissing(p placeholder) bool {
	_, isFetched := r.fetched[p.Chunk]
	return !isFetched
}

// listStatements returns what to append, in an order in which every prefix gives right answers.
func (r *recovery) listStatements(ctx context.Context, stored iter.Seq2[[]byte, error]) (statements [][]byte, _ error) {
	histories := make(map[chunk.Key]history)
	var retractions [][]byte
	for key, placeholders := range r.placeholders {
		if placeholders[0].IsOfName && !slices.ContainsFunc(placeholders, r.isMissing) {
			histories[key] = nil
		}
		for _, p := range placeholders {
			s := r.fetched[p.Chunk]
			// This voter cannot store an entry of format 1 whose folded name is in another shard.
			if p.IsOfName || r.isMissing(p) || s != nil && getShard(s.GetKey()) != r.shard {
				continue
			}
			retractions = append(retractions, voter.EncodeRetraction(r.shard, p.encode()))
			if s != nil {
				histories[s.GetKey()] = nil
			}
		}
	}
	if err := r.loadHistories(histories, stored); err != nil {
		return nil, err
	}
	for key, h := range histories {
		added, err := r.recoverHistory(ctx, key, h)
		if err != nil {
			return nil, err
		}
		statements = append(statements, added...)
	}
	return append(statements, retractions...), nil
}

// loadHistories adds the stored and the fetched entries of each key of histories.
func (r *recovery) loadHistories(histories map[chunk.Key]history, stored iter.Seq2[[]byte, error]) error {
	if len(histories) == 0 {
		return nil
	}
	entries := make(map[chunk.Key]*foundEntry)
	add := func(e *foundEntry) {
		if h, isSelected := histories[e.GetKey()]; isSelected {
			e.applyRevocations(r.revocations)
			histories[e.GetKey()] = append(h, e)
			entries[chunk.Sum(e.signed)] = e
		}
	}
	for data, err := range stored {
		if err != nil {
			return err
		}
		s, err := parseStatement(slices.Clone(data))
		if err != nil {
			return err
		}
		if s.isEntry() {
			add(&foundEntry{statement: s, isStored: true})
		}
	}
	for key, s := range r.fetched {
		if s == nil {
			continue
		}
		if known := entries[chunk.Sum(s.signed)]; known != nil {
			known.chunkKey = key
			continue
		}
		e := &foundEntry{statement: *s, chunkKey: key}
		e.standing = standingValid
		add(e)
	}
	return nil
}

// recoverHistory returns the placeholders that the name needs, its new entries, and then the retractions.
func (r *recovery) recoverHistory(ctx context.Context, key chunk.Key, h history) (statements [][]byte, _ error) {
	var pending []placeholder
	if len(h) > 0 && h[0].Name != "" {
		h.sort()
		var placeholders []placeholder
		var err error
		if pending, placeholders, err = r.judgeName(ctx, key, h.removeJumps()); err != nil {
			return nil, err
		}
		statements = encodeNamePlaceholders(key, slices.Concat(pending, placeholders))
	}
	for _, e := range h {
		if !e.isStored {
			statements = append(statements, e.encodeRestored())
		}
	}
	// One voter has to have compared all of the name's chunks.
	if len(h) > 0 && !slices.ContainsFunc(pending, r.isMissing) {
		for _, data := range encodeNamePlaceholders(key, pending) {
			statements = append(statements, voter.EncodeRetraction(r.shard, data))
		}
	}
	return statements, nil
}

// judgeName sets the standings of the new entries. It returns the name's placeholders that end with their chunks, and
// those that only a later edition ends.
func (r *recovery) judgeName(ctx context.Context, key chunk.Key, h history) (pending, permanent []placeholder, err error) {
	stored := h.filter(func(e *foundEntry) bool { return e.isStored })
	pending = slices.Clone(r.placeholders[key])
	var maxEdition uint64
	for _, p := range pending {
		maxEdition = max(maxEdition, p.Edition)
	}
	if len(pending) == 0 && (len(stored) == 0 || stored[0].Edition > lostEditionGap) {
		maxEdition = lostEditionGap // The rebuild found no entry, so the placeholders of its chunks have covered the name.
	}
	hasDoubt := false
	for _, e := range h {
		if !e.isStored && e.Edition > maxEdition {
			e.lowerStanding(standingIgnored)
			hasDoubt = true
		}
	}
	if maxEdition == 0 {
		return nil, nil, nil // The import found that a later publication had replaced the chunk.
	}
	h = h.filter(func(e *foundEntry) bool { return e.Edition <= maxEdition })
	coveredNames := h.filter(func(e *foundEntry) bool { return e.isStored }).listEncodings()
	for _, name := range h.listEncodings() {
		lossKey := deriveNameLossKey(name.deriveAddress(lowerCase))
		for _, p := range r.placeholders[lossKey] {
			if !slices.ContainsFunc(pending, func(other placeholder) bool { return other.Chunk == p.Chunk }) {
				pending = append(pending, placeholder{Chunk: p.Chunk, Edition: maxEdition})
			}
		}
		if getShard(lossKey) != r.shard && !slices.Contains(coveredNames, name) {
			hasLoss, err := r.hasLoss(ctx, lossKey)
			if err != nil {
				return nil, nil, err
			}
			hasDoubt = hasDoubt || hasLoss
		}
	}
	h.ignoreLateImports()
	hasDoubt = hasDoubt || h.hasAmbiguousHead()
	h.judgeWithoutMarks()
	lostEditions, err := r.applyMarks(ctx, h)
	if hasDoubt {
		lostEditions = append(lostEditions, maxEdition)
	}
	for _, edition := range lostEditions {
		permanent = append(permanent, placeholder{Edition: min(edition, maxEdition)})
	}
	return pending, permanent, err
}

// cloneUnjudged returns copies of the entries, as a rebuild finds them in their chunks.
func (h history) cloneUnjudged() (copies history) {
	for _, e := range h {
		unjudged := *e
		unjudged.isStored, unjudged.standing = false, standingValid
		copies = append(copies, &unjudged)
	}
	return copies
}

// hasAmbiguousHead also detects the conflict of a new entry with a stored one, whose standing cannot change.
func (h history) hasAmbiguousHead() bool {
	candidates := h.listCandidates().cloneUnjudged()
	for _, e := range candidates {
		e.IsRevoked = false
	}
	candidates.judgeWithoutMarks()
	candidates = candidates.listCandidates()
	return len(candidates) > 0 && candidates.getLast().standing == standingAmbiguous
}

// applyMarks repeats the import of a name. Any publisher can have added marks since the first one, so they never
// select an edition: where they reject one, the name keeps timing out. It returns the editions that need a placeholder.
func (r *recovery) applyMarks(ctx context.Context, h history) (lostEditions []uint64, _ error) {
	if slices.ContainsFunc(h, isValidInFormat2) {
		return nil, nil
	}
	h = h.filter(func(e *foundEntry) bool { return e.magic == magicEntry1 })
	m, imported := importer{ctx: ctx, findMark: r.findMark}, h.cloneUnjudged()
	lostEditions = m.judgeHistory(imported)
	for index, e := range h {
		if e.standing <= standingAmbiguous || imported[index].standing >= e.standing {
			continue
		}
		e.lowerStanding(standingAmbiguous)
		if e.isStored && !e.IsVoid && e == h.listCandidates().getLast() {
			lostEditions = append(lostEditions, e.Edition+1)
		}
	}
	return lostEditions, m.err
}
