package update

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ErrInvalidTarget reports a name or a path that no update can have.
var ErrInvalidTarget = errors.New("invalid update")

// target is the parsed arguments of an update. Its paths are clean, and relative to the root of the collection.
type target struct {
	publisher, name, path string
	removedPaths          []string
}

func parseTarget(request Request) (t target, err error) {
	reference, err := catalog.ParseReference(strings.TrimPrefix(request.Onto, "/lumen/"))
	if errors.Is(err, manifest.ErrInvalidCID) || err == nil && reference.Name == "" {
		return t, fmt.Errorf("%w: the target %.300q is not PUBLISHER/NAME[/DIRECTORY] (`lumen catalog add CID --name NAME` gives a CID a name)", ErrInvalidTarget, request.Onto)
	}
	if err != nil {
		return t, err
	}
	t = target{publisher: reference.Publisher, name: reference.Name}
	if t.path, err = resolvePath("", reference.Path); err != nil {
		return t, err
	}
	directory := t.path
	if request.IsFileTarget {
		if t.path == "" || strings.HasSuffix(reference.Path, "/") {
			return t, fmt.Errorf("%w: a stream needs a file name, as in %s", ErrInvalidTarget, manifest.QuoteName(path.Join(t.publisher, t.name, t.path, "FILE")))
		}
		directory = manifest.NewPosition(t.path).Directory
	}
	for _, text := range request.Remove {
		removed, err := resolvePath(directory, text)
		if err != nil {
			return t, err
		}
		if text == "" || removed == "" {
			return t, fmt.Errorf("%w: the path to remove, %q, is empty or the whole collection", ErrInvalidTarget, text)
		}
		t.removedPaths = append(t.removedPaths, removed)
	}
	return t, nil
}

// resolvePath returns the clean path of text, which is relative to directory unless it starts with a slash.
func resolvePath(directory, text string) (string, error) {
	if slices.Contains(strings.Split(text, "/"), "..") {
		return "", fmt.Errorf("%w: path %.300q has the component \"..\"", ErrInvalidTarget, text)
	}
	if strings.HasPrefix(text, "/") {
		directory = ""
	}
	resolved := path.Join("/", directory, text)[1:]
	if resolved == "" {
		return "", nil
	}
	if err := manifest.NewPosition(resolved).Validate(); err != nil {
		return "", fmt.Errorf("%w: %w", ErrInvalidTarget, err)
	}
	return resolved, nil
}
