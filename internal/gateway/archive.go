package gateway

import (
	"archive/tar"
	"bufio"
	"cmp"
	"errors"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// archiveTime replaces the modification times that manifests lack. GNU tar warns about 1970.
var archiveTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// serveArchive sends a directory tree as one tar stream, which saves a request for each file.
func (g *gateway) serveArchive(w *response, r *http.Request, root manifest.CID, directory files.Item) error {
	name := cmp.Or(directory.Name, root.String())
	w.Header().Set("Content-Type", "application/x-tar")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name + ".tar"}))
	w.Header().Set("Cache-Control", generatedCacheControl)
	if r.Method == http.MethodHead {
		return nil
	}
	output := bufio.NewWriterSize(w, writeSize)
	archive := tar.NewWriter(output)
	// The view loads the next packs of small files ahead of their use.
	view := g.resolver.FS(r.Context(), root)
	if err := g.addToArchive(archive, view, directory, name); err != nil {
		return err
	}
	for item, err := range g.resolver.Walk(r.Context(), directory) {
		if err == nil {
			err = g.addToArchive(archive, view, item, path.Join(name, strings.TrimPrefix(item.Path(), directory.Path())))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), output.Flush())
}

func (g *gateway) addToArchive(archive *tar.Writer, view fs.FS, item files.Item, name string) error {
	header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Size: item.Content.Size, Mode: 0o755, ModTime: archiveTime}
	switch item.Type {
	case manifest.EntryDirectory:
		header.Typeflag, header.Name = tar.TypeDir, name+"/"
	case manifest.EntrySymlink:
		header.Typeflag, header.Linkname = tar.TypeSymlink, item.Target
	case manifest.EntryFile:
		header.Mode = 0o644
	}
	if err := archive.WriteHeader(header); err != nil || header.Size == 0 {
		return err
	}
	file, err := view.Open(item.Path())
	if err != nil {
		return err
	}
	defer file.Close()
	reader, ok := file.(fileReader)
	if !ok {
		return &fs.PathError{Op: "open", Path: item.Path(), Err: files.ErrIsDirectory}
	}
	return g.copyRange(archive, reader, header.Size)
}
