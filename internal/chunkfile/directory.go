package chunkfile

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// Directory is a directory of chunk files. Reads may overlap anything; the caller serializes the
// changes to each key.
type Directory struct {
	fs      disk.FS
	path    string
	handles handleCache
}

// NewDirectory returns the Directory at path. It does no I/O.
func NewDirectory(fileSystem disk.FS, path string) *Directory {
	return &Directory{fs: fileSystem, path: path}
}

func (d *Directory) getPath(entry Entry) string { return d.getFilePath(File{Entry: entry}) }

func (d *Directory) getFilePath(file File) string {
	return filepath.Join(d.getPartPath(file.Part), file.formatName())
}

// List calls visit for each file of part, until visit returns false. It ignores unknown names.
func (d *Directory) List(part Part, visit func(File) bool) error {
	return d.fs.ListDirectory(d.getPartPath(part), func(name string) bool {
		file, isKnown := parseName(name)
		file.Part = part
		return !isKnown || visit(file)
	})
}

// SetMarker creates or deletes the empty file marker.
func (d *Directory) SetMarker(marker File, exists bool) error {
	marker.Retired = false
	return disk.SetMarkerFile(d.fs, d.getFilePath(marker), exists)
}

// RemoveFile deletes a file that is not open, if it exists.
func (d *Directory) RemoveFile(file File) error {
	return disk.RemoveIfExists(d.fs, d.getFilePath(file))
}

// Stat looks up entry's file, which leaves its name and inode in the kernel's cache.
func (d *Directory) Stat(entry Entry) error {
	_, err := d.fs.Stat(d.getPath(entry))
	return err
}

// Contents is what a chunk's file holds.
type Contents struct {
	Data []byte
	// Hashes is the result of Verify.
	Hashes        []byte
	Authorization identity.Authorization
}

// Write creates or atomically replaces entry's file. The file is durable after the next Sync of its part.
func (d *Directory) Write(entry Entry, contents Contents) error {
	metadata, err := encodeMetadata(entry.Key, contents)
	if err != nil {
		return err
	}
	return d.change(entry, func(path string) error {
		options := disk.WriteOptions{Mode: 0o600, Sync: true}
		return disk.ReplaceFile(d.fs, path, options, contents.Data, metadata)
	})
}

// Overwrite writes contents into entry's existing file, and syncs it.
func (d *Directory) Overwrite(entry Entry, contents Contents) error {
	metadata, err := encodeMetadata(entry.Key, contents)
	if err != nil {
		return err
	}
	return d.change(entry, func(path string) error {
		file, err := d.fs.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(slices.Concat(contents.Data, metadata), 0)
		return errors.Join(err, file.Sync(), file.Close())
	})
}

// SyncFile makes the contents of entry's file durable.
func (d *Directory) SyncFile(entry Entry) error {
	flag := os.O_RDONLY
	if runtime.GOOS == "windows" {
		flag = os.O_RDWR // FlushFileBuffers needs write access.
	}
	file, err := d.fs.OpenFile(d.getPath(entry), flag, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ProbeSpace writes, syncs and deletes a file of size bytes, under the name of a partial write, which List
// reports after a crash. Calls must not overlap.
func (d *Directory) ProbeSpace(part Part, size int) error {
	path := d.getFilePath(File{Entry: Entry{Part: part}, Kind: PartialWrite})
	file, err := d.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, size))
	return errors.Join(err, file.Sync(), file.Close(), disk.RemoveIfExists(d.fs, path))
}

// Rename gives a file the name of newEntry.
func (d *Directory) Rename(entry, newEntry Entry) error {
	return d.change(entry, func(path string) error { return d.fs.Rename(path, d.getPath(newEntry)) })
}

// Remove deletes entry's file if it exists.
func (d *Directory) Remove(entry Entry) error {
	return d.change(entry, func(path string) error { return disk.RemoveIfExists(d.fs, path) })
}

// change invalidates entry's handle before apply, because Windows cannot rename or delete an open
// file, and after it, because a reader may have opened the old file meanwhile.
func (d *Directory) change(entry Entry, apply func(path string) error) error {
	d.handles.invalidate(entry)
	defer d.handles.invalidate(entry)
	return apply(d.getPath(entry))
}

// Sync makes the entries of part durable.
func (d *Directory) Sync(part Part) error { return d.fs.SyncDirectory(d.getPartPath(part)) }

// CloseFile closes entry's cached file handle.
func (d *Directory) CloseFile(entry Entry) { d.handles.invalidate(entry) }

// CloseFiles closes the cached file handles. Later reads open their files again.
func (d *Directory) CloseFiles() { d.handles.invalidateAll() }
