package search

import (
	"cmp"
	"slices"
	"strings"
)

// tier is a class of matches. All of one tier rank before those of the next. The values are a part of cursors.
type tier int

const (
	tierWorkTitle tier = iota
	tierWorkDetails
	tierFileName
	tierFilePath
	// tierFileContext has the files that need words of their work to match.
	tierFileContext
	// tierWorkPrefix has the works whose title or name has words that start with those of the query.
	tierWorkPrefix
	// tierRecentWork has all works, and is the only tier of a query without words.
	tierRecentWork
)

func (t tier) isOfFiles() bool { return tierFileName <= t && t <= tierFileContext }

const (
	// maxProbeCount is the number of matching files that one scan finds for all of their tiers.
	maxProbeCount = 128
	// maxNestedWordCount keeps an expression within the stack of FTS5's parser.
	maxNestedWordCount = 12
	// maxExcludedWorkCount keeps an expression within the depth that FTS5 allows.
	maxExcludedWorkCount = 64
	// maxSampleCount bounds the time that the estimate of a word's frequency takes.
	maxSampleCount = 4096
)

// plan finds the row IDs of one query. Its words have neither ASCII punctuation nor spaces, so quotes make them literal.
type plan struct {
	words []string
	// isProbed means that probedRowIDs has the first matching files of any tier.
	isProbed     bool
	probedRowIDs []int64
	// hiddenWorkIDs are left out by FTS5, which skips their files several times faster than a caller can.
	hiddenWorkIDs []int64
}

// listRowIDs returns the first count row IDs of selected after the row ID after. Those of files include other tiers,
// which classifyFile tells apart faster than FTS5 could exclude them.
func (p *plan) listRowIDs(tx transaction, selected tier, after int64, count int) (_ []int64, err error) {
	switch {
	case selected == tierRecentWork:
		return listValues[int64](tx, "SELECT position FROM works WHERE entry != '' AND position > ? ORDER BY position LIMIT ?", after, count)
	case !selected.isOfFiles():
		return tx.listMatches("work_terms", p.buildWorkExpression(selected), after, count)
	case len(p.words) == 1 && selected == tierFileContext:
		return nil, nil
	case len(p.words) == 1:
		return p.listFiles(tx, selected, after, count)
	case !p.isProbed:
		p.isProbed = true
		if p.probedRowIDs, err = p.listFiles(tx, tierFileContext, -1, maxProbeCount); err != nil {
			return nil, err
		}
	}
	known := slices.DeleteFunc(slices.Clone(p.probedRowIDs), func(rowID int64) bool { return rowID <= after })
	if len(known) >= count || len(p.probedRowIDs) < maxProbeCount {
		return known[:min(len(known), count)], nil
	}
	further, err := p.listFiles(tx, selected, max(after, p.probedRowIDs[maxProbeCount-1]), count-len(known))
	return append(known, further...), err
}

func (t transaction) listMatches(table, expression string, after int64, count int) ([]int64, error) {
	return listValues[int64](t, "SELECT rowid FROM "+table+"(?) WHERE rowid > ? ORDER BY rowid LIMIT ?", expression, after, count)
}

// listAlternatives returns an expression for each word, which matches it with any of prefixes.
func (p *plan) listAlternatives(prefixes ...string) (expressions []string) {
	for _, word := range p.words {
		expressions = append(expressions, `("`+strings.Join(prefixes, word+`" OR "`)+word+`")`)
	}
	return expressions
}

func (p *plan) buildWorkExpression(selected tier) string {
	inTitle, inText := strings.Join(p.listAlternatives(titlePrefix), " AND "), strings.Join(p.listAlternatives(titlePrefix, detailPrefix), " AND ")
	switch selected {
	case tierWorkTitle:
		return inTitle
	case tierWorkDetails:
		return "(" + inText + ") NOT (" + inTitle + ")"
	}
	return "(" + strings.Join(p.listAlternatives(titlePrefix, startPrefix), " AND ") + ") NOT (" + inText + ")"
}

func (p *plan) listFiles(tx transaction, selected tier, after int64, count int) ([]int64, error) {
	operands := p.listAlternatives([]string{titlePrefix, detailPrefix, contextPrefix}[:selected-tierFileName+1]...)
	if len(operands) > 2 {
		if err := sortByFrequency(tx, operands); err != nil {
			return nil, err
		}
	}
	if selected == tierFileContext {
		operands = append(operands, "("+strings.Join(p.listAlternatives(titlePrefix, detailPrefix), " OR ")+")")
	}
	// FTS5 advances all operands of an AND in turn, and so scans the commonest word's postings. A NOT of an absent term keeps
	// it from flattening this nest, in which a word is only looked up for the matches of the rarer ones.
	expression := operands[0]
	for index, operand := range operands[1:] {
		if index > 0 && index < maxNestedWordCount {
			expression = "(" + expression + `) NOT "` + contextPrefix + `"`
		}
		expression += " AND " + operand
	}
	if len(p.hiddenWorkIDs) > 0 {
		var terms []string
		for _, id := range p.hiddenWorkIDs[:min(len(p.hiddenWorkIDs), maxExcludedWorkCount)] {
			terms = append(terms, `"`+formatWorkTerm(id)+`"`)
		}
		expression = "(" + expression + ") NOT (" + strings.Join(terms, " OR ") + ")"
	}
	return tx.listMatches("file_terms", expression, after, count)
}

// sortByFrequency puts the expression with the fewest sampled files first.
func sortByFrequency(tx transaction, expressions []string) error {
	counts := make(map[string]int)
	for _, expression := range expressions {
		var count int
		if err := tx.scanRow("SELECT count(*) FROM (SELECT 1 FROM sampled_terms(?) LIMIT ?)", []any{expression, maxSampleCount}, &count); err != nil {
			return err
		}
		counts[expression] = count
	}
	slices.SortStableFunc(expressions, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
	return nil
}

// classifyFile returns the first tier of a file that is known to match.
func (p *plan) classifyFile(m match) tier {
	words, _ := listIndexWords(m.file.Name)
	isMissing := func(word string) bool { return !slices.Contains(words, word) }
	if !slices.ContainsFunc(p.words, isMissing) {
		return tierFileName
	}
	words = append(words, listDirectoryWords(m.file.Directory)...)
	if !slices.ContainsFunc(p.words, isMissing) {
		return tierFilePath
	}
	return tierFileContext
}
