package media

import (
	"errors"
	"strconv"
	"strings"
)

// Range is a half-open range of a file's bytes.
type Range struct {
	Start, End int64
	// IsOpen means that the client has named no end.
	IsOpen bool
}

// GetLength returns the number of bytes.
func (r Range) GetLength() int64 { return r.End - r.Start }

// FormatContentRange returns the Content-Range of r in a file of size bytes.
func (r Range) FormatContentRange(size int64) string {
	return "bytes " + strconv.FormatInt(r.Start, 10) + "-" + strconv.FormatInt(r.End-1, 10) + "/" + strconv.FormatInt(size, 10)
}

// ParseRange parses one element of a Range header (RFC 9110, section 14) for a file of size bytes. It returns an
// empty range for one that is not satisfiable.
func ParseRange(text string, size int64) (_ Range, isValid bool) {
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	start := int64(min(first, uint64(size)))
	switch {
	case firstText == "" && hasLast:
		return Range{Start: size - int64(min(last, uint64(size))), End: size}, true
	case hasFirst && hasDash && lastText == "":
		return Range{Start: start, End: size, IsOpen: true}, true
	case hasFirst && hasLast && first <= last:
		return Range{Start: start, End: int64(min(last, uint64(size-1))) + 1}, true
	}
	return Range{}, false
}

// parsePosition saturates a number that overflows.
func parsePosition(text string) (position uint64, isValid bool) {
	position, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	return position, err == nil || errors.Is(err, strconv.ErrRange)
}
