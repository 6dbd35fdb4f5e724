package ingest

import (
	"bytes"
	"os"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestSpoolReturnsEveryChunkAndLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	var spool paritySpool
	var added, drained []byte
	for index, size := range []int{chunk.MaxSize, 100, 1, 5000} {
		data := filestest.MakeData(size, byte(index))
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

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
