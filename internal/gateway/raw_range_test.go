package gateway

import (
	"net/http"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestRangeOfRawCIDFetchesFewBlocks(t *testing.T) {
	store := new(filestest.Store)
	sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, putFile(t, store, generateData(chunk.MaxSize-1)), "Range", "bytes=0-99")
	if count := store.BlockCount.Load(); count > 2 {
		t.Errorf("fetched %d blocks, expected the first and the last", count)
	}
}
