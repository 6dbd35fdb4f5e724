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

// normalizeText returns a form of text that is equal for every letter case and Unicode normalization form.
func normalizeText(text string) string { return norm.NFC.String(foldCase(strings.ToUpper(text))) }

// listEncodings returns the encodings with distinct addresses under which a name may be stored, in order of
// precedence. A certificate has any normalization form. NAME is written in NFC, but older entries have any.
func listEncodings(publisher, name string) (encodings []Entry) {
	lower := cases.Lower(language.Und) // Unlike foldCase, it yields the final sigma.
	for _, publisher := range []string{publisher, norm.NFC.String(publisher), norm.NFD.String(publisher), normalizeText(publisher), lower.String(publisher)} {
		for _, name := range []string{norm.NFC.String(name), name, norm.NFD.String(name), normalizeText(name), lower.String(name)} {
			isListed := slices.ContainsFunc(encodings, func(other Entry) bool { return FoldName(other.Publisher, other.Name) == FoldName(publisher, name) })
			if !isListed && len(publisher) <= identity.MaxPublisherNameSize && len(name) <= MaxNameSize {
				encodings = append(encodings, Entry{Publisher: publisher, Name: name})
			}
		}
	}
	return encodings
}
