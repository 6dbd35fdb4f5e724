package ingest

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/source"
)

// PlannedEntry is an entry of an Addition, without its content.
type PlannedEntry struct {
	manifest.Position
	IsDirectory bool
	// IsIncluded means that a pattern of the selection's Include matches it.
	IsIncluded bool
}

// Addition saves the content of entries that extend a stored tree, and none of that tree's pages.
type Addition struct {
	// Path is the clean path in the tree of the directory that receives the entries or, for a reader, of the file.
	Path string
	// Prepare receives the ascending entries before any content is sent, and returns the Margin of the parity.Builder.
	Prepare func([]PlannedEntry) (margin int, err error)

	// Entries and Parity are set by a successful upload.
	Entries []manifest.Entry
	Parity  parity.List
}

// PutPath saves the entries of the directory at localPath, or the file at localPath under its own name. The result has no CID.
func (a *Addition) PutPath(ctx context.Context, saver Saver, localPath string, options PutOptions) (PutResult, error) {
	info, err := source.RunInterruptibly(ctx, func() (fs.FileInfo, error) { return os.Stat(localPath) })
	if err != nil {
		return PutResult{}, err
	}
	if info.IsDir() {
		return a.runUpload(ctx, saver, options, func(scope *scopeWriter) ([]manifest.Entry, error) { return a.putTree(scope, localPath) })
	}
	return a.runUpload(ctx, saver, options, func(scope *scopeWriter) ([]manifest.Entry, error) {
		file, err := scope.openNamedFile(localPath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input, err := source.NewFile(file)
		if err != nil {
			return nil, err
		}
		entry := source.Entry{LocalPath: localPath}
		entry.Position = manifest.Position{Directory: a.Path, Name: filepath.Base(localPath)}
		if !input.Info.Mode().IsRegular() {
			return a.putSingleFile(scope, entry, file)
		}
		if input.Info.Mode()&0o100 != 0 {
			entry.Type = manifest.EntryExecutable
		}
		entry.Size = input.Info.Size()
		return a.putSingleFile(scope, entry, input)
	})
}

// PutReader saves everything that reader yields as the file a.Path. The result has no CID.
func (a *Addition) PutReader(ctx context.Context, saver Saver, reader io.Reader, options PutOptions) (PutResult, error) {
	entry := source.Entry{Entry: manifest.Entry{Position: manifest.NewPosition(a.Path)}, LocalPath: "the input"}
	return a.runUpload(ctx, saver, options, func(scope *scopeWriter) ([]manifest.Entry, error) { return a.putSingleFile(scope, entry, reader) })
}

func (a *Addition) runUpload(ctx context.Context, saver Saver, options PutOptions, put func(*scopeWriter) ([]manifest.Entry, error)) (PutResult, error) {
	u := newUploader(ctx, saver, options)
	scope := u.newScopeWriter()
	entries, err := put(scope)
	if err == nil { // None of the manifests is the scope's own.
		err = scope.builder.Add(chunk.Sum(scope.lastManifest), scope.lastManifest)
	}
	if err == nil {
		a.Entries = entries
		a.Parity, err = scope.builder.FinishGroups()
	}
	if err == nil {
		err = scope.raiseReplicaCounts()
	}
	return u.finish(manifest.CID{}, 0, err)
}

// listDirectories returns the entries of directory and of its ancestors, in ascending order.
func listDirectories(directory string) (planned []PlannedEntry, entries []manifest.Entry) {
	if directory == "" {
		return nil, nil
	}
	position := manifest.NewPosition(directory)
	planned, entries = listDirectories(position.Directory)
	return append(planned, PlannedEntry{Position: position, IsDirectory: true}), append(entries, manifest.Entry{Position: position, Type: manifest.EntryDirectory})
}

func (a *Addition) movePosition(position manifest.Position) manifest.Position {
	return manifest.Position{Directory: path.Join(a.Path, position.Directory), Name: position.Name}
}

func (a *Addition) putTree(scope *scopeWriter, localPath string) ([]manifest.Entry, error) {
	tree, err := source.OpenTree(localPath, scope.options.Selection)
	if err != nil {
		return nil, err
	}
	defer tree.Close()
	planned, directories := listDirectories(a.Path)
	summary, err := scope.scanTree(tree, func(entry *source.Entry) {
		planned = append(planned, PlannedEntry{Position: a.movePosition(entry.Position), IsDirectory: entry.Type == manifest.EntryDirectory, IsIncluded: entry.IsIncluded()})
	})
	if err == nil {
		scope.builder.Margin, err = a.Prepare(planned)
	}
	if err == nil {
		err = scope.reportScan(summary)
	}
	if err != nil {
		return nil, err
	}
	builder := manifest.NewPackBuilder(scope.save)
	err = tree.ReadEntries(scope.ctx, func(entry *source.Entry) error {
		moved := *entry // The walk still reads the position of a directory.
		moved.Position = a.movePosition(entry.Position)
		return scope.addEntry(builder, scope, &moved)
	})
	if err != nil {
		return nil, err
	}
	entries, err := builder.FinishPacks()
	return append(directories, entries...), err
}

// putSingleFile takes an entry whose Size is 0 if that is unknown.
func (a *Addition) putSingleFile(scope *scopeWriter, entry source.Entry, reader io.Reader) ([]manifest.Entry, error) {
	// This much shows whether the file is a scope of its own.
	head, err := source.RunInterruptibly(scope.ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(reader, parity.MinFileSize)) })
	if err != nil {
		return nil, err
	}
	inspected, err := source.InspectNamedEntry(entry.LocalPath, entry.Position, head, scope.options.Selection)
	if err != nil {
		return nil, err
	}
	if err := scope.checkSingleFile(entry.LocalPath, head); err != nil {
		return nil, err
	}
	planned, directories := listDirectories(entry.Directory)
	planned = append(planned, PlannedEntry{Position: entry.Position, IsIncluded: inspected.IsIncluded()})
	if scope.builder.Margin, err = a.Prepare(planned); err != nil {
		return nil, err
	}
	// OnScan may read the input again, which would consume a stream.
	if entry.Size > 0 {
		if err := scope.reportScan(source.ScanSummary{Size: entry.Size}); err != nil {
			return nil, err
		}
	}
	switch input := bytes.NewReader(head); {
	case len(head) == parity.MinFileSize && entry.Size == 0:
		entry.Content, err = scope.putUnsizedInput(entry.LocalPath, io.MultiReader(input, reader))
	case len(head) == parity.MinFileSize:
		entry.Content, err = scope.putProtectedFile(entry.LocalPath, io.MultiReader(input, reader))
	case len(head) > 0:
		entry.Content, err = scope.putFile(entry.LocalPath, input, scope.save)
	}
	if onEntry := scope.options.OnEntry; onEntry != nil && err == nil {
		onEntry(files.Item{Entry: entry.Entry})
	}
	return append(directories, entry.Entry), err
}

