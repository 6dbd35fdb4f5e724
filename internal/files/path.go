package files

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxSymlinkCount bounds the links that one path resolution follows, as Linux does.
const maxSymlinkCount = 40

// Stat resolves the slash-separated path below root, following symbolic links that stay inside the
// tree. An absent path, or a link that leaves the tree, gives an error that wraps ErrPathNotFound.
func (r *Resolver) Stat(ctx context.Context, root manifest.CID, path string) (Item, error) {
	return r.resolve(ctx, root, path, true)
}

func (r *Resolver) loadRoot(ctx context.Context, root manifest.CID) (Item, error) {
	loaded, err := r.loadAllowedRoot(ctx, root)
	if err != nil {
		return Item{}, err
	}
	item := Item{Root: manifest.Link{CID: root, Size: loaded.chunkSize}, Totals: manifest.Totals{Size: int64(loaded.chunkSize)}}
	if loaded.manifest != nil {
		item.Totals = loaded.manifest.Totals
		if loaded.manifest.Type != manifest.TypeFile {
			item.Type = manifest.EntryDirectory
			return item, nil
		}
	}
	item.Content = manifest.Content{Link: item.Root, Size: item.Totals.Size}
	return item, nil
}

// StatPastLostPages is Stat that also finds a directory whose own entry is lost.
func (r *Resolver) StatPastLostPages(ctx context.Context, root manifest.CID, path string) (Item, error) {
	item, err := r.Stat(ctx, root, path)
	if IsUnavailable(err) {
		if directory, isFound := r.findImpliedDirectory(ctx, root, path); isFound {
			return directory, nil
		}
	}
	return item, err
}

// findImpliedDirectory follows a Stat that has failed at a lost page. An entry below directoryPath proves that
// to be a directory, and none of its parents to be a link.
func (r *Resolver) findImpliedDirectory(ctx context.Context, root manifest.CID, directoryPath string) (directory Item, isFound bool) {
	names := slices.DeleteFunc(strings.Split(directoryPath, "/"), func(name string) bool { return name == "" || name == "." })
	// A lost root must not take a second timeout.
	if _, isLoaded := r.memory.findLoaded(manifest.Link{CID: root, Size: download.UnknownSize}); !isLoaded || len(names) == 0 {
		return Item{}, false
	}
	directory, err := r.loadRoot(ctx, root)
	if err != nil {
		return Item{}, false
	}
	directory.Position = manifest.Position{Directory: strings.Join(names[:len(names)-1], "/"), Name: names[len(names)-1]}
	for _, err := range r.WalkWithOptions(ctx, directory, ScanOptions{OnLostPage: func(LostPage) error { return nil }}) {
		return directory, err == nil
	}
	return Item{}, false
}

// ListFollowedLinks returns the paths of the symbolic links that Stat follows for path.
func (r *Resolver) ListFollowedLinks(ctx context.Context, root manifest.CID, path string) (linkPaths []string, err error) {
	_, err = r.tracePath(ctx, root, path, true, func(link Item) { linkPaths = append(linkPaths, link.Path()) })
	return linkPaths, err
}

func (r *Resolver) resolve(ctx context.Context, root manifest.CID, path string, followsLastLink bool) (Item, error) {
	return r.tracePath(ctx, root, path, followsLastLink, func(Item) {})
}

// tracePath resolves path, and calls onLink for each symbolic link that it follows.
func (r *Resolver) tracePath(ctx context.Context, root manifest.CID, path string, followsLastLink bool, onLink func(Item)) (Item, error) {
	item, err := r.loadRoot(ctx, root)
	if err != nil {
		return Item{}, err
	}
	fail := func(reason string) (Item, error) {
		return Item{}, fmt.Errorf("%s/%s: %w%s", root, path, ErrPathNotFound, reason)
	}
	var parents []Item
	// lostPageErr is set while item is assumed to be a directory, because the page with its entry is lost.
	var lostPageErr error
	var lost LostPageSet
	names := strings.Split(path, "/")
	for linkCount := 0; len(names) > 0; {
		name := names[0]
		names = names[1:]
		switch {
		case name == "" || name == ".":
			continue
		case name == ".." && lostPageErr != nil:
			return Item{}, lostPageErr
		case !item.IsDirectory():
			return fail(" (a parent is not a directory)")
		case name == ".." && len(parents) == 0:
			return fail(" (the path leaves the tree)")
		case name == "..":
			item, parents = parents[len(parents)-1], parents[:len(parents)-1]
			continue
		}
		child, isFound, err := Item{}, false, lostPageErr
		// Below a lost page only the last name is looked up, since each further page could take a timeout.
		if lostPageErr == nil || strings.Trim(strings.Join(names, "/"), "/") == "" {
			child, isFound, err = lost.FindPosition(ctx, r, item, manifest.Position{Directory: item.Path(), Name: name})
		}
		if isFound {
			lostPageErr = nil // Only a directory has entries.
		}
		switch {
		case IsUnavailable(err):
			lostPageErr = err
			child = item.GetRootDirectory()
			child.Position = manifest.Position{Directory: item.Path(), Name: name}
			item, parents = child, append(parents, item)
		case err != nil:
			return Item{}, err
		case !isFound && lostPageErr != nil:
			return Item{}, lostPageErr
		case !isFound:
			return fail("")
		case child.Type != manifest.EntrySymlink || (len(names) == 0 && !followsLastLink):
			item, parents = child, append(parents, item)
		case strings.HasPrefix(child.Target, "/"):
			return fail(" (a symbolic link leaves the tree)")
		case linkCount == maxSymlinkCount:
			return fail(" (too many symbolic links)")
		default:
			linkCount++
			onLink(child)
			names = append(strings.Split(child.Target, "/"), names...)
		}
	}
	if lostPageErr != nil {
		return Item{}, lostPageErr
	}
	return item, nil
}
