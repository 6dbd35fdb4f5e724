package worker

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ComputeCID returns the CID that an upload of file gives.
func ComputeCID(ctx context.Context, seed uint64, file trace.File) (manifest.CID, error) {
	return splitFile(seed, file, func([]byte) error { return context.Cause(ctx) })
}

// splitFile calls handleChunk with each chunk of file, manifests included. It reuses data afterwards.
func splitFile(seed uint64, file trace.File, handleChunk func(data []byte) error) (manifest.CID, error) {
	content, err := trace.OpenContent(seed, file)
	if err != nil {
		return manifest.CID{}, err
	}
	defer content.Close()
	builder := manifest.NewFileBuilder(func(_ manifest.CID, data []byte, _ []manifest.Link) error { return handleChunk(data) })
	chunkSize := cmp.Or(file.ChunkSize, chunk.MaxSize)
	buffer := make([]byte, min(chunkSize, file.Size))
	// An empty file has one empty chunk.
	for offset := trace.Bytes(0); offset < max(file.Size, 1); offset += chunkSize {
		data := buffer[:min(chunkSize, file.Size-offset)]
		if _, err := io.ReadFull(content, data); err != nil {
			return manifest.CID{}, fmt.Errorf("read file %d at offset %d: %w", file.ID, offset, err)
		}
		link := manifest.Link{CID: manifest.CID{Key: chunk.Sum(data)}, Size: len(data)}
		if err := cmp.Or(handleChunk(data), builder.AddChunk(link)); err != nil {
			return manifest.CID{}, err
		}
	}
	root, err := builder.Finish()
	return root.Link.CID, err
}
