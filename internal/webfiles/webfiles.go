// Package webfiles has the static files of the browser client, which it writes to a directory or serves.
package webfiles

//go:generate go -C ../../web run . ../internal/webfiles/bundle

import (
	"bytes"
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	indexFileName = "index.html"
	// networkFileName has an extension that every web server serves.
	networkFileName = "network.txt"
	// indexMarker identifies the page of any build.
	indexMarker = `<meta name="generator" content="lumen web">`
)

// ErrNotBuilt means that the program was compiled without the bundle.
var ErrNotBuilt = errors.New("this program was built without the browser client; install a release, or in a checkout of the source run " +
	"`go generate ./internal/webfiles` and build again")

//go:embed all:bundle
var embedded embed.FS

// Bundle has the files that are the same for every network.
type Bundle struct{ FS fs.FS }

// OpenBundle returns the embedded bundle, or ErrNotBuilt.
func OpenBundle() (Bundle, error) {
	bundle, _ := fs.Sub(embedded, "bundle") // The path is valid.
	if _, err := fs.Stat(bundle, indexFileName); err != nil {
		return Bundle{}, ErrNotBuilt
	}
	return Bundle{FS: bundle}, nil
}

// File describes a written file.
type File struct {
	Name   string `json:"name"`
	Size   int    `json:"size"`
	SHA256 string `json:"sha256"`
}

// Write replaces the client in directory, which it creates if necessary. It changes no other file, and
// refuses to replace files that are not the client's with an error that wraps fs.ErrExist.
func (b Bundle) Write(ctx context.Context, network *identity.Network, resolver Resolver, directory string) (written []File, err error) {
	names, err := fs.Glob(b.FS, "[^.]*")
	if err != nil {
		return nil, err
	}
	// The page is first, so that a write that fails half way can be repeated.
	names = append([]string{indexFileName, networkFileName}, slices.DeleteFunc(names, func(name string) bool { return name == indexFileName })...)
	if err := checkReplaceable(directory, names); err != nil {
		return nil, err
	}
	networkFile, err := formatNetwork(ctx, network, resolver)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	for _, name := range names {
		data := networkFile
		if name != networkFileName {
			if data, err = fs.ReadFile(b.FS, name); err != nil {
				return nil, err
			}
		}
		if err := disk.ReplaceFile(disk.OS, filepath.Join(directory, name), disk.WriteOptions{Mode: 0o644}, data); err != nil {
			return nil, err
		}
		written = append(written, File{Name: name, Size: len(data), SHA256: fmt.Sprintf("%x", sha256.Sum256(data))})
	}
	return written, nil
}

func checkReplaceable(directory string, names []string) error {
	if index, _ := os.ReadFile(filepath.Join(directory, indexFileName)); bytes.Contains(index, []byte(indexMarker)) {
		return nil
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%w: %s is not part of a browser client; choose a directory of its own", fs.ErrExist, path)
		}
	}
	return nil
}
