package gateway

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestFormOpensTheFileThatItsTextNames(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	names.publishTree(t, store, map[string]string{"a b": "space", "a%20b": "percent", "c d": "only"})
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names})
	for text, expected := range map[string]string{
		" CID/a b ": "space", "CID/a%20b": "percent", "CID/c%20d": "only", "/lumen/CID/a%20b": "space",
		"https://example.org/prefix/lumen/CID/a%20b?list#top": "space", "http://CID.lumen.localhost:8080/a%20b": "space",
		"example.org/lumen/CID/a%2520b": "percent", "test/site/a%20b": "percent",
		"example.org/lumen/test/site/a%20b": "space", "http://localhost:8080/lumen/test/site/c%20d": "only",
	} {
		response := sendRequest(handler, http.MethodGet, "/?cid="+url.QueryEscape(strings.Replace(text, "CID", names.roots[0].String(), 1)))
		location := response.Header().Get("Location")
		if body := sendRequest(handler, http.MethodGet, "/"+location).Body.String(); body != expected {
			t.Errorf("%q leads to %q, which has %.40q, expected %q", text, location, body, expected)
		}
	}
}
