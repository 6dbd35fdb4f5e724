package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
)

const (
	// sniffSize is what http.DetectContentType looks at.
	sniffSize = 512

	// A reader's full read-ahead is 64 MiB. Only fullReadAheadSlotCount responses get that; the others read
	// reducedReadAhead past their current chunk.
	fullReadAheadSlotCount = 8
	reducedReadAhead       = 2 * chunk.MaxSize
)

var errRangeComplete = errors.New("range is complete")

// serveFile sends item, whose content type follows from name or else from its first bytes.
func (g *gateway) serveFile(w *response, r *http.Request, item files.Item, name string) error {
	reader, err := g.resolver.Open(r.Context(), item)
	if err != nil {
		return err
	}
	defer reader.Close()

	// A server may ignore Range. Many ranges in one request would each cost a round trip.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range")
	}
	query := r.URL.Query()
	name = path.Base(cmp.Or(query.Get("filename"), name, r.PathValue("cid")))
	contentType := getContentType(name)
	// For a whole file, response detects the type from the body and saves this round trip.
	if contentType == "" && (r.Method == http.MethodHead || r.Header.Get("Range") != "" || reader.Size() == 0) {
		start := make([]byte, min(sniffSize, reader.Size()))
		if _, err := reader.ReadAt(start, 0); err != nil {
			return err
		}
		contentType = http.DetectContentType(start)
	}
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Etag", formatETag(item))
	header.Set("Cache-Control", "public, max-age=31536000, immutable")
	if query.Has("download") {
		header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	} else if query.Has("filename") {
		header.Set("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": name}))
	}

	// ServeContent evaluates the preconditions and the range, and seeks. It is told that this is a
	// HEAD request, because it would copy the body through a small buffer and discard any error.
	headRequest := *r
	headRequest.Method = http.MethodHead
	http.ServeContent(w, &headRequest, name, time.Time{}, reader)
	if r.Method == http.MethodHead || (w.status != http.StatusOK && w.status != http.StatusPartialContent) {
		return nil
	}
	length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if err != nil {
		return fmt.Errorf("content length: %w", err)
	}
	return g.copyRange(w, reader, length)
}

// getContentType returns the type that name's extension implies, or "".
func getContentType(name string) string {
	extension := path.Ext(name)
	if strings.EqualFold(extension, ".webm") {
		return "video/webm" // Package mime has audio/webm.
	}
	return mime.TypeByExtension(extension)
}

// formatETag names the file's bytes: its CID, or its range of a chunk that it shares with others.
func formatETag(item files.Item) string {
	if cid, ok := item.GetCID(); ok {
		return fmt.Sprintf(`"%s"`, cid)
	}
	return fmt.Sprintf(`"%s.%d.%d"`, item.Content.Link.CID, item.Content.Offset, item.Content.Size)
}

// fileReader is the part of files.Reader that copyRange uses.
type fileReader interface {
	io.Seeker
	io.WriterTo
	SetReadAheadLimit(end int64)
}

// copyRange sends length bytes from the reader's offset.
func (g *gateway) copyRange(output io.Writer, reader fileReader, length int64) error {
	offset, err := reader.Seek(0, io.SeekCurrent)
	if err != nil || length == 0 {
		return err
	}
	w := &rangeWriter{output: output, reader: reader, offset: offset, end: offset + length, readAheadSlots: g.readAheadSlots}
	defer w.releaseReadAheadSlot()
	w.limitReadAhead()
	if _, err = reader.WriteTo(w); errors.Is(err, errRangeComplete) {
		return nil
	}
	return cmp.Or(err, io.ErrUnexpectedEOF)
}

// rangeWriter passes a reader's bytes to output up to offset end, and limits its read-ahead.
type rangeWriter struct {
	output           io.Writer
	reader           fileReader
	offset, end      int64
	readAheadSlots   chan struct{}
	hasReadAheadSlot bool
}

func (w *rangeWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data[:min(int64(len(data)), w.end-w.offset)])
	w.offset += int64(count)
	if err == nil && w.offset == w.end {
		return count, errRangeComplete
	}
	w.limitReadAhead()
	return count, err
}

func (w *rangeWriter) limitReadAhead() {
	reducedEnd := w.offset - w.offset%chunk.MaxSize + chunk.MaxSize + reducedReadAhead
	if !w.hasReadAheadSlot && reducedEnd < w.end {
		select {
		case w.readAheadSlots <- struct{}{}:
			w.hasReadAheadSlot = true
		default:
			w.reader.SetReadAheadLimit(reducedEnd)
			return
		}
	}
	w.reader.SetReadAheadLimit(w.end)
}

func (w *rangeWriter) releaseReadAheadSlot() {
	if w.hasReadAheadSlot {
		<-w.readAheadSlots
	}
}
