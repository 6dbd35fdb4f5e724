package gateway

// This file evaluates the conditional and negotiating headers of RFC 9110. Content has no modification date,
// so If-Modified-Since and If-Unmodified-Since are ignored (sections 13.1.3 and 13.1.4).

import (
	"errors"
	"mime"
	"net/http"
	"strconv"
	"strings"
)

var errPreconditionFailed = errors.New("the entity tag is not in If-Match")

// evaluatePreconditions follows section 13.2.2 for a representation whose strong tag is etag, or that has none.
// If the client's copy is current, it sets the status of w.
func evaluatePreconditions(w *response, r *http.Request, etag string) (isCurrent bool, _ error) {
	if tags := joinHeader(r, "If-Match"); tags != "" && !listsTag(tags, etag, false) {
		return false, errPreconditionFailed
	}
	if !listsTag(joinHeader(r, "If-None-Match"), etag, true) {
		return false, nil
	}
	w.Header().Del("Content-Type")
	w.WriteHeader(http.StatusNotModified)
	return true, nil
}

// joinHeader returns all lines of a header as one list. name is canonical.
func joinHeader(r *http.Request, name string) string { return strings.Join(r.Header[name], ",") }

// listsTag reports whether tags is "*" or has etag. It stops at a malformed element.
func listsTag(tags, etag string, acceptsWeak bool) bool {
	for {
		tags = strings.TrimLeft(tags, " \t,")
		if strings.TrimSpace(tags) == "*" {
			return true
		}
		rest, isWeak := strings.CutPrefix(tags, "W/")
		if !strings.HasPrefix(rest, `"`) {
			return false
		}
		length := strings.IndexByte(rest[1:], '"') + 2 // A tag can contain commas.
		if length < 2 {
			return false
		}
		if rest[:length] == etag && (acceptsWeak || !isWeak) {
			return true
		}
		tags = rest[length:]
	}
}

// matchesIfRange reports whether Range applies to the representation with etag. A date or a weak tag never matches.
func matchesIfRange(r *http.Request, etag string) bool {
	validator := joinHeader(r, "If-Range")
	return validator == "" || validator == etag
}

// preference is how a client ranks a media type.
type preference struct {
	weight float64
	// specificity is 1 for */*, 2 for TYPE/* and 3 for the type itself. index is the position of that element in Accept.
	specificity, index int
}

// findPreference returns the most specific element of accept that covers mediaType (section 12.5.1).
func findPreference(accept, mediaType string) (found preference) {
	kind, _, _ := strings.Cut(mediaType, "/")
	for index, element := range strings.Split(accept, ",") {
		mediaRange, parameters, _ := mime.ParseMediaType(element) // A malformed element covers nothing.
		next := preference{weight: 1, index: index}
		switch mediaRange {
		case "*/*":
			next.specificity = 1
		case kind + "/*":
			next.specificity = 2
		case mediaType:
			next.specificity = 3
		}
		if weight, err := strconv.ParseFloat(parameters["q"], 64); err == nil {
			next.weight = weight
		}
		if next.specificity > found.specificity {
			found = next
		}
	}
	return found
}

// prefersMediaType reports whether the client of r ranks alternative above defaultType. Of equal weights, the more
// specific element wins, and then the earlier.
func prefersMediaType(r *http.Request, alternative, defaultType string) bool {
	accept := joinHeader(r, "Accept")
	first, second := findPreference(accept, alternative), findPreference(accept, defaultType)
	switch {
	case first.weight != second.weight || first.weight == 0:
		return first.weight > second.weight
	case first.specificity != second.specificity:
		return first.specificity > second.specificity
	}
	return first.index < second.index
}
