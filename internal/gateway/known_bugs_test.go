package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

func TestRangeOfRawCIDFetchesFewBlocks(t *testing.T) {
	store := new(filestest.Store)
	sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, putFile(t, store, generateData(chunk.MaxSize-1)), "Range", "bytes=0-99")
	var violation error
	if count := store.BlockCount.Load(); count > 2 {
		violation = fmt.Errorf("fetched %d blocks, expected the first and the last", count)
	}
	knownbug.ExpectFailure(t, "F93", violation)
}
