package catalog

import (
	"cmp"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// lostEditionGap puts the placeholder of a lost chunk, whose edition is unknown, above any number that it is likely
// to have. The next publication then stays the latest, even if the chunk reappears.
const lostEditionGap = 1000

// history has the entries of one name, in ascending order, that a rebuild has found or that the voters store.
type history []*foundEntry

func (h history) sort() {
	slices.SortFunc(h, func(a, b *foundEntry) int { return compareEditions(a.Entry, b.Entry) })
}

func (h history) filter(isKept func(*foundEntry) bool) history {
	return slices.DeleteFunc(slices.Clone(h), func(e *foundEntry) bool { return !isKept(e) })
}

// listCandidates returns the entries that the name can resolve to, or that make it time out.
func (h history) listCandidates() history {
	return h.filter(func(e *foundEntry) bool { return e.standing > standingIgnored && !e.IsVoid })
}

// groupBy keeps the order within each group, and orders the groups by their first entries.
func groupBy[Key comparable](h history, getKey func(*foundEntry) Key) (groups []history) {
	indexes := make(map[Key]int)
	for _, e := range h {
		key := getKey(e)
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], e)
	}
	return groups
}

func (h history) getLast() *foundEntry { return h[len(h)-1] }

// lowerStanding leaves a stored entry as it is.
func (e *foundEntry) lowerStanding(limit standing) {
	if !e.isStored {
		e.standing = min(e.standing, limit)
	}
}

// removeJumps applies maxEditionGap, as the voters do to the entries that they accept.
func (h history) removeJumps() history {
	var previousEdition uint64
	for _, e := range h {
		if e.Edition > previousEdition+maxEditionGap {
			e.lowerStanding(standingOutOfRange)
		}
		if e.standing != standingOutOfRange {
			previousEdition = e.Edition
		}
	}
	return h.filter(func(e *foundEntry) bool { return e.standing != standingOutOfRange })
}

func isValidInFormat2(e *foundEntry) bool {
	return e.magic == magicEntry2 && e.standing == standingValid && (e.isStored || !e.IsRevoked)
}

// ignoreLateImports covers the entries of format 1 that the import has missed. Each entry of format 2 is later.
func (h history) ignoreLateImports() {
	first := slices.IndexFunc(h, isValidInFormat2)
	for _, e := range h {
		if first >= 0 && e.magic == magicEntry1 && e.Edition >= h[first].Edition {
			e.lowerStanding(standingIgnored)
		}
	}
}

// judgeWithoutMarks sets the standing of the entries that the voters do not store from their chunks alone. Wherever
// those do not show the latest edition, the name times out.
func (h history) judgeWithoutMarks() {
	for _, e := range h {
		if e.IsRevoked {
			e.lowerStanding(standingUnattested)
		}
	}
	for _, siblings := range groupBy(h.listCandidates(), func(e *foundEntry) uint64 { return e.Edition }) {
		highest := slices.MaxFunc(siblings, func(a, b *foundEntry) int { return cmp.Compare(a.standing, b.standing) }).standing
		rivals := siblings.filter(func(e *foundEntry) bool { return e.standing == highest })
		rivals.markConflict()
		for _, e := range siblings {
			if !slices.Contains(rivals, e) {
				e.lowerStanding(standingIgnored)
			}
		}
	}
	if !slices.ContainsFunc(h, isValidInFormat2) {
		h.listHeads().markConflict()
	}
}

// listEncodings returns the encodings of the name at whose addresses it is likely to have chunks.
func (h history) listEncodings() (names []Entry) {
	for _, encoding := range groupBy(h, func(e *foundEntry) chunk.Key { return e.getAddress() }) {
		names = append(names, encoding[0].listEncodings()...)
	}
	return names
}

// listHeads returns the last candidate at each address. Each encoding of a name had its own address in format 1.
func (h history) listHeads() (heads history) {
	for _, encoding := range groupBy(h.listCandidates(), func(e *foundEntry) chunk.Key { return e.getAddress() }) {
		heads = append(heads, encoding.getLast())
	}
	heads.sort()
	return heads
}

// markConflict takes entries of which any can be the latest.
func (h history) markConflict() {
	if slices.ContainsFunc(h, func(e *foundEntry) bool { return e.CID != h[0].CID }) {
		for _, e := range h {
			e.lowerStanding(standingAmbiguous)
		}
	}
}
