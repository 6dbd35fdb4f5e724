package gateway

// This file parses Range, and sends several ranges as one response (RFC 9110, section 14).

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/media"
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
func parseRanges(rangeSet string, size int64) ([]media.Range, error) {
	var ranges []media.Range
	for element := range strings.SplitSeq(rangeSet, ",") {
		if element = strings.TrimSpace(element); element == "" {
			continue
		}
		parsed, isValid := media.ParseRange(element, size)
		if !isValid {
			return nil, rangeError{size: size}
		}
		if parsed.GetLength() > 0 {
			ranges = append(ranges, parsed)
		}
	}
	if ranges = mergeOverlaps(ranges); len(ranges) == 0 || len(ranges) > maxRangeCount {
		return nil, rangeError{size: size, hasTooMany: len(ranges) > 0}
	}
	return ranges, nil
}

// mergeOverlaps keeps the client's order unless ranges overlap.
func mergeOverlaps(ranges []media.Range) []media.Range {
	if len(ranges) < 2 {
		return ranges
	}
	var merged []media.Range
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b media.Range) int { return cmp.Compare(a.Start, b.Start) }) {
		if last := len(merged) - 1; last >= 0 && next.Start < merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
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
func (g *gateway) sendParts(ctx context.Context, w *response, item files.Item, reader *files.Reader, ranges []media.Range) error {
	boundary, partHeaders := rand.Text(), make([]string, len(ranges))
	trailer := "\r\n--" + boundary + "--\r\n"
	length := int64(len(trailer))
	for index, part := range ranges {
		// zsync expects the line break before the first boundary too.
		partHeaders[index] = fmt.Sprintf("\r\n--%s\r\nContent-Type: %s\r\nContent-Range: %s\r\n\r\n",
			boundary, w.Header().Get("Content-Type"), part.FormatContentRange(item.Content.Size))
		length += int64(len(partHeaders[index])) + part.GetLength()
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
			prefetches.Go(func() { g.resolver.Prefetch(ctx, item, later.Start, min(later.GetLength(), partPrefetchSize)) })
		}
		if index > 0 {
			if err := reader.StartTransfer(part.Start, part.GetLength(), false); err != nil {
				return err
			}
		}
		if _, err := reader.CopyTo(&prefixWriter{output: w, prefix: partHeaders[index]}, part.GetLength()); err != nil {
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