// Revision is the pages that turn a stored tree into another.
type Revision struct {
	// SavePages passes them to save, the root last.
	SavePages func(save manifest.SaveFunc) (root manifest.Page, err error)
	// Margin is that of parity.Builder. Added and Inherited cover the other chunks of the new tree.
	Margin           int
	Added, Inherited parity.List
	// PagedGroups, and new groups of RegroupedChunks, which are stored already, become further pages of the list.
	PagedGroups     []parity.Group
	RegroupedChunks [][]byte
}

// saveListPages returns r.Added with the pages of r.PagedGroups and r.RegroupedChunks.
func (r Revision) saveListPages(builder *parity.Builder) (parity.List, error) {
	builder.Margin = r.Margin
	for _, data := range r.RegroupedChunks {
		if err := builder.Add(chunk.Sum(data), data); err != nil {
			return parity.List{}, err
		}
	}
	pages, err := builder.FinishPages(r.PagedGroups)
	return parity.List{Groups: r.Added.Groups, Pages: append(pages, r.Added.Pages...)}, err
}

// SaveRevision saves the pages and, unless options.OmitParity is set, their parity and the new tree's lists. It fails
// without those, because every file of the tree, and of each later revision, would lose its parity.
func SaveRevision(ctx context.Context, saver Saver, revision Revision, options PutOptions) (PutResult, error) {
	u := newUploader(ctx, saver, options)
	scope := u.newScopeWriter()
	scope.builder.Margin = revision.Margin
	root, err := revision.SavePages(scope.save)
	var added parity.List
	if err == nil {
		added, err = revision.saveListPages(u.newParityBuilder())
	}
	var lists [][]byte
	if err == nil && !options.OmitParity {
		lists, err = scope.builder.EncodeExtendedLists(scope.lastManifest, added, revision.Inherited)
	}
	if err == nil {
		err = u.startListSaves(lists, scope.lastChildren)
	}
	result, err := u.finish(root.Link.CID, root.Totals.Size, err)
	return result, cmp.Or(err, result.ParityErr)
}
