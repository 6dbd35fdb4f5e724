package worker

import (
	"context"
	"maps"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/upload"
)

type discardingSaver struct{}

func (discardingSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	return upload.Result{Key: chunk.Sum(data), Size: len(data)}, nil
}

func TestComputeCIDMatchesAnUpload(t *testing.T) {
	for _, size := range []trace.Bytes{0, 1, chunk.MaxSize, chunk.MaxSize + 1, 2 * chunk.MaxSize} {
		file := trace.File{Size: size}
		content, err := trace.OpenContent(1, file)
		if err != nil {
			t.Fatal(err)
		}
		expected, putErr := ingest.PutReader(t.Context(), discardingSaver{}, content, ingest.PutOptions{})
		if cid, err := ComputeCID(t.Context(), 1, file); err != nil || putErr != nil || cid != expected.CID {
			t.Errorf("%d bytes have the CID %v (%v), expected %v (%v)", size, cid, err, expected.CID, putErr)
		}
	}
}

func TestPartsHaveEachChunkOnce(t *testing.T) {
	countChunks := func(partCount int) map[chunk.Key]int {
		counts := map[chunk.Key]int{}
		for part := range partCount {
			_, err := splitFile(1, FilePart{File: trace.File{Size: 3*chunk.MaxSize + 1}, Part: part, PartCount: partCount}, func(data []byte) error {
				counts[chunk.Sum(data)]++
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		return counts
	}
	if whole, parts := countChunks(1), countChunks(3); len(whole) != 5 || !maps.Equal(whole, parts) {
		t.Errorf("3 parts have the chunks %v, expected the 4 chunks and the manifest %v", parts, whole)
	}
}
