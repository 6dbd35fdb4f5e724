package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestLatin1AfterASCIIHeadIsNotLabeledUTF8(t *testing.T) {
	store := new(filestest.Store)
	target := putFile(t, store, []byte(strings.Repeat("a", headSize)+"caf\xe9"))
	var violation error
	if actual := sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, target).Header().Get("Content-Type"); strings.Contains(actual, "utf-8") {
		violation = fmt.Errorf("got Content-Type %q for Latin-1 text", actual)
	}
	knownbug.ExpectFailure(t, "K17", violation)
}

func TestPublisherWithADotHasASiteHost(t *testing.T) {
	reference, violation := new(gateway).parseReference(httptest.NewRequest(http.MethodGet, "http://site.archive.org.lumen.localhost/", nil))
	if violation == nil && reference.Publisher != "archive.org" {
		violation = fmt.Errorf("publisher is %q, expected archive.org", reference.Publisher)
	}
	knownbug.ExpectFailure(t, "F30", violation)
}
