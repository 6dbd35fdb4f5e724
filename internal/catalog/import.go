package catalog

import (
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/voter"
)

// The writers of format 1 recorded facts about a name as pairs of marks, which the import reads once. The subject
// of each fact is an edition of one encoding of a name, the key of an entry's chunk, or the entry itself.
const (
	// factEdition: a saved entry has this edition or a later one.
	factEdition = "catalog-edition/1"
	// factReservation: a writer may have sent an entry with this edition. The first writers reserved nothing.
	factReservation = "catalog-reservation/1"
	// factSkip: the writer of a later edition has supplied factEdition for this one.
	factSkip = "catalog-skip/1"
	// factPublication: an entry with exactly this edition may have been acknowledged.
	factPublication = "catalog-publication/1"
	// factRepublication: a writer found no entry with this edition, and published the one before it again.
	factRepublication = "catalog-republication/1"
	// factAttempt: the writer of this chunk reserved its edition. factCompletion: it may have been acknowledged.
	factAttempt, factCompletion = "catalog-attempt/1", "catalog-completion/1"
	// factSupersession: a later publication has replaced this chunk.
	factSupersession = "catalog-supersession/1"
	// factAcceptance: the voters, which refuse revoked keys, have accepted this entry.
	factAcceptance = "catalog-acceptance/1"
)

// maxProbedEditionCount bounds the consecutive numbers without an entry whose marks are read.
const maxProbedEditionCount = 256

// deriveMarks returns the pair of a fact about e, or about another edition of its encoding.
func (e *foundEntry) deriveMarks(fact string, edition uint64) [2]chunk.Key {
	name := []byte(lowerCase(e.Publisher) + "/" + lowerCase(e.Name))
	var subject []byte
	switch fact {
	case factAttempt:
		subject = e.chunkKey[:]
	case factSupersession:
		subject = slices.Concat(e.chunkKey[:], name)
	case factAcceptance:
		subject = slices.Concat(e.payload, []byte(e.PublicKey))
	default:
		subject = append(binary.BigEndian.AppendUint64(nil, edition), name...)
	}
	return deriveMarks(fact, subject, e.getAddress())
}

// deriveMarks returns a pair in the shard of address.
func deriveMarks(fact string, subject []byte, address chunk.Key) (pair [2]chunk.Key) {
	for index := range pair {
		pair[index] = identity.DeriveStatementKey(fact, append([]byte{byte(index)}, subject...))
		pair[index][0] = address[0]&0xf0 | pair[index][0]&0x0f
	}
	return pair
}

// importer gives each name the edition that the readers of format 1 resolved it to.
type importer struct {
	ctx      context.Context
	findMark func(context.Context, chunk.Key) (bool, error)
	// err is that of the first failed lookup, after which all results are meaningless.
	err error
}

func (m *importer) hasMarks(pair [2]chunk.Key) bool {
	for _, key := range pair {
		if m.err != nil {
			return false
		}
		isMarked, err := m.findMark(m.ctx, key)
		if m.err = err; !isMarked {
			return false
		}
	}
	return true
}

func (m *importer) hasFact(fact string, e *foundEntry) bool {
	return m.hasMarks(e.deriveMarks(fact, e.Edition))
}

func (m *importer) hasLostMarks(e *foundEntry) bool {
	return m.hasMarks(voter.GetLossMarks(e.getAddress()))
}

// isAbandoned reports whether a chunk is known to be of an interrupted publication.
func (m *importer) isAbandoned(key chunk.Key) bool {
	hasChunkFact := func(fact string) bool { return m.hasMarks(deriveMarks(fact, key[:], key)) }
	return hasChunkFact(factAttempt) && !hasChunkFact(factCompletion)
}

// isSuperseded reports whether a publication under the encoding of name has replaced a chunk.
func (m *importer) isSuperseded(key chunk.Key, name Entry) bool {
	return m.hasFact(factSupersession, &foundEntry{statement: statement{Entry: name, magic: magicEntry1}, chunkKey: key})
}

// judgeHistory sets the standing of entries of format 1, and returns the editions that are known to be missing.
func (m *importer) judgeHistory(h history) (lostEditions []uint64) {
	encodings := groupBy(h, func(e *foundEntry) chunk.Key { return e.getAddress() })
	for _, encoding := range encodings {
		m.judgeRevokedEntries(encoding)
		m.judgeLastEntry(encoding)
		for _, siblings := range groupBy(encoding.listCandidates(), func(e *foundEntry) uint64 { return e.Edition }) {
			m.selectSibling(siblings)
		}
		lostEditions = append(lostEditions, m.listLostEditions(encoding)...)
	}
	m.selectEncoding(h)
	return lostEditions
}

