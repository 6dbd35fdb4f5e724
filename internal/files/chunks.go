package files

import (
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// WalkChunks calls visit once for each distinct chunk of the content at root, each manifest before
// its children. It fetches only manifests. The root's size is download.UnknownSize.
func (r *Resolver) WalkChunks(ctx context.Context, root manifest.CID, visit func(manifest.Link) error) error {
	seen := make(map[manifest.CID]bool)
	var walk func(link manifest.Link, depth int) error
	walk = func(link manifest.Link, depth int) error {
		if seen[link.CID] {
			return nil
		}
		seen[link.CID] = true
		if err := visit(link); err != nil || !link.CID.IsManifest {
			return err
		}
		// A file's manifests can be nested below a directory's.
		if depth == 2*manifest.MaxDepth {
			return fmt.Errorf("%s: %w", root, errTooDeep)
		}
		loaded, err := r.load(ctx, link)
		if err != nil {
			return err
		}
		children := loaded.manifest.ListLinks()
		nextLoad := 0
		for index, child := range children {
			for ; nextLoad < min(index+manifestLookahead, len(children)); nextLoad++ {
				if next := children[nextLoad]; next.CID.IsManifest && !seen[next.CID] {
					r.startLoad(ctx, next)
				}
			}
			if err := walk(child, depth+1); err != nil {
				return err
			}
		}
		return nil
	}
	return walk(manifest.Link{CID: root, Size: download.UnknownSize}, 0)
}
