package worker

import (
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ComputeCID returns the CID that an upload of file gives.
func ComputeCID(ctx context.Context, seed uint64, file trace.File) (manifest.CID, error) {
	return splitFile(seed, FilePart{File: file}, func([]byte) error { return context.Cause(ctx) })
}

// splitFile calls handleChunk with each chunk of part, and reuses data afterwards. Only part 0 has
// the manifests, and a CID.
func splitFile(seed uint64, part FilePart, handleChunk func(data []byte) error) (manifest.CID, error) {
	content, err := trace.OpenContent(seed, part.File)
	if err != nil {
		return manifest.CID{}, err
	}
	defer content.Close()
	builder := manifest.NewFileBuilder(func(_ manifest.CID, data []byte, _ []manifest.Link) error { return handleChunk(data) })
	buffer := make([]byte, min(chunk.MaxSize, part.Size))
	// An empty file has one empty chunk.
	for offset := int64(0); offset < max(content.Size(), 1); offset += chunk.MaxSize {
		isInPart := int(offset/chunk.MaxSize)%max(part.PartCount, 1) == part.Part
		if !isInPart && part.Part > 0 {
			continue
		}
		data := buffer[:min(chunk.MaxSize, content.Size()-offset)]
		if count, err := content.ReadAt(data, offset); count < len(data) {
			return manifest.CID{}, fmt.Errorf("read file %d at offset %d: %w", part.ID, offset, err)
		}
		if isInPart {
			err = handleChunk(data)
		}
		if err == nil && part.Part == 0 {
			err = builder.AddChunk(manifest.Link{CID: manifest.CID{Key: chunk.Sum(data)}, Size: len(data)})
		}
		if err != nil {
			return manifest.CID{}, err
		}
	}
	root, err := builder.Finish()
	return root.Link.CID, err
}
