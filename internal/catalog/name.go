package catalog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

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
	return Reference{Publisher: first, Name: name, Path: path}, CheckName(first, name)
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

func foldCase(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

// FoldName returns the form of PUBLISHER/NAME that determines its address.
func FoldName(publisher, name string) string { return foldCase(publisher) + "/" + foldCase(name) }

// normalizeText is the second release's folding, which also merges ı with i. It is for search words and the
// subjects of cutoffs, and does not decide whether two names are equal.
func normalizeText(text string) string { return norm.NFC.String(foldCase(strings.ToUpper(text))) }

// NormalizePublisher returns a form of publisher that is equal for all of its spellings. A certificate
// can have İ in NFD, which has the address of i with U+0307, so that is i too.
func NormalizePublisher(publisher string) string {
	removeDots := func(letter string) string { return strings.ReplaceAll(letter, "\u0307", "") }
	return foldLetters(markedI.ReplaceAllStringFunc(norm.NFD.String(foldCase(publisher)), removeDots))
}

// NormalizeName returns forms of publisher and name that are equal exactly for the spellings of one PUBLISHER/NAME.
func NormalizeName(publisher, name string) (normalizedPublisher, normalizedName string) {
	return NormalizePublisher(publisher), foldLetters(name)
}

// markedI matches an i with its combining marks.
var markedI = regexp.MustCompile(`i\pM+`)

// foldLetters defines name equality: two names are equal exactly if its results are. It ignores
// letter case and the normalization form. Texts with one address have to be equal, so I and İ are i, as in
// foldCase, and ı is a letter of its own. So is i with U+0307, which the second release stores at another address.
func foldLetters(text string) string {
	text = foldCase(norm.NFC.String(text))
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if r == 'ı' {
			return r
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}, norm.NFC.String(text)))
}

// wordFinalSigma matches where people write a final sigma.
var wordFinalSigma = regexp.MustCompile(`(\pL\pM*)σ([^\pL\pM]|$)`)

// unitPrefixMu matches a mu outside a Greek word, which people type as the micro sign.
var unitPrefixMu = regexp.MustCompile(`(^|\P{Greek})\x{3bc}(\P{Greek}|$)`)

// listCommonForms returns the encodings of text that can be derived from each of its spellings.
func listCommonForms(text string) (forms []string) {
	folded := foldLetters(text)
	// Unlike foldCase, cases.Lower yields the final sigma, but not before ".pdf".
	lowered := cases.Lower(language.Und).String(strings.ReplaceAll(folded, "σ", "Σ"))
	for _, form := range []string{folded, lowered, wordFinalSigma.ReplaceAllString(folded, "${1}ς$2")} {
		withMicroSign := unitPrefixMu.ReplaceAllString(form, "${1}\u00b5$2")
		forms = append(forms, form, norm.NFD.String(form), withMicroSign, norm.NFD.String(withMicroSign))
	}
	return forms
}

// chooseStoredForm returns name in NFC, or else a common form, so that each spelling leads to its address.
func chooseStoredForm(name string) string {
	if composed := norm.NFC.String(name); slices.Contains(listCommonForms(name), foldCase(composed)) {
		return composed
	}
	return foldLetters(name)
}

// GetResolutionKey returns a text that is equal only for spellings whose resolutions read the same addresses in
// the same order. Equal names can differ in that, because the second release stored each encoding separately.
func GetResolutionKey(publisher, name string) string {
	var key []byte
	for _, encoding := range listEncodings(publisher, name) {
		address := encoding.getAddress()
		key = append(key, address[:]...)
	}
	return string(key)
}

// listEncodings returns the encodings with distinct addresses under which a name may be stored, in order of
// precedence. A certificate has any normalization form. NAME is written in a common form, but older entries have any.
func listEncodings(publisher, name string) (encodings []Entry) {
	listForms := func(text, folded string) []string {
		typed := []string{text, norm.NFC.String(text), norm.NFD.String(text), folded, cases.Lower(language.Und).String(text)}
		return append(typed, listCommonForms(folded)...)
	}
	names := slices.Compact(append([]string{norm.NFC.String(name)}, listForms(name, foldLetters(name))...))
	// The NFD of İ has the address of another name.
	names = slices.DeleteFunc(names, func(form string) bool { return foldLetters(foldCase(form)) != foldLetters(name) })
	for _, publisher := range slices.Compact(listForms(publisher, NormalizePublisher(publisher))) {
		for _, name := range names {
			isListed := slices.ContainsFunc(encodings, func(other Entry) bool { return FoldName(other.Publisher, other.Name) == FoldName(publisher, name) })
			if !isListed && len(publisher) <= identity.MaxPublisherNameSize && len(name) <= MaxNameSize {
				encodings = append(encodings, Entry{Publisher: publisher, Name: name})
			}
		}
	}
	return encodings
}
