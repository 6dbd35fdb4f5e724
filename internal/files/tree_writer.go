package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxFilesPerTask bounds the memory of the files that wait for one pack.
const maxFilesPerTask = 16 << 10

// ErrUnusableName reports an entry that the output's file system cannot hold under its own name.
var ErrUnusableName = errors.New("name is not usable on this file system")

// treeWriter creates a download's files. Nothing can be written outside the output: a walk yields
// only entries whose parents are directory entries, every entry is created exclusively so that two
// names never become one, and os.Root confines each operation in any case.
type treeWriter struct {
	downloader *downloader
	root       *os.Root
	packed     []outputFile // Files of one pack that have no task yet.
}

// outputFile is an entry's location below the writer's root.
type outputFile struct {
	root            *os.Root
	directory, name string
	mode            fs.FileMode
	content         manifest.Content
	// exists means that an earlier download created an entry with exactly this name and type.
	exists bool
}

// writeItem queues the download of item to root/name.
func writeItem(d *downloader, root *os.Root, name string, item Item) error {
	w := &treeWriter{downloader: d, root: root}
	existing, err := w.listExisting(".")
	if err != nil {
		return err
	}
	top := w.locate(".", name, item, existing)
	if !item.IsDirectory() {
		return w.addLargeFile(top, item)
	}
	if err := w.addItem(top, item); err != nil {
		return err
	}

	parent, directory := "", ""
	existing = nil
	for child, err := range d.resolver.walk(d.window.ctx, item, true) {
		if err != nil {
			return err
		}
		if directory == "" || child.Directory != parent {
			parent = child.Directory
			directory = filepath.Join(name, filepath.FromSlash(strings.TrimPrefix(parent, item.Path())))
			if top.exists {
				if existing, err = w.listExisting(directory); err != nil {
					return err
				}
			}
		}
		// Windows reserves some names and treats a backslash as a separator.
		if !filepath.IsLocal(child.Name) || filepath.Base(child.Name) != child.Name {
			return fmt.Errorf("%q: %w", child.Path(), ErrUnusableName)
		}
		if err := w.addItem(w.locate(directory, child.Name, child, existing), child); err != nil {
			return err
		}
	}
	return w.flushPacked()
}

// listExisting returns the type of each entry by its exact name, which a lookup on a
// case-insensitive file system would not give.
func (w *treeWriter) listExisting(directory string) (map[string]fs.FileMode, error) {
	file, err := w.root.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := file.ReadDir(-1)
	types := make(map[string]fs.FileMode, len(entries))
	for _, entry := range entries {
		types[entry.Name()] = entry.Type()
	}
	return types, err
}

func (w *treeWriter) locate(directory, name string, item Item, existing map[string]fs.FileMode) outputFile {
	existingType, exists := existing[name]
	return outputFile{
		root: w.root, directory: directory, name: name, mode: item.GetMode(), content: item.Content,
		exists: exists && existingType == item.GetMode().Type(),
	}
}

func (w *treeWriter) addItem(output outputFile, item Item) error {
	switch content := item.Content; {
	case !item.Type.IsFile() && output.exists:
		return nil
	case item.IsDirectory():
		return output.explainCollision(w.root.Mkdir(output.getPath(), output.mode.Perm()))
	case item.Type == manifest.EntrySymlink:
		return output.explainCollision(w.root.Symlink(filepath.FromSlash(item.Target), output.getPath()))
	case content.Size == 0 || content.Size > manifest.MaxPackedSize || content.Link.CID.IsManifest:
		return w.addLargeFile(output, item)
	}
	if len(w.packed) == maxFilesPerTask || (len(w.packed) > 0 && w.packed[0].content.Link != item.Content.Link) {
		if err := w.flushPacked(); err != nil {
			return err
		}
	}
	w.packed = append(w.packed, output)
	return nil
}

// addLargeFile creates a file at its full size, and queues one task per chunk.
func (w *treeWriter) addLargeFile(output outputFile, item Item) error {
	file, err := output.create(w.root, output.getPath())
	if err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(item.Content.Size), file.Close()); err != nil {
		return err
	}
	return w.downloader.addFile(item, output)
}

