package gateway

import (
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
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
