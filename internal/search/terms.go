package search

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen/internal/catalog"
)

// A term is a word, with a prefix that says where it occurs. An FTS5 column filter would instead scan all occurrences
// of a word to find those in one column. The prefixes are not ASCII, so the tokenizer keeps them, and no word has them.
const (
	// titlePrefix marks the words of a work's title and name, and of a file's name.
	titlePrefix = ""
	// detailPrefix marks those of a work's other metadata, and of a file's directory.
	detailPrefix = "§"
	// contextPrefix marks, in a file, those of its work.
	contextPrefix = "¶"
	// startPrefix marks the starts of the words of a work's title and name. A prefix query of FTS5 would merge many postings.
	startPrefix = "«"
)

// A start of a word has minStartSize to maxStartSize bytes.
const minStartSize, maxStartSize = 3, 24

// maxContextWordCount bounds the terms that a work adds to each of its files.
const maxContextWordCount = 12

// A row ID is a rank, the length of the title or file name, followed by a document ID. FTS5 yields matches in order of
// row ID, so the best results come first, and no query scores all matches. For texts that have each query word
// once, BM25 gives the same order.
const (
	documentIDBits = 59
	maxRankLength  = 15
)

func composeRowID(length int, documentID int64) int64 {
	return int64(min(length, maxRankLength))<<documentIDBits | documentID
}

func getDocumentID(rowID int64) int64 { return rowID & (1<<documentIDBits - 1) }

// document is a row of a full-text table.
type document struct {
	rowID int64
	terms string
	// sharedTerms follow terms. The files of a directory share one copy, which can be longer than their entries.
	sharedTerms string
}

func formatTerms(prefix string, words []string) string {
	if len(words) == 0 {
		return ""
	}
	return prefix + strings.Join(words, " "+prefix) + " "
}

// GetMetadataValue returns the value of key, which is in lower case, in any letter case.
func GetMetadataValue(metadata map[string]string, key string) string {
	return cmp.Or(metadata[key], metadata[strings.ToUpper(key[:1])+key[1:]], metadata[strings.ToUpper(key)])
}

func buildWorkDocument(workID int64, entry catalog.Entry) document {
	metadata := entry.Metadata.ToMap()
	titleWords, titleLength := listIndexWords(GetMetadataValue(metadata, "title"))
	nameWords, nameLength := listIndexWords(entry.Name)
	details := entry.Publisher
	for _, value := range metadata {
		details += " " + value
	}
	detailWords, _ := listIndexWords(details)
	titleWords = append(titleWords, nameWords...)
	terms := formatTerms(titlePrefix, titleWords) + formatTerms(startPrefix, listStarts(titleWords)) + formatTerms(detailPrefix, append(detailWords, entry.CID.String()))
	return document{rowID: composeRowID(cmp.Or(titleLength, nameLength, maxRankLength), workID), terms: terms}
}

func listStarts(words []string) (starts []string) {
	for _, word := range words {
		for size := range word {
			if minStartSize <= size && size <= maxStartSize {
				starts = append(starts, word[:size])
			}
		}
	}
	return starts
}

// buildContextTerms lets a query such as "melville whale" combine words of a work with those of a path.
func buildContextTerms(entry catalog.Entry) string {
	metadata := entry.Metadata.ToMap()
	words, _ := listIndexWords(strings.Join([]string{entry.Publisher, entry.Name, GetMetadataValue(metadata, "creator"), GetMetadataValue(metadata, "title")}, " "))
	var distinct []string
	for _, word := range words {
		if len(distinct) < maxContextWordCount && !slices.Contains(distinct, word) {
			distinct = append(distinct, word)
		}
	}
	return formatTerms(contextPrefix, distinct) + formatWorkTerm(deriveID(entry.GetKey(), documentIDBits))
}

// formatWorkTerm returns a term that all files of a work have, and no others.
func formatWorkTerm(workID int64) string {
	return contextPrefix + contextPrefix + strconv.FormatInt(workID, 36)
}
