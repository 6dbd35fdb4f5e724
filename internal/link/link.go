// Package link reads what people paste for a piece of content: CID[/PATH], PUBLISHER/NAME[/PATH], or any
// gateway's or browser client's URL of one.
package link

import (
	"errors"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/idna"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// SiteInfix separates a site's label from the gateway's domain in a host.
const SiteInfix = ".lumen."

// clientFragment starts the fragment of the browser client's URLs, whose host and path can be anything.
const clientFragment = "#/lumen/"

// maxReadingCount bounds the lookups that one text can cause.
const maxReadingCount = 8

var (
	schemePattern = regexp.MustCompile(`^(?i)https?://`)
	hostPattern   = regexp.MustCompile(`^(?i)(localhost|[^\s]*[.:][^\s]*)$`)
)

// Parse returns the readings of text, the likeliest first. There can be several, because a path may or
// may not be percent-encoded, and a publisher's name may look like a host. Their paths are clean, and relative.
func Parse(text string) ([]catalog.Reference, error) {
	text = strings.TrimSpace(text)
	if unquoted := strings.TrimLeft(text, `<"'`); unquoted != text {
		text = strings.TrimRight(unquoted, `>"'`)
	}
	address := schemePattern.ReplaceAllString(text, "")
	host, _, _ := strings.Cut(address, "/")
	isURL := address != text || host == ""

	var readings []catalog.Reference
	if isURL || hostPattern.MatchString(host) {
		if index := strings.Index(address, clientFragment); index >= 0 {
			address = address[index+1:]
		}
		withoutQuery := address[:strings.IndexAny(address+"?", "?#")]
		// A browser shows some characters decoded, and a person may have typed a path after /lumen/.
		readings = slices.Concat(parseURL(decodePercent(withoutQuery)), parseURL(address))
	}
	literal, err := catalog.ParseReference(text)
	if isURL {
		err = errors.Join(manifest.ErrInvalidCID, errNoContent)
	} else if err == nil && !slices.ContainsFunc(readings, isCID) {
		readings = append(readings, literal)
		if decoded, err := catalog.ParseReference(decodePercent(text)); err == nil {
			readings = append(readings, decoded)
		}
	}
	if len(readings) == 0 {
		return nil, err
	}
	return normalizeReadings(readings), nil
}

var errNoContent = errors.New("the URL has neither /lumen/CID nor /lumen/PUBLISHER/NAME")

func isCID(reference catalog.Reference) bool { return reference.Name == "" }

func decodePercent(text string) string {
	if decoded, err := url.PathUnescape(text); err == nil {
		return decoded
	}
	return text
}

func normalizeReadings(readings []catalog.Reference) (distinct []catalog.Reference) {
	for _, reading := range readings {
		reading.Path = path.Clean("/" + reading.Path)[1:]
		if len(distinct) < maxReadingCount && !slices.Contains(distinct, reading) {
			distinct = append(distinct, reading)
		}
	}
	return distinct
}

// parseURL returns the readings of HOST/PATH. A proxy may have put a prefix before /lumen/.
func parseURL(address string) (readings []catalog.Reference) {
	host, urlPath, _ := strings.Cut(address, "/")
	var sites []catalog.Reference
	if label, _, isSite := strings.Cut(strings.ToLower(host), SiteInfix); isSite {
		sites, _ = ParseSite(label, urlPath) // The gateway's own domain can contain SiteInfix.
	}
	if slices.ContainsFunc(sites, isCID) {
		return sites
	}
	for rest := urlPath; rest != "" && len(readings) < maxReadingCount; {
		segment, remainder, _ := strings.Cut(rest, "/")
		if root, err := manifest.ParseCID(segment); err == nil && len(readings) == 0 {
			return []catalog.Reference{{CID: root, Path: remainder}}
		}
		if reference, err := catalog.ParseReference(remainder); err == nil && slices.Contains([]string{"lumen", "list", "item"}, segment) {
			readings = append(readings, reference)
			if isCID(reference) {
				break
			}
		}
		rest = remainder
	}
	return append(readings, sites...)
}

// ParseSite returns what filePath can name on the site whose host starts with label: CID or NAME.PUBLISHER.
// Both parts of a name can contain dots.
func ParseSite(label, filePath string) (references []catalog.Reference, err error) {
	if decoded, err := idna.Punycode.ToUnicode(label); err == nil {
		label = decoded // A browser encodes a name that is not ASCII.
	}
	if !strings.Contains(label, ".") {
		root, err := manifest.ParseCID(label)
		if err != nil {
			return nil, err
		}
		return []catalog.Reference{{CID: root, Path: filePath}}, nil
	}
	for index := range min(len(label), catalog.MaxNameSize+1) {
		if label[index] == '.' && catalog.CheckName(label[index+1:], label[:index]) == nil {
			references = append(references, catalog.Reference{Publisher: label[index+1:], Name: label[:index], Path: filePath})
		}
	}
	if len(references) == 0 {
		return nil, catalog.ErrInvalidName
	}
	return references, nil
}

// FormatName returns a file name as the text of a link: valid UTF-8 without the bidirectional embeddings,
// overrides and isolates of UAX #9, which can display an extension in the middle of the name.
func FormatName(name string) string {
	return strings.Map(func(character rune) rune {
		if '\u202a' <= character && character <= '\u202e' || '\u2066' <= character && character <= '\u2069' {
			return -1
		}
		return character
	}, strings.ToValidUTF8(name, "\ufffd"))
}