// flushPacked queues one task that fetches the part of a pack that its files span.
func (w *treeWriter) flushPacked() error {
	files := w.packed
	w.packed = nil
	if len(files) == 0 {
		return nil
	}
	link := files[0].content.Link
	start, end, size := link.Size, 0, int64(0)
	for _, file := range files {
		start, end = min(start, file.content.Offset), max(end, file.content.Offset+int(file.content.Size))
		size += file.content.Size
	}
	const fileWeight = 192
	return w.downloader.add(task{
		extent: extent{link: link, offset: start, length: end - start}, size: size, extraWeight: fileWeight * len(files),
		isComplete: func() bool { return hasChunk(link, files, 0) },
		write:      func(data []byte) error { return writePackedFiles(files, data, start) },
	})
}

// writePackedFiles writes files from data, which starts at packOffset in their pack.
func writePackedFiles(files []outputFile, data []byte, packOffset int) error {
	for len(files) > 0 {
		// Opening the directory once avoids a path resolution for each file.
		directory, err := files[0].root.OpenRoot(files[0].directory)
		if err != nil {
			return err
		}
		for path := files[0].directory; err == nil && len(files) > 0 && files[0].directory == path; files = files[1:] {
			content := files[0].content
			err = files[0].writeWhole(directory, data[content.Offset-packOffset:][:content.Size])
		}
		if err := errors.Join(err, directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (o outputFile) getPath() string { return filepath.Join(o.directory, o.name) }

func (o outputFile) create(root *os.Root, path string) (*os.File, error) {
	flag := os.O_WRONLY
	if !o.exists {
		flag |= os.O_CREATE | os.O_EXCL
	}
	file, err := root.OpenFile(path, flag, o.mode)
	return file, o.explainCollision(err)
}

func (o outputFile) explainCollision(err error) error {
	if errors.Is(err, fs.ErrExist) {
		_, path, _ := strings.Cut(filepath.ToSlash(o.getPath()), "/")
		return fmt.Errorf("%q: %w: it collides with another entry, perhaps by letter case", path, ErrUnusableName)
	}
	return err
}

func (o outputFile) writeWhole(directory *os.Root, data []byte) error {
	file, err := o.create(directory, o.name)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil && o.exists {
		err = file.Truncate(int64(len(data)))
	}
	return errors.Join(err, file.Close())
}

// WriteAt opens the file for each chunk, so a download holds no descriptors while it waits.
func (o outputFile) WriteAt(data []byte, offset int64) (int, error) {
	file, err := o.root.OpenFile(o.getPath(), os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	count, err := file.WriteAt(data, offset)
	return count, errors.Join(err, file.Close())
}

func (o outputFile) hasExtent(e extent, offset int64) bool {
	o.content = manifest.Content{Link: e.link, Offset: e.offset, Size: int64(e.length)}
	return hasChunk(e.link, []outputFile{o}, offset)
}

// hasChunk reports whether the bytes at fileOffset in files, concatenated, are the chunk of link.
// Resuming trusts nothing but this hash, so it needs no journal and survives a power loss.
func hasChunk(link manifest.Link, files []outputFile, fileOffset int64) bool {
	size := 0
	for _, file := range files {
		if !file.exists || file.content.Offset != size {
			return false
		}
		size += int(file.content.Size)
	}
	if size != link.Size {
		return false
	}
	buffer := chunkbuffer.Acquire(chunk.MaxSize)
	defer chunkbuffer.Release(buffer)
	for _, output := range files {
		file, err := output.root.Open(output.getPath())
		if err != nil {
			return false
		}
		_, err = io.ReadFull(io.NewSectionReader(file, fileOffset, output.content.Size), buffer[output.content.Offset:][:output.content.Size])
		if errors.Join(err, file.Close()) != nil {
			return false
		}
	}
	return chunk.Sum(buffer[:size]) == link.CID.Key
}
