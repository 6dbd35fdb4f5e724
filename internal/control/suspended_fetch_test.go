package control

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestMissingChunksDoNotBlockTheirStream(t *testing.T) {
	store, holderReturned := new(filestest.Store), make(chan struct{})
	missingData := bytes.Repeat([]byte{1}, chunk.MaxSize)
	missingKey, healthyKey := store.Add(missingData), store.Add(make([]byte, chunk.MaxSize))
	store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
		if request.Key != missingKey {
			return nil
		}
		if request.OnMissing != nil {
			request.OnMissing()
		}
		select {
		case <-holderReturned:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	client, _ := startServer(t, store, map[string]Handler{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	startFetch := func(key chunk.Key) <-chan download.Result {
		return client.StartFetch(ctx, download.Request{
			Key: key, Size: chunk.MaxSize, Stream: 1, Buffer: make([]byte, chunk.MaxSize), OnMissing: func() {}, OnBlock: func(download.Block) {},
		})
	}
	var missing []<-chan download.Result
	for range sharedMemory / chunk.MaxSize {
		missing = append(missing, startFetch(missingKey))
	}
	if result := <-startFetch(healthyKey); result.Err != nil {
		t.Fatalf("the fetch after the missing chunks: %v", result.Err)
	}
	close(holderReturned)
	for _, results := range missing {
		if result := <-results; !bytes.Equal(result.Data, missingData) {
			t.Fatalf("a fetch whose holder has returned: %v", result.Err)
		}
	}
}
