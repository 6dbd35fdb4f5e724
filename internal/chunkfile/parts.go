package chunkfile

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lumen-archive/lumen/internal/disk"
)

// Part is the number of a subdirectory of chunk files.
type Part uint16

const (
	// RootPart is the Directory itself.
	RootPart Part = 0
	// partsName has the other parts, so that neither finding nor adding one touches the root. On ext4, a directory
	// that has had millions of entries stays slow to list.
	partsName = "parts"
)

func (p Part) formatName() string { return fmt.Sprintf("%05d", p) }

func (d *Directory) getPartPath(part Part) string {
	if part == RootPart {
		return d.path
	}
	return filepath.Join(d.path, partsName, part.formatName())
}

// ListParts returns the parts that exist, in ascending order. The first is RootPart.
func (d *Directory) ListParts() ([]Part, error) {
	names, err := disk.ListNames(d.fs, filepath.Join(d.path, partsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	parts := []Part{RootPart}
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 16); err == nil && number > 0 && Part(number).formatName() == name {
			parts = append(parts, Part(number))
		}
	}
	slices.Sort(parts)
	return parts, nil
}

// CreatePart makes a part other than RootPart exist durably, once the root has been synced.
func (d *Directory) CreatePart(part Part) error {
	path := d.getPartPath(part)
	for _, directory := range []string{filepath.Dir(path), path} {
		if err := d.fs.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return d.fs.SyncDirectory(filepath.Dir(path))
}

// RemovePart deletes a part other than RootPart, and its saved listing. It fails unless the part is empty.
func (d *Directory) RemovePart(part Part) error {
	if err := disk.RemoveIfExists(d.fs, d.getPartPath(part)); err != nil {
		return err
	}
	return disk.RemoveIfExists(d.fs, d.getListingPath(part))
}

// Version changes whenever an entry of a part is added, renamed or deleted, unless that happens within
// VersionResolution of the previous change. No part has version 0.
type Version int64

// GetVersion returns the present version of part.
func (d *Directory) GetVersion(part Part) (Version, error) {
	info, err := d.fs.Stat(d.getPartPath(part))
	if err != nil {
		return 0, err
	}
	return Version(getChangeTime(info).UnixNano())<<1 | 1, nil
}
