package gateway

import (
	"archive/tar"
	"bufio"
	"cmp"
	"io"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const tarBlockSize = 512

// archiveTime replaces the modification times that manifests lack. GNU tar warns about 1970.
var archiveTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// serveArchive sends a directory tree as one tar stream, which saves a request for each file.
func (g *gateway) serveArchive(w *response, r *http.Request, t target, directory files.Item) error {
	// The client's part can be of another edition, or end with the invalid header that marks a failure.
	if requestsPart(r, 0) {
		return errArchiveResumption
	}
	w.Header().Set("Cache-Control", generatedCacheControl)
	if isCurrent, err := evaluatePreconditions(w, r, ""); isCurrent || err != nil {
		return err
	}
	if err := w.ticket.beginDownload(); err != nil {
		return err
	}
	name := cmp.Or(directory.Name, t.root.String())
	w.Header().Set("Content-Type", "application/x-tar")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": cmp.Or(directory.Name, t.entry.Name, name) + ".tar"}))
	return sendGenerated(w, r, func(output io.Writer) error {
		archive := tar.NewWriter(output)
		add := func(item files.Item) error {
			header := buildTarHeader(item, path.Join(name, strings.TrimPrefix(item.Path(), directory.Path())))
			if counter, isMeasuring := output.(*byteCounter); isMeasuring {
				*counter += byteCounter((header.Size + tarBlockSize - 1) / tarBlockSize * tarBlockSize)
				return tar.NewWriter(counter).WriteHeader(header)
			}
			if err := archive.WriteHeader(header); err != nil || header.Size == 0 {
				return err
			}
			if err := g.checkPaths(t, item.Path()); err != nil {
				return err
			}
			reader, err := g.resolver.Open(r.Context(), item)
			if err != nil {
				return err
			}
			defer reader.Close()
			reader.SetReadAheadLimit(header.Size)
			if _, err := reader.CopyTo(archive, header.Size-1); err != nil {
				return err
			}
			// A stream that ends with a write then ends inside a member, which tar reports.
			if buffer, isBuffered := output.(*bufio.Writer); isBuffered && buffer.Buffered() > buffer.Available() {
				if err := buffer.Flush(); err != nil {
					return err
				}
			}
			_, err = reader.CopyTo(archive, 1)
			return err
		}
		if err := add(directory); err != nil {
			return err
		}
		for item, err := range g.resolver.Walk(r.Context(), directory) {
			if err == nil {
				err = add(item)
			}
			if err != nil {
				// tar takes a stream that ends between two members for complete, but not an invalid header.
				if isBetweenMembers := archive.Flush() == nil; isBetweenMembers {
					_, _ = io.WriteString(output, strings.Repeat("!", tarBlockSize)) // Fails only if the client is gone.
				}
				return err
			}
		}
		return archive.Close()
	})
}

func buildTarHeader(item files.Item, name string) *tar.Header {
	header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Size: item.Content.Size, Mode: 0o755, ModTime: archiveTime}
	switch item.Type {
	case manifest.EntryDirectory:
		header.Typeflag, header.Name = tar.TypeDir, name+"/"
	case manifest.EntrySymlink:
		header.Typeflag, header.Linkname = tar.TypeSymlink, item.Target
	case manifest.EntryFile:
		header.Mode = 0o644
	}
	return header
}
