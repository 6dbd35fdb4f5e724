package files

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// limitedSaver refuses the chunks that exceed its free bytes, and stores nothing.
type limitedSaver struct{ freeBytes atomic.Int64 }

func (s *limitedSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	if s.freeBytes.Add(-int64(len(data))) < 0 {
		s.freeBytes.Add(int64(len(data)))
		return upload.Result{}, upload.ErrRefused
	}
	return upload.Result{Size: len(data)}, nil
}

func TestParityOfAPipeLeavesTheSpaceOfItsContent(t *testing.T) {
	const size = (parity.MaxMemberCount + 2) * chunk.MaxSize
	saver := new(limitedSaver)
	saver.freeBytes.Store(size + chunk.MaxSize + chunk.MaxSize/2)
	result, err := PutReader(t.Context(), saver, io.LimitReader(rand.NewChaCha8([32]byte{}), size), PutOptions{})
	if err != nil || result.ParityErr == nil || result.ParitySize < chunk.MaxSize {
		t.Fatalf("got %+v, %v, expected saved content and some of its parity", result, err)
	}
}

func TestSpoolReturnsEveryChunkAndLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	var spool paritySpool
	var added, drained []byte
	for index, size := range []int{chunk.MaxSize, 100, 1, 5000} {
		data := makeData(size, byte(index))
		must(0, spool.add(data))
		added = append(added, data...)
	}
	must(0, spool.drain(func(data []byte) error {
		drained = append(drained, data...)
		return nil
	}))
	spool.close()
	if entries := must(os.ReadDir(directory)); !bytes.Equal(added, drained) || len(entries) > 0 {
		t.Fatalf("drained %d of %d bytes, and left %v", len(drained), len(added), entries)
	}
}