func (m *importer) judgeRevokedEntries(encoding history) {
	for _, e := range encoding {
		switch {
		case !e.IsRevoked || m.hasFact(factAcceptance, e):
		case m.hasLostMarks(e) && !m.isAbandoned(e.chunkKey) && !m.hasFact(factSupersession, e):
			e.lowerStanding(standingUnattested)
		default:
			e.lowerStanding(standingIgnored)
		}
	}
}

// judgeLastEntry covers the interrupted publication of a writer without reservations, which a later one may have missed.
func (m *importer) judgeLastEntry(encoding history) {
	candidates := encoding.listCandidates()
	if len(candidates) == 0 {
		return
	}
	last := candidates.getLast()
	isAccepted := func(e *foundEntry) bool { return m.hasFact(factAcceptance, e) }
	editions := groupBy(candidates, func(e *foundEntry) uint64 { return e.Edition })
	siblings := editions[len(editions)-1]
	if slices.ContainsFunc(siblings, isAccepted) || m.hasFact(factAttempt, last) {
		return
	}
	limit := standingValid
	switch isRepublished := m.hasFact(factRepublication, last); {
	case isRepublished && !m.hasFact(factEdition, last) && !m.hasLostMarks(last):
		limit = standingIgnored
	case isRepublished:
		limit = standingAmbiguous
	case !m.hasFact(factReservation, last):
		// An abandoned sibling of the last accepted edition may be what this entry continues.
		for _, earlier := range slices.Backward(editions) {
			if accepted := earlier.filter(isAccepted); len(accepted) > 0 {
				if len(accepted) < len(earlier) {
					limit = standingAmbiguous
				}
				break
			}
		}
	}
	for _, e := range candidates {
		if e.Edition == last.Edition {
			e.lowerStanding(limit)
		}
	}
}

// selectSibling prefers, among entries of one edition, an accepted one, and then the greatest CID.
func (m *importer) selectSibling(siblings history) {
	best := siblings
	if len(siblings) > 1 {
		if accepted := siblings.filter(func(e *foundEntry) bool { return m.hasFact(factAcceptance, e) }); len(accepted) > 0 {
			best = accepted
		}
	}
	for _, e := range siblings {
		if e != best.getLast() {
			e.lowerStanding(standingIgnored)
		}
	}
}

// listLostEditions returns the highest number that may have been acknowledged in each run without an entry.
func (m *importer) listLostEditions(encoding history) (editions []uint64) {
	hasEditionFact := func(fact string, edition uint64) bool { return m.hasMarks(encoding[0].deriveMarks(fact, edition)) }
	isLost := func(edition uint64) bool {
		return hasEditionFact(factEdition, edition) && (!hasEditionFact(factSkip, edition) || hasEditionFact(factPublication, edition))
	}
	var previousEdition uint64
	// A revoked key can have injected an entry with the number of a lost one.
	isGenuine := func(e *foundEntry) bool {
		return e.standing > standingIgnored || !e.IsRevoked || m.hasFact(factAcceptance, e)
	}
	for _, e := range encoding.filter(isGenuine) {
		for edition := e.Edition - 1; edition > previousEdition && e.Edition-edition <= maxProbedEditionCount; edition-- {
			if isLost(edition) {
				editions = append(editions, edition)
				break
			}
		}
		previousEdition = e.Edition
	}
	lastMarked := previousEdition
	for lastMarked-previousEdition < maxProbedEditionCount && hasEditionFact(factEdition, lastMarked+1) {
		lastMarked++
	}
	if lastMarked > previousEdition {
		editions = append(editions, lastMarked)
	}
	return editions
}

// selectEncoding joins the histories of several encodings. Writers without reservations numbered each one separately,
// and their readers preferred the one in NFC. Names that only Fold makes equal have no order.
func (m *importer) selectEncoding(h history) {
	heads := h.listHeads()
	if len(heads) < 2 {
		return
	}
	if len(groupBy(heads, func(e *foundEntry) string { return foldLetters(e.Name) })) > 1 {
		heads.markConflict()
		return
	}
	selected := heads.getLast()
	isPreferred := func(e *foundEntry) bool {
		return norm.NFC.IsNormalString(e.Publisher+"/"+e.Name) && !m.hasFact(factSupersession, e) && !m.hasFact(factAttempt, e)
	}
	if preferred := heads.filter(isPreferred); len(preferred) > 0 && preferred.getLast() != selected {
		if m.hasLostMarks(preferred.getLast()) {
			heads.markConflict()
			return
		}
		selected = preferred.getLast()
	}
	for _, e := range h {
		if e.Edition >= selected.Edition && e.getAddress() != selected.getAddress() {
			e.lowerStanding(standingIgnored)
		}
	}
}
