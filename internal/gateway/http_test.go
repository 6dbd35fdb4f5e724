package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestRequestsFollowRFC9110(t *testing.T) {
	store := new(filestest.Store)
	file, handler := putTree(t, store, map[string]string{"a": "0123456789"})+"/a", New(Config{Resolver: files.NewResolver(store, 0)})
	for _, test := range []struct {
		method, suffix, byteRange string
		status                    int
	}{
		{"GET", "", "items=1-2", 200}, {"GET", "", "Bytes=1-2", 206}, {"HEAD", "", "bytes=1-2", 200}, {"GET", "", "bytes=-0", 416},
		{"GET", "/", "", 404}, {"GET", "?download=false", "", 200}, {"GET", "?download=0", "", 200},
	} {
		response := sendRequest(handler, test.method, file+test.suffix, "Range", test.byteRange)
		if response.Code != test.status || response.Header().Get("Content-Disposition") != "" {
			t.Errorf("%+v: status %d, header %v", test, response.Code, response.Header())
		}
	}
}

func TestCharsetNeverOverridesTheFile(t *testing.T) {
	store := new(filestest.Store)
	handler, padding := New(Config{Resolver: files.NewResolver(store, 0)}), strings.Repeat(" ", headSize)
	for _, test := range []struct{ name, text, expected string }{
		{"a.html", "<meta charset=latin1>Ã©", "text/html"},
		{"a.html", padding + "\xe9", "text/html"},
		{"a.html", "é", "text/html; charset=utf-8"},
		{"a", "<html>\xe9", "text/html"},
		{"a.css", "a {}", "text/css"},
		{"a.xml", "<?xml version='1.0' encoding='latin1'?>é", "text/xml"},
		{"a.txt", "\xe9", "text/plain"},
		{"a.txt", padding[1:] + "é", "text/plain; charset=utf-8"},
		{"a.txt", padding + "caf\xe9", "text/plain"},
		{"a.txt", padding[1:] + "\xe9t\xe9", "text/plain"},
		{"a.txt", padding[1:] + "\xe9", "text/plain"},
		{"a.txt", "é" + padding, "text/plain; charset=utf-8"},
		{"a.txt", "a", "text/plain; charset=utf-8"},
	} {
		target := putTree(t, store, map[string]string{test.name: test.text}) + "/" + test.name
		whole := sendRequest(handler, http.MethodGet, target)
		for _, response := range []*httptest.ResponseRecorder{
			whole, sendRequest(handler, http.MethodHead, target), sendRequest(handler, http.MethodGet, target, "Range", "bytes=-1"),
		} {
			if actual := response.Header().Get("Content-Type"); actual != test.expected || whole.Body.String() != test.text {
				t.Errorf("%s with %.30q: Content-Type %q, expected %q; body of %d bytes", test.name, test.text, actual, test.expected, whole.Body.Len())
			}
		}
	}
}

func TestBareCIDIsSavedWithAnExtension(t *testing.T) {
	store := new(filestest.Store)
	target := putFile(t, store, []byte("%PDF-1.4"))
	if actual := sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, target).Header().Get("Content-Disposition"); actual != "inline; filename="+path.Base(target)+".pdf" {
		t.Errorf("Content-Disposition %q", actual)
	}
}

func TestEveryHTTP10ResponseStatesItsLength(t *testing.T) {
	store := new(filestest.Store)
	root := putTree(t, store, map[string]string{"a/" + strings.Repeat("ü", 100): "1", "b": string(generateData(1024)), "c": ""})
	for _, target := range []string{"/", "/absent", root + "/", root + "/?format=json", root + "?download"} {
		request, response := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
		request.ProtoMinor = 0
		New(Config{Resolver: files.NewResolver(store, 0)}).ServeHTTP(response, request)
		if length := response.Header().Get("Content-Length"); length != strconv.Itoa(response.Body.Len()) {
			t.Errorf("%s: Content-Length %q for %d bytes", target, length, response.Body.Len())
		}
	}
}

func TestArchiveForWgetStatesItsLength(t *testing.T) {
	store := new(filestest.Store)
	root := putTree(t, store, map[string]string{"a": "1"})
	response := sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, root+"?download", "User-Agent", "Wget/1.21.3")
	if length := response.Header().Get("Content-Length"); length != strconv.Itoa(response.Body.Len()) {
		t.Errorf("Content-Length %q for %d bytes", length, response.Body.Len())
	}
}

func TestJSONListing(t *testing.T) {
	store := new(filestest.Store)
	root := putTree(t, store, map[string]string{"d/a": "", "index.html": "123"})
	var listing struct{ Entries []jsonEntry }
	err := json.NewDecoder(sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, root+"/?format=json").Body).Decode(&listing)
	if expected := []jsonEntry{{Name: "d", Type: "directory"}, {Name: "index.html", Type: "file", Size: 3}}; err != nil || !slices.Equal(listing.Entries, expected) {
		t.Errorf("listed %+v, %v", listing, err)
	}
}

func TestSiteServesOnlyItsOwnTree(t *testing.T) {
	store := new(filestest.Store)
	root, other := putTree(t, store, map[string]string{"index.html": "own"}), putFile(t, store, []byte("other"))
	handler := New(Config{Resolver: files.NewResolver(store, 0), Domain: "Example.org"})
	for _, domain := range []string{"localhost:8080", "example.ORG"} {
		site := "http://" + path.Base(root) + ".lumen." + domain
		if body, status := sendRequest(handler, http.MethodGet, site+"/").Body.String(), sendRequest(handler, http.MethodGet, site+other).Code; body != "own" || status != 404 {
			t.Errorf("%s: index %q, and status %d for other content", domain, body, status)
		}
	}
}

func TestErrorsRevealNothingOfTheServer(t *testing.T) {
	store := new(filestest.Store)
	store.BeforeFetch.Set(func(context.Context, download.Request) error { return errors.New("dial /private/socket") })
	for _, accept := range []string{"*/*", "text/html"} {
		response := sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, "/lumen/"+manifest.CID{}.String()+"/%3Cscript%3E", "Accept", accept)
		if body := response.Body.String(); response.Code != 502 || strings.Contains(body, "/private") || strings.Contains(body, "<script>") {
			t.Errorf("status %d: %s", response.Code, body)
		}
	}
}

func TestFirstCharacterOutsideASCIIDecidesTheCharset(t *testing.T) {
	store := new(filestest.Store)
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	for _, paddingSize := range []int{headSize, 3*headSize - 1, maxCharsetScanSize - 2, maxCharsetScanSize} {
		for ending, isUTF8 := range map[string]bool{"é": paddingSize < maxCharsetScanSize, "\xe9t\xe9": false, "\xe9": false} {
			text := strings.Repeat("a", paddingSize) + ending
			response := sendRequest(handler, http.MethodGet, putFile(t, store, []byte(text)))
			if actual := response.Header().Get("Content-Type"); strings.Contains(actual, "utf-8") != isUTF8 || response.Body.String() != text {
				t.Errorf("%q after %d bytes: Content-Type %q, body of %d bytes", ending, paddingSize, actual, response.Body.Len())
			}
		}
	}
}
