package catalog

import (
	"errors"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestAllSpellingsOfANameHaveOneFold(t *testing.T) {
	t.Parallel()
	for letter := range rune(0x20000) {
		if unicode.ToLower(letter) == unicode.ToUpper(letter) {
			continue
		}
		for _, mark := range []string{"", "\u0307", "\u0323", "\u0345"} {
			name := "a" + string(letter) + mark
			spellings := []string{Fold(name), lowerCase(name), foldLetters(name), norm.NFC.String(name), norm.NFD.String(name), " " + name + " "}
			if letter != 'ı' && !unicode.IsMark(letter) { // Normalization reorders U+0345, but not its upper case.
				spellings = append(spellings, "A"+strings.ToUpper(string(letter))+mark)
			}
			for _, spelling := range spellings {
				if Fold(spelling) != Fold(name) {
					t.Errorf("%+q folds to %+q, but its spelling %+q to %+q", name, Fold(name), spelling, Fold(spelling))
				}
			}
		}
	}
}

func TestNameKeyIgnoresRareEncodings(t *testing.T) {
	for _, spellings := range [][]string{{"istanbul", "İstanbul", "i\u0307stanbul", "I\u0307STANBUL"}, {"wasser", "waſſer"}, {"οδος", "ΟΔΟΣ", "οδοσ"}, {"5\u00b5m", "5\u03bcm"}} {
		for _, spelling := range spellings {
			if DeriveNameKey(spelling, spelling) != DeriveNameKey(spellings[0], spellings[0]) {
				t.Errorf("%+q has another key than %+q", spelling, spellings[0])
			}
		}
	}
	if DeriveNameKey("a", "kir") == DeriveNameKey("a", "kır") {
		t.Error("kir and kır have one key")
	}
}

func TestParseReference(t *testing.T) {
	cid := manifest.CID{Key: chunk.Key{1}}
	for _, test := range []struct {
		text     string
		expected Reference
		err      error
	}{
		{text: cid.String() + "/a/b", expected: Reference{CID: cid, Path: "a/b"}},
		{text: "Lucía M/old letters/1921/", expected: Reference{Publisher: "Lucía M", Name: "old letters", Path: "1921/"}},
		{text: "bafta/films\n", expected: Reference{Publisher: "bafta", Name: "films"}},
		{text: "a/日本\u3000می\u200cخواهم", expected: Reference{Publisher: "a", Name: "日本\u3000می\u200cخواهم"}},
		{text: "Lucia/a\u202eb", err: ErrInvalidName},
		{text: cid.String()[:30] + "/a", err: manifest.ErrInvalidCID},
		{text: "Lucia", err: manifest.ErrInvalidCID},
		{text: "Lucia/..", err: ErrInvalidName},
		{text: "/letters", err: ErrInvalidName},
		{text: "Lucia/a\x1b[2J", err: ErrInvalidName},
		{text: "Lucia/" + strings.Repeat("n", MaxNameSize+1), err: ErrInvalidName},
	} {
		if actual, err := ParseReference(test.text); !errors.Is(err, test.err) || err == nil && actual != test.expected {
			t.Errorf("%q: %+v, %v", test.text, actual, err)
		}
	}
}
