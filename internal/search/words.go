package search

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// maxWordSize is the number of a word's bytes that are compared.
const maxWordSize = 64

// maxPartCount keeps a hash or another identifier from being indexed as many short words.
const maxPartCount = 6

var (
	// unspacedScripts do not delimit words, or attach particles to them, so they are indexed by character bigrams.
	unspacedScripts = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar}
	// accentedScripts have optional combining marks. In the others, a mark distinguishes letters.
	accentedScripts = []*unicode.RangeTable{unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Arabic, unicode.Hebrew}
	// letterReplacer covers the letters whose accents have no Unicode decomposition.
	letterReplacer = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ı", "i", "æ", "ae", "œ", "oe", "þ", "th")
)

type characterClass int

const (
	classSeparator characterClass = iota
	classSpaced
	classUnspaced
	// classSymbol, such as an emoji, is a word by itself.
	classSymbol
)

func classifyCharacter(r rune, previous characterClass) characterClass {
	isAlphanumeric := unicode.IsLetter(r) || unicode.IsNumber(r)
	switch {
	case r < utf8.RuneSelf && !isAlphanumeric, r == utf8.RuneError:
		return classSeparator
	case r < utf8.RuneSelf:
		return classSpaced
	case unicode.IsMark(r):
		return previous
	case unicode.Is(unicode.So, r):
		return classSymbol
	case !isAlphanumeric, r == 'ʼ':
		return classSeparator
	case unicode.In(r, unspacedScripts...), r == 'ー':
		return classUnspaced
	}
	return classSpaced
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

// removeAccents also removes invisible characters, and replaces compatibility forms such as ligatures and full-width letters.
func removeAccents(text string) string {
	if isASCII(text) {
		return text
	}
	isAfterAccentedScript := false
	return norm.NFC.String(strings.Map(func(r rune) rune {
		isInvisible := unicode.In(r, unicode.Cf, unicode.Variation_Selector) && r != '\u200b'
		if isInvisible || isAfterAccentedScript && unicode.Is(unicode.Mn, r) {
			return -1
		}
		isAfterAccentedScript = unicode.In(r, accentedScripts...)
		return r
	}, norm.NFKD.String(strings.ToValidUTF8(text, " "))))
}

func foldWord(word string) string {
	if isASCII(word) {
		word = strings.ToLower(word)
	} else {
		word = letterReplacer.Replace(cases.Fold().String(word))
	}
	if len(word) > maxWordSize {
		return strings.ToValidUTF8(word[:maxWordSize], "")
	}
	return word
}

// visitRuns calls visit for each maximal run of characters of one class other than classSeparator.
func visitRuns(text string, visit func(run string, class characterClass)) {
	text = removeAccents(text) + " "
	start, current := 0, classSeparator
	for offset, r := range text {
		class := classifyCharacter(r, current)
		if class == current && class != classSymbol {
			continue
		}
		if current != classSeparator {
			visit(text[start:offset], current)
		}
		start, current = offset, class
	}
}

func appendBigrams(words []string, run string) []string {
	characters := []rune(run)
	for index := 1; index < len(characters); index++ {
		words = append(words, string(characters[index-1:index+1]))
	}
	return words
}

// listQueryWords returns the distinct words that a text must have to match query.
func listQueryWords(query string) (words []string) {
	visitRuns(query, func(run string, class characterClass) {
		if class == classUnspaced && utf8.RuneCountInString(run) > 1 {
			words = appendBigrams(words, run)
		} else {
			words = append(words, foldWord(run))
		}
	})
	slices.Sort(words)
	return slices.Compact(words)
}

// listIndexWords returns the words by which text is found, and its length for ranking.
func listIndexWords(text string) (words []string, length int) {
	visitRuns(text, func(run string, class characterClass) {
		if class == classUnspaced {
			words = append(appendBigrams(words, run), strings.Split(run, "")...)
			length += (utf8.RuneCountInString(run) + 1) / 2
			return
		}
		words = append(words, foldWord(run))
		length++
		if parts := splitIdentifier(run); len(parts) > 1 && len(parts) <= maxPartCount {
			for _, part := range parts {
				words = append(words, foldWord(part))
			}
		}
	})
	return words, length
}

// splitIdentifier divides "MobyDick1851" into "Moby", "Dick" and "1851".
func splitIdentifier(word string) (parts []string) {
	start := 0
	var previous rune
	for offset, r := range word {
		startsPart := unicode.IsLower(previous) && unicode.IsUpper(r) || unicode.IsDigit(previous) != unicode.IsDigit(r)
		if startsPart && offset > 0 {
			parts = append(parts, word[start:offset])
			start = offset
		}
		previous = r
	}
	return append(parts, word[start:])
}
