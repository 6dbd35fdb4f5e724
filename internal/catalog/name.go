package catalog

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// MaxNameSize is the longest NAME, in bytes.
const MaxNameSize = 255

// ErrInvalidName reports a malformed NAME or PUBLISHER/NAME.
var ErrInvalidName = errors.New("invalid name")

// cidPattern matches text that was meant as a CID, so that a damaged one is not taken for a publisher.
var cidPattern = regexp.MustCompile(`^((?i:baf[ky]r4i.*|baf[a-z0-9]{20,})|Qm[A-Za-z0-9]{44})$`)

// Reference is CID[/PATH] or PUBLISHER/NAME[/PATH]. Name is empty in the first form, and CID in the second.
// Name keeps a suffix @EDITION, which [Client.Resolve] interprets.
type Reference struct {
	CID                   manifest.CID
	Publisher, Name, Path string
}

// ParseReference returns an error that wraps manifest.ErrInvalidCID or ErrInvalidName.
func ParseReference(text string) (Reference, error) {
	first, rest, _ := strings.Cut(text, "/")
	first = strings.TrimSpace(first)
	cid, err := manifest.ParseCID(first)
	if err == nil || rest == "" || cidPattern.MatchString(first) {
		return Reference{CID: cid, Path: rest}, err
	}
	name, path, _ := strings.Cut(rest, "/")
	name = strings.TrimSpace(name)
	baseName, _ := SplitEdition(name)
	return Reference{Publisher: first, Name: name, Path: path}, CheckName(first, baseName)
}

// CheckName returns an error that wraps ErrInvalidName unless PUBLISHER/NAME is well-formed.
func CheckName(publisher, name string) error {
	if err := checkSegment("PUBLISHER", publisher, identity.MaxPublisherNameSize); err != nil {
		return err
	}
	return checkSegment("NAME", name, MaxNameSize)
}

func checkSegment(label, segment string, maxSize int) error {
	// Persian, Indic scripts and emoji need the joiners.
	isForbidden := func(r rune) bool { return r == '/' || !unicode.IsGraphic(r) && !unicode.Is(unicode.Join_Control, r) }
	isRelative := segment == "." || segment == ".."
	if strings.TrimSpace(segment) == "" || len(segment) > maxSize {
		return fmt.Errorf("%w: %s %.300q has %d bytes, expected 1 to %d that are not all spaces", ErrInvalidName, label, segment, len(segment), maxSize)
	}
	if isRelative || !utf8.ValidString(segment) || strings.ContainsFunc(segment, isForbidden) {
		return fmt.Errorf("%w: %s %q must be printable UTF-8 other than . and .., without a slash", ErrInvalidName, label, segment)
	}
	return nil
}

// markedI matches an i with its combining marks.
var markedI = regexp.MustCompile(`i\pM+`)

// Fold returns a form of a PUBLISHER or a NAME that is equal exactly for its spellings. It ignores surrounding
// space, letter case and the normalization form. I, İ and i with U+0307 are i, and ı is a letter of its own.
func Fold(text string) string {
	text = lowerCase(text)
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return text
	}
	removeDots := func(letter string) string { return strings.ReplaceAll(letter, "\u0307", "") }
	return foldLetters(markedI.ReplaceAllStringFunc(norm.NFD.String(text), removeDots))
}

func lowerCase(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

// foldLetters is Fold, except that i with U+0307 is a letter of its own, as in the names of format 1.
func foldLetters(text string) string {
	text = lowerCase(norm.NFC.String(text))
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if r == 'ı' {
			return r
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}, norm.NFC.String(text)))
}

// foldLoosely also merges ı with i. It is for search words and for cutoffs of format 1.
func foldLoosely(text string) string { return norm.NFC.String(lowerCase(strings.ToUpper(text))) }

// DeriveNameKey returns the key under which the voters store the editions of PUBLISHER/NAME, in any spelling.
func DeriveNameKey(publisher, name string) chunk.Key {
	return deriveAddress(Fold(publisher) + "/" + Fold(name))
}

func deriveAddress(text string) chunk.Key {
	address := identity.DeriveStatementKey("catalog-address/1", []byte(text))
	address[len(address)-1] |= entrySizeBits & 0xff
	return address
}
