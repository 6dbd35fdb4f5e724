package chunkfile

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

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

func (d *Directory) getPath(entry Entry) string { return filepath.Join(d.path, entry.formatName()) }

// Listing names the files of a Directory that are not chunks.
type Listing struct {
	// PartialPaths are the writes that a crash has interrupted.
	PartialPaths []string
	// Damaged are the entries that have a damage marker.
	Damaged []Entry
	// ReplicaCounts are the markers of SetReplicaCountMarker.
	ReplicaCounts []ReplicaCountMarker
}

// ReplicaCountMarker says that the chunk of Entry should have Count replicas.
type ReplicaCountMarker struct {
	Entry
	Count uint8
}

// List calls visit for each chunk file. It ignores unknown names.
func (d *Directory) List(visit func(Entry)) (listing Listing, err error) {
	err = d.fs.ListDirectory(d.path, func(name string) {
		baseName, isPartial := strings.CutSuffix(name, disk.TemporarySuffix)
		baseName, isMarker := strings.CutSuffix(baseName, damagedSuffix)
		baseName, countText, hasCount := strings.Cut(baseName, replicaCountInfix)
		switch entry, ok := parseName(baseName); {
		case !ok:
		case hasCount:
			if count, err := strconv.ParseUint(countText, 10, 8); err == nil {
				listing.ReplicaCounts = append(listing.ReplicaCounts, ReplicaCountMarker{entry, uint8(count)})
			}
		case isPartial:
			listing.PartialPaths = append(listing.PartialPaths, filepath.Join(d.path, name))
		case isMarker:
			listing.Damaged = append(listing.Damaged, entry)
		default:
			visit(entry)
		}
	})
	return listing, err
}

// SetDamageMarker records for List whether entry's file is damaged.
func (d *Directory) SetDamageMarker(entry Entry, isDamaged bool) error {
	entry.Retired = false
	return disk.SetMarkerFile(d.fs, d.getPath(entry)+damagedSuffix, isDamaged)
}

// SetReplicaCountMarker creates or deletes marker, which List reports.
func (d *Directory) SetReplicaCountMarker(marker ReplicaCountMarker, exists bool) error {
	marker.Retired = false
	return disk.SetMarkerFile(d.fs, d.getPath(marker.Entry)+replicaCountInfix+strconv.Itoa(int(marker.Count)), exists)
}

// Contents is what a chunk's file holds.
type Contents struct {
	Data []byte
	// Hashes is the result of Verify.
	Hashes        []byte
	Authorization identity.Authorization
}

// Write creates or atomically replaces entry's file. The file is durable after the next Sync.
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
func (d *Directory) ProbeSpace(size int) error {
	path := d.getPath(Entry{}) + disk.TemporarySuffix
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

// Sync makes the directory's entries durable.
func (d *Directory) Sync() error { return d.fs.SyncDirectory(d.path) }

// CloseFile closes entry's cached file handle.
func (d *Directory) CloseFile(entry Entry) { d.handles.invalidate(entry) }

// CloseFiles closes the cached file handles. Later reads open their files again.
func (d *Directory) CloseFiles() { d.handles.invalidateAll() }
