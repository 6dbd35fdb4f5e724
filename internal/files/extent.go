package files

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// extent is a range of a chunk.
type extent struct {
	link           manifest.Link
	offset, length int
	// scope is the manifest whose parity lists cover the chunk. Any other CID means that none does.
	scope manifest.CID
}

func newWholeExtent(link manifest.Link) extent { return extent{link: link, length: link.Size} }

func newScopedExtent(link manifest.Link, scope manifest.CID) extent {
	return extent{link: link, length: link.Size, scope: scope}
}

func newRef(link manifest.Link) parity.Ref { return parity.Ref{Key: link.CID.Key, Size: link.Size} }

// hasOwnScope reports whether a file has the same parity inside a tree as it has by itself.
func hasOwnScope(content manifest.Content) bool { return content.Size >= parity.MinFileSize }

func (i Item) getScope() manifest.CID {
	switch {
	case hasOwnScope(i.Content):
		return i.Content.Link.CID
	case i.Totals.Size <= chunk.MaxSize:
		return manifest.CID{}
	}
	return i.Root.CID
}

func (e extent) isWhole() bool { return e.length == e.link.Size }

// alignToBlocks returns the blocks that cover e.
func (e extent) alignToBlocks() extent {
	end := min(chunk.CountBlocks(e.offset+e.length)*chunk.BlockSize, e.link.Size)
	e.offset -= e.offset % chunk.BlockSize
	e.length = end - e.offset
	return e
}

// splitBlocks yields each block that covers a byte of e.
func (e extent) splitBlocks() iter.Seq[extent] {
	return func(yield func(extent) bool) {
		block := e
		for block.offset -= e.offset % chunk.BlockSize; block.offset < e.offset+e.length; block.offset += chunk.BlockSize {
			if block.length = min(chunk.BlockSize, e.link.Size-block.offset); !yield(block) {
				return
			}
		}
	}
}

func (e extent) buildRequest() download.Request {
	request := download.Request{Key: e.link.CID.Key, Size: e.link.Size}
	if !e.isWhole() {
		request.Offset = e.offset
		request.Length = e.length
	}
	return request
}

// findExtent returns the bytes of a file from offset to the end of their chunk. offset is less
// than the file's size.
func (r *Resolver) findExtent(ctx context.Context, file Item, offset int64) (extent, error) {
	content, scope := file.Content, file.getScope()
	for depth := 0; content.Link.CID.IsManifest; depth++ {
		if depth == manifest.MaxDepth {
			return extent{}, errTooDeep
		}
		m, err := r.loadFileManifest(ctx, content, scope)
		if err != nil {
			return extent{}, err
		}
		nextIndex, _ := slices.BinarySearch(m.Offsets, offset+1)
		content = m.Parts[nextIndex-1]
		offset -= m.Offsets[nextIndex-1]
	}
	return extent{link: content.Link, offset: content.Offset + int(offset), length: int(content.Size - offset), scope: scope}, nil
}

func (r *Resolver) loadFileManifest(ctx context.Context, content manifest.Content, scope manifest.CID) (*manifest.Manifest, error) {
	loaded, err := r.load(ctx, content.Link, scope)
	if err != nil {
		return nil, err
	}
	if m := loaded.manifest; m.Type != manifest.TypeFile || m.Totals.Size != content.Size {
		return nil, fmt.Errorf("%w: %s is not a file of %d bytes", manifest.ErrInvalid, content.Link.CID, content.Size)
	}
	return loaded.manifest, nil
}
