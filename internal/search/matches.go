package search

import (
	"slices"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// matchedWork is shared by the matches of one work.
type matchedWork struct {
	catalog.Entry
	id                 int64
	root, contextTerms string
	isTree             bool
	// isHidden means that the work is void or blocked as a whole.
	isHidden atomic.Bool
}

// match is a work, or one of its files if file has a name.
type match struct {
	rowID int64
	work  *matchedWork
	file  manifest.Entry
}

func (m match) buildResult() Result {
	result := NewResult(m.work.Entry)
	if m.file.Name != "" {
		result.Path = m.file.Path()
		result.PathBase64 = manifest.EncodeNonUTF8Name(result.Path)
		result.Size = m.file.Content.Size
	}
	return result
}

// matchReader turns row IDs into matches. It reads each work and page once.
type matchReader struct {
	revocations *identity.RevocationSet
	works       map[int64]*matchedWork
	// worksByPage has nil for a page of another edition.
	worksByPage map[int64]*matchedWork
	blocks      map[int64][]manifest.Entry
}

func newMatchReader(revocations *identity.RevocationSet) *matchReader {
	return &matchReader{revocations: revocations, works: make(map[int64]*matchedWork), worksByPage: make(map[int64]*matchedWork), blocks: make(map[int64][]manifest.Entry)}
}

// readMatches leaves out those that are known to be hidden.
func (r *matchReader) readMatches(tx transaction, selected tier, rowIDs []int64) (matches []match, err error) {
	for _, rowID := range rowIDs {
		m, id := match{rowID: rowID}, getDocumentID(rowID)
		switch {
		case selected.isOfFiles():
			m.work, m.file, err = r.readFile(tx, id)
		case selected != tierRecentWork:
			m.work, err = r.readWork(tx, id)
		default:
			if err = tx.scanRow("SELECT id FROM works WHERE entry != '' AND position = ?", []any{rowID}, &id); err == nil {
				m.work, err = r.readWork(tx, id)
			}
		}
		if err != nil {
			return nil, err
		}
		if m.work != nil && !m.work.isHidden.Load() {
			matches = append(matches, m)
		}
	}
	return matches, nil
}

// listHiddenWorks returns the IDs of the hidden works whose files have matched.
func (r *matchReader) listHiddenWorks() (ids []int64) {
	for _, matched := range r.worksByPage {
		if matched != nil && matched.isHidden.Load() {
			ids = append(ids, matched.id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *matchReader) readWork(tx transaction, id int64) (*matchedWork, error) {
	if matched, isRead := r.works[id]; isRead {
		return matched, nil
	}
	w, err := tx.getWork(id)
	if err != nil {
		return nil, err
	}
	entry, err := decodeEntry(w.encodedEntry)
	if err != nil {
		return nil, err
	}
	matched := &matchedWork{id: id, Entry: entry.WithRevocations(r.revocations), root: entry.CID.String(), contextTerms: buildContextTerms(entry), isTree: w.state == stateIndexedTree}
	matched.isHidden.Store(w.encodedEntry == "" || matched.IsVoid)
	r.works[id] = matched
	return matched, nil
}

func (r *matchReader) readWorkOfPage(tx transaction, pageID int64) (*matchedWork, error) {
	if matched, isRead := r.worksByPage[pageID]; isRead {
		return matched, nil
	}
	p, err := tx.getPage(pageID)
	if err != nil {
		return nil, err
	}
	matched, err := r.readWork(tx, p.workID)
	if err != nil || p.root != matched.root || p.contextTerms != matched.contextTerms {
		matched = nil
	}
	r.worksByPage[pageID] = matched
	return matched, err
}

func (r *matchReader) readFile(tx transaction, id int64) (matched *matchedWork, file manifest.Entry, err error) {
	if matched, err = r.readWorkOfPage(tx, id>>fileIndexBits); matched == nil || matched.isHidden.Load() {
		return nil, file, err
	}
	index := id % blockLength
	block, isRead := r.blocks[id-index]
	if !isRead {
		if len(r.blocks) == maxProbeCount {
			clear(r.blocks)
		}
		block, err = tx.getBlock(id - index)
		r.blocks[id-index] = block
	}
	if index >= int64(len(block)) { // The page has been removed since an earlier transaction.
		return nil, file, err
	}
	return matched, block[index], nil
}
