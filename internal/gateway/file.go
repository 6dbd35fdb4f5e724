package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
)

// optionalHeadTimeout is how long a range waits for the bytes that only determine its content type.
const optionalHeadTimeout = 5 * time.Second

// overflowingPosition matches a byte position that may not fit an int64, which ServeContent refuses.
var overflowingPosition = regexp.MustCompile(`[1-9]\d{18,}`)

// serveFile sends item, whose content type follows from its name or else from its first bytes.
func (g *gateway) serveFile(w *response, r *http.Request, t target, item files.Item) error {
	if err := g.checkPaths(t, t.path, item.Path()); err != nil {
		return err
	}
	if err := g.resolver.CheckAllowed(r.Context(), item); err != nil {
		return err
	}
	if err := g.preventMixedEditions(r, t, item); err != nil {
		return err
	}
	if g.needsValidatedURL(r, t, item) {
		redirectToValidatedURL(w, r, item)
		return nil
	}
	if needsImmutableURL(r, t) {
		g.redirectToCID(w, r, t.root, item)
		return nil
	}
	header := w.Header()
	header.Set("Etag", formatETag(item))
	header.Set("Cache-Control", "public, max-age=31536000, immutable")
	offset, length := evaluateConditions(w, r, item.Content.Size)
	if w.status >= http.StatusBadRequest {
		return sendFailedCondition(w, r)
	}
	if w.status != http.StatusOK && w.status != http.StatusPartialContent {
		return nil
	}
	if t.view == mirrorView {
		header.Set("Vary", "User-Agent")
	}
	if isRcloneMirror(r, t.view) {
		header.Set("Last-Modified", formatContentTime(formatETag(item)))
	}
	if isProbe(r, t.view) {
		if g.needsSingleRequest(r.Context(), t, item) {
			header.Del("Content-Length") // rclone does not split a file of unknown size.
		}
		return nil // The content type can depend on a block that is unavailable.
	}
	reader, err := g.resolver.Open(r.Context(), item)
	if err != nil {
		return err
	}
	defer reader.Close()
	if _, err := reader.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	reader.SetReadAheadLimit(offset + length)

	name := cmp.Or(r.URL.Query().Get("filename"), t.path)
	var head, bodyStart []byte
	var isHeadUnknown bool
	if needsHead(findMediaType(name)) && item.Content.Size > 0 {
		head = make([]byte, min(headSize, item.Content.Size))
		switch {
		case offset == 0 && length >= int64(len(head)): // This saves a round trip.
			bodyStart = head
			if _, err = io.ReadFull(reader, head); err == nil {
				head, err = completeHead(head, reader)
			}
			if err == nil && length == item.Content.Size {
				head, err = g.extendASCIIHead(r.Context(), item, name, head)
			}
		case offset >= int64(len(head)):
			head, err = g.readOptionalHead(r.Context(), item, head)
		default:
			head, err = readHead(reader, head)
		}
		if err != nil {
			return err
		}
		if isHeadUnknown = head == nil; isHeadUnknown {
			w.cacheControl = "no-store" // A later response can have the true content type.
		}
	}
	describeFile(header, r, t, name, head, isHeadUnknown)
	if len(bodyStart) > 0 {
		if _, err := w.Write(bodyStart); err != nil {
			return err
		}
	}
	return g.copyBody(w, reader, length-int64(len(bodyStart)))
}

func readHead(reader *files.Reader, buffer []byte) ([]byte, error) {
	if _, err := reader.ReadAt(buffer, 0); err != nil {
		return nil, err
	}
	return completeHead(buffer, reader)
}

// readOptionalHead is readHead for a range that does not include the head. It returns nil if the head is unavailable.
func (g *gateway) readOptionalHead(ctx context.Context, item files.Item, buffer []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, optionalHeadTimeout, download.ErrTimeout)
	defer cancel()
	reader, err := g.resolver.Open(ctx, item)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	head, err := readHead(reader, buffer)
	if errors.Is(err, download.ErrTimeout) || errors.Is(err, download.ErrNotFound) {
		return nil, nil
	}
	return head, err
}

// headerWriter discards the body that ServeContent writes for an error.
type headerWriter struct{ http.ResponseWriter }

