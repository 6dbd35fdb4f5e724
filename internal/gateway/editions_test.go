package gateway

import (
	"context"
	"iter"
	"net/http"
	"path"
	"strconv"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

// editionCatalog has one name, whose latest edition is the last of roots.
type editionCatalog struct {
	Catalog
	roots   []manifest.CID
	listErr error
}

func (c *editionCatalog) publishTree(t *testing.T, store *filestest.Store, contents map[string]string) {
	root, err := manifest.ParseCID(path.Base(putTree(t, store, contents)))
	if err != nil {
		t.Fatal(err)
	}
	c.roots = append(c.roots, root)
}

func (c *editionCatalog) Resolve(context.Context, string, string) (catalog.Entry, error) {
	return catalog.Entry{CID: c.roots[len(c.roots)-1]}, nil
}

func (c *editionCatalog) List(context.Context, wire.CatalogFilter) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		for _, root := range c.roots {
			if !yield(catalog.Entry{CID: root}, c.listErr) {
				return
			}
		}
	}
}

func TestEveryClientGetsRangesOfANameOnlyForAnUnchangedFile(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	unchanged := string(generateData(2 << 20))
	names.publishTree(t, store, map[string]string{"changed": "aaaa", "unchanged": unchanged})
	names.publishTree(t, store, map[string]string{"changed": "bbbb", "unchanged": unchanged, "added": "cccc"})
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names})
	etag := sendRequest(handler, http.MethodHead, "/list/test/site/changed").Header().Get("Etag")
	for _, test := range []struct {
		file, byteRange, ifRange string
		expected                 int
	}{
		{"changed", "2-", "", 428}, {"changed", "4-", "", 428}, {"changed", "0-1", "", 428}, {"changed", "2-3", "", 428}, {"changed", "-1", "", 428},
		{"unchanged", "2-", "", 206}, {"added", "2-", "", 206}, {"unchanged", "2-3", "", 206}, {"unchanged", "0-", "", 206},
		{"changed", "2-", etag, 206}, {"changed", "0-", "", 307}, {"changed", "0-3", "", 206}, {"changed", "0-99", "", 206},
	} {
		for _, userAgent := range []string{"curl/8", "Wget", "wget2/1.99.1", rcloneAgent, "Python/3.13 aiohttp/3.12", "Mozilla/5.0", ""} {
			response := sendRequest(handler, http.MethodGet, "/list/test/site/"+test.file,
				"User-Agent", userAgent, "Range", "bytes="+test.byteRange, "If-Range", test.ifRange)
			if response.Code != test.expected {
				t.Errorf("%+v from %q: status %d", test, userAgent, response.Code)
			}
		}
	}
	names.listErr = catalog.ErrIncomplete
	if response := sendRequest(handler, http.MethodGet, "/list/test/site/unchanged", "User-Agent", "curl/8", "Range", "bytes=2-"); response.Code != 428 {
		t.Errorf("status %d with an incomplete list of editions, expected 428", response.Code)
	}
}

func TestPlayerSeeksWithinOneEdition(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	names.publishTree(t, store, map[string]string{"film": "aaaa"})
	names.publishTree(t, store, map[string]string{"film": "bbbb"})
	handler, target := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names}), "/lumen/test/site/film"
	target += sendRequest(handler, http.MethodGet, target, "Range", "bytes=0-").Header().Get("Location")
	if response := sendRequest(handler, http.MethodGet, target, "Range", "bytes=2-"); response.Body.String() != "bb" {
		t.Errorf("a seek in %s gives status %d and %q, expected bb", target, response.Code, response.Body)
	}
	names.publishTree(t, store, map[string]string{"film": "cccc"})
	if response := sendRequest(handler, http.MethodGet, target, "Range", "bytes=2-"); response.Code != http.StatusPreconditionFailed {
		t.Errorf("a seek after another edition gives status %d, expected 412", response.Code)
	}
}

// fsspec reads a file in this way.
func TestOrdinaryRangesOfANameAreOfOneEdition(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names})
	names.publishTree(t, store, map[string]string{"a": "aaaa"})
	first := sendRequest(handler, http.MethodGet, "/list/test/site/a", "Range", "bytes=0-1")
	names.publishTree(t, store, map[string]string{"a": "bbbb"})
	second := sendRequest(handler, http.MethodGet, "/list/test/site/a", "Range", "bytes=2-3")
	if first.Body.String() != "aa" || second.Code != http.StatusPreconditionRequired {
		t.Errorf("the ranges are %q and %q, expected aa and status 428", first.Body, second.Body)
	}
}

func TestWgetCannotResumeAnArchive(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	names.publishTree(t, store, map[string]string{"file": "1"})
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names})
	for _, root := range []string{"test/site", names.roots[0].String()} {
		response := sendRequest(handler, http.MethodGet, "/lumen/"+root+"/?download", "User-Agent", "Wget/1.21", "Range", "bytes=2-")
		if response.Code != http.StatusPreconditionRequired {
			t.Errorf("%s: status %d, expected 428", root, response.Code)
		}
	}
}

func TestWgetCannotResumeAListingOfAChangedName(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	for index, expected := range []int{http.StatusOK, http.StatusPreconditionRequired} {
		names.publishTree(t, store, map[string]string{"file": strconv.Itoa(index)})
		handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names})
		for _, query := range []string{"?list", "?format=json"} {
			response := sendRequest(handler, http.MethodGet, "/lumen/test/site/"+query, "User-Agent", "Wget/1.21", "Range", "bytes=2-")
			if response.Code != expected {
				t.Errorf("%s with %d editions: status %d, expected %d", query, index+1, response.Code, expected)
			}
		}
	}
}

func TestIndexPageCannotResumeTheListingOfAnotherEdition(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	names.publishTree(t, store, map[string]string{"file": "1"})
	names.publishTree(t, store, map[string]string{"index.html": "<p>page"})
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names})
	response := sendRequest(handler, http.MethodGet, "/lumen/test/site/", "User-Agent", "curl/8", "Range", "bytes=2-")
	if response.Code != http.StatusPreconditionRequired {
		t.Errorf("status %d, expected 428", response.Code)
	}
}
