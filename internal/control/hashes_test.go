package control

import (
	"bytes"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestHashesCrossTheSocketOnlyOnRequest(t *testing.T) {
	store, data := new(filestest.Store), filestest.MakeData(3*chunk.BlockSize, 1)
	client, _ := startServer(t, store, map[string]Handler{})
	_, hashes := chunk.HashBlocks(data)
	for needsHashes, expected := range map[bool][]byte{true: hashes, false: nil} {
		request := download.Request{Key: store.Add(data), Size: len(data), Length: chunk.BlockSize, NeedsHashes: needsHashes}
		if result := <-client.StartFetch(t.Context(), request); result.Err != nil || !bytes.Equal(result.Trace.Hashes, expected) {
			t.Errorf("NeedsHashes %t: got %d bytes of hashes and error %v, expected %d", needsHashes, len(result.Trace.Hashes), result.Err, len(expected))
		}
	}
}
