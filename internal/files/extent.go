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

// Extent is a range of a chunk.
type Extent struct {
	Link           manifest.Link
	Offset, Length int
	// Scope is the manifest whose parity lists cover the chunk. Any other CID means that none does.
	Scope manifest.CID
}

// NewWholeExtent returns all of link, without a scope.
func NewWholeExtent(link manifest.Link) Extent { return Extent{Link: link, Length: link.Size} }

// NewScopedExtent returns all of link, which the parity of scope covers.
func NewScopedExtent(link manifest.Link, scope manifest.CID) Extent {
	return Extent{Link: link, Length: link.Size, Scope: scope}
}

// NewRef returns link as parity lists name it.
func NewRef(link manifest.Link) parity.Ref { return parity.Ref{Key: link.CID.Key, Size: link.Size} }

// HasOwnScope reports whether a file has the same parity inside a tree as it has by itself.
func HasOwnScope(content manifest.Content) bool { return content.Size >= parity.MinFileSize }

// GetScope returns the manifest whose parity lists cover the item's content.
func (i Item) GetScope() manifest.CID {
	switch {
	case HasOwnScope(i.Content):
		return i.Content.Link.CID
	case i.Totals.Size <= chunk.MaxSize:
		return manifest.CID{}
	}
	return i.Root.CID
}

func (e Extent) IsWhole() bool { return e.Length == e.Link.Size }

// alignToBlocks returns the blocks that cover e.
func (e Extent) alignToBlocks() Extent {
	end := min(chunk.CountBlocks(e.Offset+e.Length)*chunk.BlockSize, e.Link.Size)
	e.Offset -= e.Offset % chunk.BlockSize
	e.Length = end - e.Offset
	return e
}

// SplitBlocks yields each block that covers a byte of e.
func (e Extent) SplitBlocks() iter.Seq[Extent] {
	return func(yield func(Extent) bool) {
		block := e
		for block.Offset -= e.Offset % chunk.BlockSize; block.Offset < e.Offset+e.Length; block.Offset += chunk.BlockSize {
			if block.Length = min(chunk.BlockSize, e.Link.Size-block.Offset); !yield(block) {
				return
			}
		}
	}
}

func (e Extent) BuildRequest() download.Request {
	request := download.Request{Key: e.Link.CID.Key, Size: e.Link.Size, IsManifest: e.Link.CID.IsManifest}
	if !e.IsWhole() {
		request.Offset = e.Offset
		request.Length = e.Length
	}
	return request
}

// findExtent returns the bytes of a file from offset to the end of their chunk. offset is less
// than the file's size.
func (r *Resolver) findExtent(ctx context.Context, file Item, offset int64) (Extent, error) {
	content, scope := file.Content, file.GetScope()
	for depth := 0; content.Link.CID.IsManifest; depth++ {
		if depth == manifest.MaxDepth {
			return Extent{}, ErrTooDeep
		}
		m, err := r.LoadFileManifest(ctx, content, scope)
		if err != nil {
			return Extent{}, err
		}
		nextIndex, _ := slices.BinarySearch(m.Offsets, offset+1)
		content = m.Parts[nextIndex-1]
		offset -= m.Offsets[nextIndex-1]
	}
	return Extent{Link: content.Link, Offset: content.Offset + int(offset), Length: int(content.Size - offset), Scope: scope}, nil
}

// LoadManifest returns the decoded manifest link, which the parity of scope covers.
func (r *Resolver) LoadManifest(ctx context.Context, link manifest.Link, scope manifest.CID) (*manifest.Manifest, error) {
	loaded, err := r.load(ctx, link, scope)
	return loaded.manifest, err
}

// LoadFileManifest fails unless the manifest of content describes a file of its size.
func (r *Resolver) LoadFileManifest(ctx context.Context, content manifest.Content, scope manifest.CID) (*manifest.Manifest, error) {
	loaded, err := r.load(ctx, content.Link, scope)
	if err != nil {
		return nil, err
	}
	if m := loaded.manifest; m.Type != manifest.TypeFile || m.Totals.Size != content.Size {
		return nil, fmt.Errorf("%w: %s is not a file of %d bytes", manifest.ErrInvalid, content.Link.CID, content.Size)
	}
	return loaded.manifest, nil
}
