package files

import (
	"context"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// extent is a range of a chunk.
type extent struct {
	link           manifest.Link
	offset, length int
}

func newWholeExtent(link manifest.Link) extent { return extent{link: link, length: link.Size} }

func (e extent) isWhole() bool { return e.length == e.link.Size }

// alignToBlocks returns the blocks that cover e.
func (e extent) alignToBlocks() extent {
	end := min(chunk.CountBlocks(e.offset+e.length)*chunk.BlockSize, e.link.Size)
	e.offset -= e.offset % chunk.BlockSize
	e.length = end - e.offset
	return e
}

func (e extent) buildRequest() download.Request {
	request := download.Request{Key: e.link.CID.Key, Size: e.link.Size}
	if !e.isWhole() {
		request.Offset = e.offset
		request.Length = e.length
	}
	return request
}

// findExtent returns the bytes of content from offset to the end of their chunk. offset is less
// than content.Size.
func (r *Resolver) findExtent(ctx context.Context, content manifest.Content, offset int64) (extent, error) {
	for depth := 0; content.Link.CID.IsManifest; depth++ {
		if depth == manifest.MaxDepth {
			return extent{}, errTooDeep
		}
		m, err := r.loadFileManifest(ctx, content)
		if err != nil {
			return extent{}, err
		}
		nextIndex, _ := slices.BinarySearch(m.Offsets, offset+1)
		content = m.Parts[nextIndex-1]
		offset -= m.Offsets[nextIndex-1]
	}
	return extent{link: content.Link, offset: content.Offset + int(offset), length: int(content.Size - offset)}, nil
}

func (r *Resolver) loadFileManifest(ctx context.Context, content manifest.Content) (*manifest.Manifest, error) {
	loaded, err := r.load(ctx, content.Link)
	if err != nil {
		return nil, err
	}
	if m := loaded.manifest; m.Type != manifest.TypeFile || m.Totals.Size != content.Size {
		return nil, fmt.Errorf("%w: %s is not a file of %d bytes", manifest.ErrInvalid, content.Link.CID, content.Size)
	}
	return loaded.manifest, nil
}
