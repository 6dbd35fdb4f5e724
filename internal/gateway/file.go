package gateway

import (
	"cmp"
	"context"
	"errors"
	"mime"
	"net/http"
	"path"
	"strconv"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/media"
)

// optionalHeadTimeout is how long a range waits for the bytes that only determine its content type.
const optionalHeadTimeout = 5 * time.Second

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
	header, etag := w.Header(), formatETag(item)
	header.Set("Etag", etag)
	header.Set("Cache-Control", "public, max-age=31536000, immutable")
	if t.view == mirrorView {
		header.Set("Vary", "User-Agent")
	}
	if isCurrent, err := evaluatePreconditions(w, r, etag); isCurrent || err != nil {
		return err
	}
	ranges, err := selectRanges(w, r, etag, item.Content.Size)
	if err != nil {
		return err
	}
	if isRcloneMirror(r, t.view) {
		header.Set("Last-Modified", formatContentTime(etag))
	}
	if isProbe(r, t.view) {
		if g.needsSingleRequest(r.Context(), t, item) {
			header.Del("Content-Length") // rclone does not split a file of unknown size.
		}
		return nil // The content type can depend on a block that is unavailable.
	}
	return g.sendRanges(w, r, t, item, ranges)
}

// selectRanges returns the parts of a file of size bytes that are the body, and sets the status and the length of w.
func selectRanges(w *response, r *http.Request, etag string, size int64) (ranges []media.Range, err error) {
	header, rangeSet := w.Header(), getRangeSet(r)
	header.Set("Accept-Ranges", "bytes")
	if rangeSet == "" || size == 0 || !matchesIfRange(r, etag) {
		header.Set("Content-Length", strconv.FormatInt(size, 10))
		if r.Method == http.MethodHead || size == 0 {
			return nil, nil
		}
		return []media.Range{{End: size}}, nil
	}
	if ranges, err = parseRanges(rangeSet, size); len(ranges) == 1 {
		header.Set("Content-Range", ranges[0].FormatContentRange(size))
		header.Set("Content-Length", strconv.FormatInt(ranges[0].GetLength(), 10))
	}
	w.WriteHeader(http.StatusPartialContent)
	return ranges, err
}

func (g *gateway) sendRanges(w *response, r *http.Request, t target, item files.Item, ranges []media.Range) error {
	reader := g.resolver.OpenForTransfers(r.Context(), item)
	defer reader.Close()
	if err := startBody(w, reader, ranges); err != nil {
		return err
	}
	if err := g.describeContent(w, r, t, item, reader, ranges); err != nil {
		return err
	}
	switch len(ranges) {
	case 0:
		return nil
	case 1:
		_, err := reader.CopyTo(w, ranges[0].GetLength())
		return err
	}
	return g.sendParts(r.Context(), w, item, reader, ranges)
}

// startBody admits the body, and starts to fetch it, so that the content type takes no round trip of its own.
func startBody(w *response, reader *files.Reader, ranges []media.Range) error {
	var length int64
	for _, part := range ranges {
		length += part.GetLength()
	}
	if length == 0 {
		return nil
	}
	first := ranges[0]
	if length > maxShortSize {
		if err := w.ticket.beginDownload(); err != nil {
			return err
		}
		return reader.StartLongTransfer(first.Start, first.GetLength(), first.IsOpen)
	}
	return reader.StartTransfer(first.Start, first.GetLength(), first.IsOpen)
}

var headBuffers = sync.Pool{New: func() any { return new([headSize]byte) }}

// describeContent sets the headers that follow from the file's name and, where that does not decide, its first bytes.
func (g *gateway) describeContent(w *response, r *http.Request, t target, item files.Item, reader *files.Reader, ranges []media.Range) (err error) {
	name, size := cmp.Or(getParameter(r, "filename"), t.path, getFileName(t.entry.Name)), item.Content.Size
	if !needsHead(media.FindType(name)) || size == 0 {
		describeFile(w.Header(), r, t, name, nil, false)
		return nil
	}
	buffer := headBuffers.Get().(*[headSize]byte)
	defer headBuffers.Put(buffer)
	head := buffer[:min(headSize, size)]
	if len(ranges) > 0 && ranges[0].Start >= int64(len(head)) {
		head, err = g.readOptionalHead(r.Context(), item, head)
	} else {
		head, err = readHead(reader, head)
	}
	if isWhole := len(ranges) == 0 || ranges[0].GetLength() == size; isWhole && err == nil {
		head, err = g.extendASCIIHead(r.Context(), item, name, head)
	}
	if err != nil {
		return err
	}
	if head == nil {
		w.cacheControl = "no-store" // A later response can have the true content type.
	}
	describeFile(w.Header(), r, t, name, head, head == nil)
	return nil
}

func readHead(reader *files.Reader, buffer []byte) ([]byte, error) {
	if _, err := reader.PeekAt(buffer, 0); err != nil {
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

// describeFile sets the headers that follow from a file's name, which may be empty, and its head.
func describeFile(header http.Header, r *http.Request, t target, name string, head []byte, isHeadUnknown bool) {
	mediaType := media.FindType(name)
	if mediaType == "" {
		mediaType = media.DetectType(head)
	}
	contentType := formatContentType(mediaType, head)
	if isHeadUnknown {
		mediaType = cmp.Or(media.FindType(name), "application/octet-stream")
		contentType = mediaType
	}
	header.Set("Content-Type", contentType)
	restrictContent(header, t.view, mediaType)
	disposition := "inline"
	if hasFlag(r, "download") {
		disposition = "attachment"
	} else if name != "" && name == t.path {
		return
	}
	if name == "" {
		name = cmp.Or(t.entry.Name, t.root.String()) + media.FindExtension(mediaType)
	}
	header.Set("Content-Disposition", mime.FormatMediaType(disposition, map[string]string{"filename": path.Base(name)}))
}

// formatETag names the file's bytes: its CID, or its range of a chunk that it shares with others.
func formatETag(item files.Item) string {
	if cid, ok := item.GetCID(); ok {
		return `"` + cid.String() + `"`
	}
	content := item.Content
	return `"` + content.Link.CID.String() + "." + strconv.Itoa(content.Offset) + "." + strconv.FormatInt(content.Size, 10) + `"`
}
