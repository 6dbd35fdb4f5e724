package gateway

// This file parses Range, and sends several ranges as one response (RFC 9110, section 14).

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lumen-archive/lumen/internal/files"
)

const (
	// maxRangeCount bounds the fetches of one request, since each range costs at least a block.
	maxRangeCount = 200
	// The first partPrefetchSize bytes of the next partLookahead ranges are fetched together.
	partLookahead    = 32
	partPrefetchSize = 64 << 10
)

// rangeError refuses the ranges of a file of size bytes.
type rangeError struct {
	size       int64
	hasTooMany bool
}

func (e rangeError) Error() string {
	return fmt.Sprintf("the ranges are malformed, more than %d, or outside the file of %d bytes", maxRangeCount, e.size)
}

// byteRange is a half-open range of a file.
type byteRange struct {
	start, end int64
	// isOpen means that the client has named no end.
	isOpen bool
}

func (b byteRange) getLength() int64 { return b.end - b.start }

func (b byteRange) formatContentRange(size int64) string {
	return "bytes " + strconv.FormatInt(b.start, 10) + "-" + strconv.FormatInt(b.end-1, 10) + "/" + strconv.FormatInt(size, 10)
}

// getRangeSet returns what follows "bytes=" in the Range of a GET, or "". Other methods and units have no ranges.
func getRangeSet(r *http.Request) string {
	unit, rangeSet, _ := strings.Cut(joinHeader(r, "Range"), "=")
	if r.Method != http.MethodGet || !strings.EqualFold(unit, "bytes") {
		return ""
	}
	return strings.TrimSpace(rangeSet)
}

// parseRanges returns the satisfiable ranges of a file of size bytes. They do not overlap, so a response is never
// much larger than the file.
func parseRanges(rangeSet string, size int64) ([]byteRange, error) {
	var ranges []byteRange
	for element := range strings.SplitSeq(rangeSet, ",") {
		if element = strings.TrimSpace(element); element == "" {
			continue
		}
		parsed, isValid := parseRange(element, size)
		if !isValid {
			return nil, rangeError{size: size}
		}
		if parsed.getLength() > 0 {
			ranges = append(ranges, parsed)
		}
	}
	if ranges = mergeOverlaps(ranges); len(ranges) == 0 || len(ranges) > maxRangeCount {
		return nil, rangeError{size: size, hasTooMany: len(ranges) > 0}
	}
	return ranges, nil
}

// parseRange returns an empty range for one that is not satisfiable.
func parseRange(text string, size int64) (_ byteRange, isValid bool) {
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	start := int64(min(first, uint64(size)))
	switch {
	case firstText == "" && hasLast:
		return byteRange{start: size - int64(min(last, uint64(size))), end: size}, true
	case hasFirst && hasDash && lastText == "":
		return byteRange{start: start, end: size, isOpen: true}, true
	case hasFirst && hasLast && first <= last:
		return byteRange{start: start, end: int64(min(last, uint64(size-1))) + 1}, true
	}
	return byteRange{}, false
}

// parsePosition saturates a number that overflows.
func parsePosition(text string) (position uint64, isValid bool) {
	position, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	return position, err == nil || errors.Is(err, strconv.ErrRange)
}

// mergeOverlaps keeps the client's order unless ranges overlap.
func mergeOverlaps(ranges []byteRange) []byteRange {
	if len(ranges) < 2 {
		return ranges
	}
	var merged []byteRange
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b byteRange) int { return cmp.Compare(a.start, b.start) }) {
		if last := len(merged) - 1; last >= 0 && next.start < merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	if len(merged) == len(ranges) {
		return ranges
	}
	return merged
}

// sendParts sends ranges as multipart/byteranges. The transfer of the first has started, and w has the file's Content-Type.
func (g *gateway) sendParts(ctx context.Context, w *response, item files.Item, reader *files.Reader, ranges []byteRange) error {
	boundary, partHeaders := rand.Text(), make([]string, len(ranges))
	trailer := "\r\n--" + boundary + "--\r\n"
	length := int64(len(trailer))
	for index, part := range ranges {
		// zsync expects the line break before the first boundary too.
		partHeaders[index] = fmt.Sprintf("\r\n--%s\r\nContent-Type: %s\r\nContent-Range: %s\r\n\r\n",
			boundary, w.Header().Get("Content-Type"), part.formatContentRange(item.Content.Size))
		length += int64(len(partHeaders[index])) + part.getLength()
	}
	w.Header().Set("Content-Type", "multipart/byteranges; boundary="+boundary)
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))

	var prefetches sync.WaitGroup
	defer prefetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nextPrefetch := 1
	for index, part := range ranges {
		for ; nextPrefetch < min(index+partLookahead, len(ranges)); nextPrefetch++ {
			later := ranges[nextPrefetch]
			prefetches.Go(func() { g.resolver.Prefetch(ctx, item, later.start, min(later.getLength(), partPrefetchSize)) })
		}
		if index > 0 {
			if err := reader.StartTransfer(part.start, part.getLength(), false); err != nil {
				return err
			}
		}
		if _, err := reader.CopyTo(&prefixWriter{output: w, prefix: partHeaders[index]}, part.getLength()); err != nil {
			return err
		}
	}
	_, err := io.WriteString(w, trailer)
	return err
}

// prefixWriter holds prefix back until there is data, so that a failure to fetch the first part is an error status.
type prefixWriter struct {
	output io.Writer
	prefix string
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	if w.prefix != "" {
		if _, err := io.WriteString(w.output, w.prefix); err != nil {
			return 0, err
		}
		w.prefix = ""
	}
	return w.output.Write(data)
}
