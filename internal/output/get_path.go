package output

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// GetPath downloads the file or directory tree that cid names to outputPath, which appears only
// when it is complete. Repeating an interrupted call keeps the bytes that match their hashes, and
// so does replacing an existing output.
//
// An existing output gives an error that wraps fs.ErrExist, unless it is an empty directory or
// options.Overwrite is set. A file and a directory never replace each other, and a file is never
// written to an outputPath that satisfies IsDirectoryPath.
func GetPath(ctx context.Context, fetcher files.Fetcher, cid manifest.CID, outputPath string, options GetOptions) (size int64, err error) {
	requiresDirectory := localfs.IsDirectoryPath(outputPath)
	outputPath, err = localfs.ResolveParentComponents(outputPath)
	outputPath = filepath.Clean(outputPath)
	// A path such as "real/typo/.." does not name the existing directory that cleaning it gives.
	if _, statErr := os.Lstat(outputPath); err != nil && statErr == nil {
		return 0, fmt.Errorf("resolve the output path: %w", err)
	}
	if _, err := inspectOutput(outputPath, options.Overwrite); err != nil {
		return 0, err
	}
	d := newDownloader(ctx, fetcher, options)
	item, err := d.resolve(cid)
	if err == nil {
		_, err = checkReplaceable(outputPath, item, options.Overwrite)
	}
	if err == nil && requiresDirectory && !item.IsDirectory() {
		err = fmt.Errorf("output %s%c names a directory, but the content %w: name the file to create", outputPath, filepath.Separator, files.ErrNotDirectory)
	}
	var partial *partialOutput
	if err == nil {
		partial, err = openPartialOutput(outputPath, item)
	}
	if err != nil {
		return 0, d.finish(err)
	}

	skipErr, err := writeItem(d, partial, item, outputPath)
	if err == nil {
		// An incomplete copy never replaces an existing one.
		err = partial.commit(ctx, outputPath, item, options.Overwrite && skipErr == nil)
	}
	switch {
	case err == nil:
		if err = partial.remove(); err != nil {
			err = fmt.Errorf("output %s is written, but its temporary files remain: %w", outputPath, err)
		}
	case errors.Is(err, manifest.ErrInvalid):
		err = errors.Join(err, partial.remove())
	default:
		err = errors.Join(err, partial.close())
	}
	if err := errors.Join(skipErr, err); err != nil {
		return 0, err
	}
	return d.totalBytes, nil
}

// inspectOutput describes what a download would replace at path, or returns nil for nothing.
func inspectOutput(path string, overwrite bool) (fs.FileInfo, error) {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case !info.IsDir() && !info.Mode().IsRegular():
		return nil, fmt.Errorf("output %s is a symbolic link or a special file, and is never replaced", path)
	}
	if err := checkUnprotected(path, info, overwrite); err != nil {
		return nil, err
	}
	switch {
	case !overwrite && !isEmptyDirectory(path, info):
		return nil, fmt.Errorf("output %s: %w", path, fs.ErrExist)
	case !info.IsDir():
		return info, nil
	}
	if err := checkNoMountPoint(path); err != nil {
		return nil, err
	}
	return info, nil
}

func isEmptyDirectory(path string, info fs.FileInfo) bool {
	if !info.IsDir() {
		return false
	}
	directory, err := os.Open(path)
	if err != nil {
		return false
	}
	defer directory.Close()
	_, err = directory.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

func checkReplaceable(path string, item files.Item, overwrite bool) (exists bool, err error) {
	info, err := inspectOutput(path, overwrite)
	switch {
	case info == nil:
		return false, err
	case info.IsDir() && !item.IsDirectory():
		return true, fmt.Errorf("the content is a file, but output %s %w", path, files.ErrIsDirectory)
	case !info.IsDir() && item.IsDirectory():
		return true, fmt.Errorf("the content is a directory, but output %s %w", path, files.ErrNotDirectory)
	}
	return true, nil
}
