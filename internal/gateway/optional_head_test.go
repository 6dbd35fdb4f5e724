package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestRangeDoesNotNeedTheFirstChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := new(filestest.Store), generateData(2*chunk.MaxSize)
		target, lostKey := putFile(t, store, data), chunk.Sum(data[:chunk.MaxSize])
		store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
			if request.Key == lostKey {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		handler := New(Config{Resolver: files.NewResolver(store, 0)})
		for query, expectedType := range map[string]string{"": "application/octet-stream", "?filename=a.txt": "text/plain"} {
			response := sendRequest(handler, http.MethodGet, target+query, "Range", fmt.Sprintf("bytes=%d-", len(data)-10))
			header := response.Header()
			if response.Code != http.StatusPartialContent || !bytes.Equal(response.Body.Bytes(), data[len(data)-10:]) ||
				header.Get("Content-Type") != expectedType || header.Get("Cache-Control") != "no-store" {
				t.Errorf("%q: status %d with %v", query, response.Code, header)
			}
		}
	})
}