func (headerWriter) Write(data []byte) (int, error) { return len(data), nil }

// sendFailedCondition completes a response whose status evaluateConditions has set to an error.
func sendFailedCondition(w *response, r *http.Request) error {
	line := fmt.Sprintf("%d %s", w.status, http.StatusText(w.status))
	w.Header().Set("Lumen-Error", line)
	switch {
	case !savesErrorBodies(r):
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, err := fmt.Fprintln(w, line)
		return err
	case w.status == http.StatusRequestedRangeNotSatisfiable:
		w.Header().Set("Content-Length", "0") // Resuming a complete file adds nothing, and is no failure.
	default:
		w.Header().Set("Content-Length", "1") // As in sendError.
	}
	return nil
}

// evaluateConditions applies the preconditions and the range of r to a file of size bytes. It sets
// the status and headers of w, and returns the part of the file that is the body.
func evaluateConditions(w *response, r *http.Request, size int64) (offset, length int64) {
	// ServeContent is told that this is a HEAD request, because it would copy the body through a
	// small buffer and discard any error.
	request := r.Clone(r.Context())
	request.Method = http.MethodHead
	request.Header.Del("Range")
	// RFC 9110, section 14.2: only GET has ranges, and an unknown unit is ignored. So are several
	// ranges, which would each cost a round trip, and any range of an empty file.
	unit, ranges, _ := strings.Cut(r.Header.Get("Range"), "=")
	if r.Method == http.MethodGet && strings.EqualFold(unit, "bytes") && !strings.Contains(ranges, ",") && size > 0 {
		ranges = overflowingPosition.ReplaceAllLiteralString(ranges, strconv.FormatInt(size, 10))
		if strings.TrimRight(strings.TrimSpace(ranges), "0") == "-" { // ServeContent takes the empty suffix for satisfiable.
			ranges = fmt.Sprintf("%d-", size)
		}
		request.Header.Set("Range", "bytes="+ranges)
	}
	w.Header()["Content-Type"] = nil // ServeContent then reads nothing.
	position := io.NewSectionReader(nil, 0, size)
	http.ServeContent(headerWriter{w}, request, "", time.Time{}, position)
	if r.Method == http.MethodHead {
		return 0, 0
	}
	// Neither fails for a status that has a body.
	offset, _ = position.Seek(0, io.SeekCurrent)
	length, _ = strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64)
	return offset, length
}

// describeFile sets the headers that follow from a file's name, which may be empty, and its head.
func describeFile(header http.Header, r *http.Request, t target, name string, head []byte, isHeadUnknown bool) {
	mediaType := findMediaType(name)
	if mediaType == "" {
		mediaType = detectMediaType(head)
	}
	contentType := formatContentType(mediaType, head)
	if isHeadUnknown {
		mediaType = cmp.Or(findMediaType(name), "application/octet-stream")
		contentType = mediaType
	}
	header.Set("Content-Type", contentType)
	restrictContent(header, t.view, mediaType)
	parameters := map[string]string{"filename": path.Base(cmp.Or(name, t.root.String()+getMediaTypes().extensions[mediaType]))}
	if hasFlag(r, "download") {
		header.Set("Content-Disposition", mime.FormatMediaType("attachment", parameters))
	} else if name == "" || name != t.path {
		header.Set("Content-Disposition", mime.FormatMediaType("inline", parameters))
	}
}

// formatETag names the file's bytes: its CID, or its range of a chunk that it shares with others.
func formatETag(item files.Item) string {
	if cid, ok := item.GetCID(); ok {
		return fmt.Sprintf(`"%s"`, cid)
	}
	return fmt.Sprintf(`"%s.%d.%d"`, item.Content.Link.CID, item.Content.Offset, item.Content.Size)
}

// copyBody sends the next length bytes of reader.
func (g *gateway) copyBody(output io.Writer, reader *files.Reader, length int64) error {
	buffer := g.copyBuffers.Get().(*[]byte)
	defer g.copyBuffers.Put(buffer)
	_, err := io.CopyBuffer(output, io.LimitReader(reader, length), *buffer)
	return err
}
