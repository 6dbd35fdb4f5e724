package ingest

import (
	"bytes"
	"context"
	"io"
	"maps"
	"sync"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// raisingSaver counts the saved chunks by the replica count to which they are raised.
type raisingSaver struct {
	mutex       sync.Mutex
	isSaved     map[chunk.Key]bool
	chunkCounts map[int]int
}

func (s *raisingSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	key := chunk.Sum(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSaved[key] = true
	return upload.Result{Key: key, Size: len(data)}, nil
}

func (s *raisingSaver) RaiseReplicaCount(_ context.Context, key chunk.Key, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSaved[key] {
		s.chunkCounts[count]++
	}
}

func TestLargeChunksWithLittleParityAreRaisedOnceSaved(t *testing.T) {
	data := filestest.MakeData(9*chunk.MaxSize, 1)
	for size, expected := range map[int]map[int]int{
		1000:                   {},
		chunk.MaxSize:          {7: 1},
		2*chunk.MaxSize + 1000: {7: 2},
		5 * chunk.MaxSize:      {6: 5},
		9 * chunk.MaxSize:      {},
	} {
		for name, reader := range map[string]io.Reader{"file": bytes.NewReader(data[:size]), "pipe": io.MultiReader(bytes.NewReader(data[:size]))} {
			saver := &raisingSaver{isSaved: make(map[chunk.Key]bool), chunkCounts: make(map[int]int)}
			must(PutReader(t.Context(), saver, reader, PutOptions{}))
			if !maps.Equal(saver.chunkCounts, expected) {
				t.Errorf("%s of %d bytes: chunks by replica count are %v, expected %v", name, size, saver.chunkCounts, expected)
			}
		}
	}
}
