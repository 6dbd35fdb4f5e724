package search

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// A file's document ID is its page's ID, followed by its index among the page's files. A manifest has room for under 2^16 entries.
const (
	fileIndexBits = 16
	pageIDBits    = documentIDBits - fileIndexBits
	// blockLength is the number of files that are decoded to return one of them.
	blockLength = 32
	// pageOverhead is what a page counts toward its publisher's limit, besides its blocks and terms.
	pageOverhead = 512
)

var errOverLimit = errors.New("the publisher's paths exceed their share of the search index")

// page is a row of the table pages.
type page struct {
	id, workID                         int64
	cid, contextTerms, root, publisher string
	size                               int64
}

const pageColumns = "id, work_id, cid, context_terms, root, publisher, size"

func (p *page) listTargets() []any {
	return []any{&p.id, &p.workID, &p.cid, &p.contextTerms, &p.root, &p.publisher, &p.size}
}

func (t transaction) getPage(id int64) (p page, err error) {
	err = t.scanRow("SELECT "+pageColumns+" FROM pages WHERE id = ?", []any{id}, p.listTargets()...)
	return p, err
}

// pageContent is what a page stores. Its document IDs lack the page's ID.
type pageContent struct {
	blocks    [][]byte
	documents []document
}

// buildPageContent indexes only files. A takedown names bytes, so it could hide neither a directory nor a symbolic link.
func buildPageContent(entries []manifest.Entry, contextTerms string) (content pageContent, _ error) {
	files := slices.DeleteFunc(slices.Clone(entries), func(entry manifest.Entry) bool { return !entry.Type.IsFile() })
	for block := range slices.Chunk(files, blockLength) {
		encoded, err := manifest.Encode(&manifest.Manifest{Type: manifest.TypeDirectory, Entries: block})
		if err != nil {
			return content, err
		}
		content.blocks = append(content.blocks, encoded)
	}
	content.documents = buildFileDocuments(files, contextTerms)
	return content, nil
}

// maxDirectoryWordCount bounds the terms that one directory adds to each of its files. The deepest ones count.
const maxDirectoryWordCount = 64

func listDirectoryWords(directory string) []string {
	words, _ := listIndexWords(directory)
	return words[max(len(words)-maxDirectoryWordCount, 0):]
}

func buildFileDocuments(files []manifest.Entry, contextTerms string) (documents []document) {
	directory, sharedTerms := "", contextTerms
	for index, file := range files {
		if file.Directory != directory {
			directory = file.Directory
			sharedTerms = formatTerms(detailPrefix, listDirectoryWords(directory)) + contextTerms
		}
		words, length := listIndexWords(file.Name)
		documents = append(documents, document{rowID: composeRowID(length, int64(index)), terms: formatTerms(titlePrefix, words), sharedTerms: sharedTerms})
	}
	return documents
}

// sampleBits selects one file in 256 for the table sampled_terms.
const sampleBits = 8

// writeFileDocuments calls write, which inserts or deletes, for both tables of files.
func writeFileDocuments(write func(table string, documents ...document) error, documents []document, pageID int64) error {
	const goldenRatio = 0x9e3779b97f4a7c15
	var sample []document
	for index := range documents {
		documents[index].rowID |= pageID << fileIndexBits
		if uint64(documents[index].rowID)*goldenRatio>>(64-sampleBits) == 0 {
			sample = append(sample, documents[index])
		}
	}
	if err := write("sampled_terms", sample...); err != nil {
		return err
	}
	return write("file_terms", documents...)
}

// addPage chooses the ID and the size of p. It returns errOverLimit instead of letting the publisher exceed maxPublisherSize.
func (t transaction) addPage(p page, content pageContent, maxPublisherSize int64) error {
	var isKnown bool
	err := t.scanRow("UPDATE pages SET root = ? WHERE work_id = ? AND context_terms = ? AND cid = ? RETURNING 1", []any{p.root, p.workID, p.contextTerms, p.cid}, &isKnown)
	if err != nil || isKnown {
		return err
	}
	p.size = pageOverhead
	for _, block := range content.blocks {
		p.size += int64(len(block))
	}
	for _, d := range content.documents {
		p.size += int64(len(d.terms) + len(d.sharedTerms))
	}
	var publisherSize int64
	err = t.scanRow("INSERT INTO publishers VALUES (?1, ?2) ON CONFLICT DO UPDATE SET size = size + ?2 RETURNING size", []any{p.publisher, p.size}, &publisherSize)
	if err != nil {
		return err
	}
	if publisherSize > maxPublisherSize {
		return errOverLimit
	}
	for attempt, isInserted := 0, false; !isInserted; attempt++ {
		p.id = deriveID(chunk.Sum(fmt.Appendf(nil, "%d %s %d", p.workID, p.cid, attempt)), pageIDBits)
		err := t.scanRow("INSERT INTO pages VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (id) DO NOTHING RETURNING 1",
			[]any{p.id, p.workID, p.cid, p.contextTerms, p.root, p.publisher, p.size}, &isInserted)
		if err != nil {
			return err
		}
	}
	for index, block := range content.blocks {
		if err := t.execute("INSERT INTO blocks VALUES (?, ?)", p.id<<fileIndexBits+int64(index*blockLength), block); err != nil {
			return err
		}
	}
	return writeFileDocuments(t.insertDocuments, content.documents, p.id)
}

func decodeBlock(encoded []byte) ([]manifest.Entry, error) {
	block, err := manifest.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return block.Entries, nil
}

// getBlock returns no files if the page has been removed.
func (t transaction) getBlock(id int64) ([]manifest.Entry, error) {
	var encoded []byte
	if err := t.scanRow("SELECT manifest FROM blocks WHERE id = ?", []any{id}, &encoded); err != nil || encoded == nil {
		return nil, err
	}
	return decodeBlock(encoded)
}

func (t transaction) removePage(id int64) error {
	p, err := t.getPage(id)
	if err != nil || p.cid == "" {
		return err
	}
	firstID, lastID := id<<fileIndexBits, (id+1)<<fileIndexBits-1
	blocks, err := listValues[[]byte](t, "SELECT manifest FROM blocks WHERE id BETWEEN ? AND ? ORDER BY id", firstID, lastID)
	if err != nil {
		return err
	}
	var files []manifest.Entry
	for _, encoded := range blocks {
		entries, err := decodeBlock(encoded)
		if err != nil {
			return err
		}
		files = append(files, entries...)
	}
	if err := writeFileDocuments(t.deleteDocuments, buildFileDocuments(files, p.contextTerms), id); err != nil {
		return err
	}
	if err := t.execute("DELETE FROM blocks WHERE id BETWEEN ? AND ?", firstID, lastID); err != nil {
		return err
	}
	if err := t.execute("UPDATE publishers SET size = size - ? WHERE name = ?", p.size, p.publisher); err != nil {
		return err
	}
	return t.execute("DELETE FROM pages WHERE id = ?", id)
}
