package catalog

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// The capital I is the upper case of both i and the dotless ı, which are different letters. So an entry under
// the address of one of them belongs to a name with the other only if either spelling has the capital there.

// maxCapitalICount bounds the capitals that are tried as either letter, each of which doubles the encodings.
const maxCapitalICount = 2

// listDotlessVariants returns text, and the spellings that differ from it only in ı and I.
func listDotlessVariants(text string) []string {
	variants, parts := []string{text, strings.ReplaceAll(text, "ı", "I"), strings.ReplaceAll(text, "I", "ı")}, strings.Split(text, "I")
	if len(parts) == maxCapitalICount+1 {
		variants = append(variants, strings.Replace(text, "I", "ı", 1), parts[0]+"I"+parts[1]+"ı"+parts[2])
	}
	return slices.Compact(variants)
}

// listRelatedEncodings returns listEncodings, followed by those of the variants in ı and I. ownCount is the
// length of the first part.
func listRelatedEncodings(publisher, name string) (encodings []Entry, ownCount int) {
	encodings = listEncodings(publisher, name)
	ownCount = len(encodings)
	for _, publisher := range listDotlessVariants(publisher) {
		for _, name := range listDotlessVariants(name) {
			for _, variant := range listEncodings(publisher, name) {
				if !slices.ContainsFunc(encodings, func(other Entry) bool { return other.getAddress() == variant.getAddress() }) {
					encodings = append(encodings, variant)
				}
			}
		}
	}
	return encodings, ownCount
}

// isOtherName reports whether entry has an i where PUBLISHER/NAME has ı, or the reverse.
func isOtherName(entry Entry, publisher, name string) bool {
	listLetters := func(text string) []rune {
		return slices.DeleteFunc([]rune(norm.NFC.String(text)), func(r rune) bool { return !strings.ContainsRune("iIıİ", r) })
	}
	isCompatible := func(a, b rune) bool { return a == 'I' || b == 'I' || (a == 'ı') == (b == 'ı') }
	return entry.Edition > 0 && !slices.EqualFunc(listLetters(entry.Publisher+entry.Name), listLetters(publisher+name), isCompatible)
}

// removeOtherName restricts known, the head of a related encoding, to the entries of PUBLISHER/NAME. isRelevant
// is false if the encoding has only those of another name.
func (c Client) removeOtherName(ctx context.Context, known *head, publisher, name string) (isRelevant bool, err error) {
	if !isOtherName(known.current, publisher, name) {
		return true, nil
	}
	page, err := c.listEditions(ctx, known.name, false, false)
	if err != nil {
		return false, err
	}
	entries := slices.DeleteFunc(removeEditionJumps(page.Entries), func(entry Entry) bool { return entry.IsVoid || isOtherName(entry, publisher, name) })
	known.current, known.isAccepted, err = c.findLastValid(ctx, entries)
	known.chunks = slices.DeleteFunc(page.Chunks, func(stored EntryChunk) bool { return isOtherName(stored.Entry, publisher, name) })
	return known.current.Edition > 0, err
}
