package catalog

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

func TestEqualNamesShareTheirFoldAndStoredAddress(t *testing.T) {
	t.Parallel()
	for letter := range rune(0x20000) {
		if unicode.ToLower(letter) == unicode.ToUpper(letter) {
			continue
		}
		for _, mark := range []string{"", "\u0307", "\u0323", "\u0345"} {
			name := "a" + string(letter) + mark
			stored := chooseStoredForm(name)
			spellings := []string{stored, foldCase(name), foldLetters(name), norm.NFC.String(name), norm.NFD.String(name)}
			if letter != 'ı' && !unicode.IsMark(letter) { // Normalization reorders U+0345, but not its upper case.
				spellings = append(spellings, "A"+strings.ToUpper(string(letter))+mark)
			}
			for _, encoding := range listEncodings("a", name) {
				spellings = append(spellings, encoding.Name)
			}
			slices.Sort(spellings)
			for _, spelling := range slices.Compact(spellings) {
				if NormalizePublisher(spelling) != NormalizePublisher(name) {
					t.Errorf("the publishers %+q and %+q differ", name, spelling)
				}
				// F185: these change their address if their case is mapped before they are composed.
				isSeparate := slices.Contains([][2]string{{"aI\u0307", "ai\u0307"}, {"ai\u0307", "AI\u0307"}, {"aİ\u0323", "ai\u0323"}}, [2]string{name, spelling})
				if isSeparate != (foldLetters(spelling) != foldLetters(name)) {
					t.Errorf("%+q folds to %+q, but its spelling %+q to %+q", name, foldLetters(name), spelling, foldLetters(spelling))
				}
			}
			if !slices.Contains(listCommonForms(name), foldCase(stored)) {
				t.Errorf("%+q is stored as %+q, which is not a common form", name, stored)
			}
		}
	}
}
