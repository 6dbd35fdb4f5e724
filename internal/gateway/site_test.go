package gateway

import (
	"context"
	"net/http"
	"path"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestSiteHostEndsAtTheLastInfixOfAGatewayDomain(t *testing.T) {
	g := &gateway{domain: "www.lumen.example"}
	for host, expected := range map[string]string{
		"site.Lumen.lumen.localhost:8080": "site.lumen", "a.lumen.b.lumen.localhost": "a.lumen.b", "a.b.lumen.www.lumen.example": "a.b",
	} {
		if label, _, isSite := g.splitSiteHost(host); !isSite || label != expected {
			t.Errorf("%s: label %q, isSite %t, expected %q", host, label, isSite, expected)
		}
	}
}

func TestEveryResponseOfASiteIsConfined(t *testing.T) {
	store := new(filestest.Store)
	site := "http://" + path.Base(putTree(t, store, map[string]string{"a.mp3": "a", "a.pdf": "a", "d/worker.js": "a"})) + ".lumen.localhost"
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	for _, target := range []string{"/a.mp3", "/a.pdf", "/", "/?format=json", "/absent", "/d"} {
		if policy := sendRequest(handler, http.MethodGet, site+target).Header().Get("Content-Security-Policy"); !strings.Contains(policy, "form-action 'self'") {
			t.Errorf("%s: policy %q, expected form-action", target, policy)
		}
	}
	if status := sendRequest(handler, http.MethodGet, site+"/d/worker.js", "Service-Worker", "script").Code; status != http.StatusBadRequest {
		t.Errorf("service worker: status %d, expected 400", status)
	}
}

// fakeCatalog maps PUBLISHER/NAME to a CID. The zero CID makes the resolution time out.
type fakeCatalog struct {
	Catalog
	roots map[string]manifest.CID
}

func (c fakeCatalog) Resolve(_ context.Context, publisher, name string) (catalog.Entry, error) {
	switch root, isFound := c.roots[publisher+"/"+name]; {
	case !isFound:
		return catalog.Entry{}, download.ErrNotFound
	case root == manifest.CID{}:
		return catalog.Entry{}, download.ErrTimeout
	default:
		return catalog.Entry{CID: root}, nil
	}
}

func TestSiteHostServesTheOnlyNameThatItCanMean(t *testing.T) {
	store, roots := new(filestest.Store), map[string]manifest.CID{"org/doubt.archive": {}}
	for _, name := range []string{"archive.org/site", "test/v1.2", "a.b.c/d.e", "archive.org/both", "org/both.archive", "archive.org/doubt"} {
		roots[name], _ = manifest.ParseCID(path.Base(putTree(t, store, map[string]string{"index.html": name})))
	}
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: fakeCatalog{roots: roots}})
	for label, expected := range map[string]string{
		"site.archive.org": "archive.org/site", "v1.2.test": "test/v1.2", "d.e.a.b.c": "a.b.c/d.e",
		"both.archive.org": "400", "absent.archive.org": "404", "doubt.archive.org": "504",
	} {
		if body := sendRequest(handler, http.MethodGet, "http://"+label+".lumen.localhost/").Body.String(); !strings.HasPrefix(body, expected) {
			t.Errorf("%s: body %q, expected %q", label, body, expected)
		}
	}
}

func TestWebClientIsNotOnTheOriginOfASite(t *testing.T) {
	store := new(filestest.Store)
	site := "http://" + path.Base(putTree(t, store, map[string]string{"web/main.js": "archived"})) + ".lumen.localhost"
	client := http.FileServerFS(fstest.MapFS{"main.js": {Data: []byte("client")}})
	handler := New(Config{Resolver: files.NewResolver(store, 0), WebClient: client})
	for origin, expected := range map[string]string{"http://localhost": "client", site: "archived"} {
		if body := sendRequest(handler, http.MethodGet, origin+"/web/main.js").Body.String(); body != expected {
			t.Errorf("%s serves %q, expected %q", origin, body, expected)
		}
	}
}
