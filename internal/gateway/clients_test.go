package gateway

import (
	"context"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const rcloneAgent = "rclone/v1.60.1"

func TestRcloneGetsAnErrorStatusForAFailureInTheFirst100KiB(t *testing.T) {
	store, data := new(filestest.Store), generateData(600_000)
	target := strings.Replace(putTree(t, store, map[string]string{"a.txt": string(data)}), "/lumen/", "/list/", 1) + "/a.txt"
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	sendRequest(handler, http.MethodHead, target) // Caches the first block.
	store.BeforeFetch.Set(func(context.Context, download.Request) error { return download.ErrTimeout })
	if response := sendRequest(handler, http.MethodGet, target, "User-Agent", rcloneAgent); response.Code != http.StatusGatewayTimeout {
		t.Errorf("status %d with %d bytes, expected 504", response.Code, response.Body.Len())
	}
	store.BeforeFetch.Set(nil)
	if response := sendRequest(handler, http.MethodGet, target, "User-Agent", rcloneAgent); response.Body.String() != string(data) {
		t.Errorf("status %d with %d wrong bytes", response.Code, response.Body.Len())
	}
}

func TestCurlGetsNoBodyForAFailedConditionOrRange(t *testing.T) {
	store := new(filestest.Store)
	target, handler := putTree(t, store, map[string]string{"a": "complete"})+"/a", New(Config{Resolver: files.NewResolver(store, 0)})
	for _, test := range []struct {
		header, value  string
		expectedStatus int
		expectedLength string
	}{{"Range", "bytes=8-", 416, "0"}, {"If-Match", `"other"`, 412, "1"}} {
		response := sendRequest(handler, http.MethodGet, target, "User-Agent", "curl/8.0", test.header, test.value)
		header := response.Header()
		if response.Code != test.expectedStatus || response.Body.Len() > 0 || header.Get("Content-Length") != test.expectedLength || header.Get("Lumen-Error") == "" {
			t.Errorf("%+v: status %d, body %q, header %v", test, response.Code, response.Body, header)
		}
	}
}

func TestRangeOfANameWithAPlaceholderTypeIsNotCached(t *testing.T) {
	store, data := new(filestest.Store), generateData(2*chunk.MaxSize)
	root, _ := manifest.ParseCID(path.Base(putFile(t, store, data)))
	store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
		if request.Key == chunk.Sum(data[:chunk.MaxSize]) {
			return download.ErrTimeout
		}
		return nil
	})
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: &editionCatalog{roots: []manifest.CID{root}}})
	response := sendRequest(handler, http.MethodGet, "/lumen/test/site", "Range", "bytes=-10")
	if response.Code != http.StatusPartialContent || response.Header().Get("Cache-Control") != "no-store" {
		t.Errorf("status %d with %v, expected 206 and no-store", response.Code, response.Header())
	}
}
