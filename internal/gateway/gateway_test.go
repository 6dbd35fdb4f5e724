package gateway

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// putFile returns the URL path of a new file.
func putFile(t testing.TB, store *filestest.Store, data []byte) string {
	result, err := ingest.PutReader(t.Context(), store, bytes.NewReader(data), ingest.PutOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return "/lumen/" + result.CID.String()
}

// putTree returns the URL path of a new directory tree, without a trailing slash.
func putTree(t testing.TB, store *filestest.Store, contents map[string]string) string {
	root := t.TempDir()
	for name, text := range contents {
		path := filepath.Join(root, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	result, err := ingest.PutPath(t.Context(), store, root, ingest.PutOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return "/lumen/" + result.CID.String()
}

// sendRequest takes header names and values in turn.
func sendRequest(handler http.Handler, method, target string, header ...string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	handler.ServeHTTP(recorder, request)
	return recorder
}

// takeFetchedBytes leaves out root manifests, whose size no request states.
func takeFetchedBytes(store *filestest.Store) (total int) {
	for _, request := range store.TakeRequests() {
		total += cmp.Or(request.Length, max(request.Size-request.Offset, 0))
	}
	return total
}

func TestRangesReturnAndFetchOnlyTheirBlocks(t *testing.T) {
	const size = 2*chunk.MaxSize + 1000
	store, data := new(filestest.Store), generateData(size)
	target, handler := putFile(t, store, data)+"?filename=a.pdf", New(Config{Resolver: files.NewResolver(store, 0)})
	etag := sendRequest(handler, http.MethodHead, target).Header().Get("Etag")
	for _, test := range []struct {
		header             []string
		status, start, end int
	}{
		{nil, 200, 0, size},
		{[]string{"Range", "bytes=0-0"}, 206, 0, 1},
		{[]string{"Range", "bytes=4194300-4194309"}, 206, 4194300, 4194310},
		{[]string{"Range", "bytes=5000000-", "If-Range", etag}, 206, 5000000, size},
		{[]string{"Range", "bytes=-10"}, 206, size - 10, size},
		{[]string{"Range", "bytes=1-2", "If-Range", `"other"`}, 200, 0, size},
		{[]string{"If-None-Match", etag}, 304, 0, 0},
	} {
		store.TakeRequests()
		response := sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, target, test.header...)
		fetchedBytes := takeFetchedBytes(store)
		blockBytes := min((test.end+chunk.BlockSize-1)/chunk.BlockSize*chunk.BlockSize, size) - test.start/chunk.BlockSize*chunk.BlockSize
		if response.Code != test.status || !bytes.Equal(response.Body.Bytes(), data[test.start:test.end]) || fetchedBytes != blockBytes {
			t.Errorf("%v: status %d with %d bytes, %d fetched", test.header, response.Code, response.Body.Len(), fetchedBytes)
		}
		if !strings.Contains(response.Header().Get("Cache-Control"), "immutable") {
			t.Errorf("%v: header %v", test.header, response.Header())
		}
	}
	response := sendRequest(handler, http.MethodGet, target, "Range", fmt.Sprintf("bytes=%d-", size))
	if response.Code != 416 || response.Header().Get("Cache-Control") != "no-store" {
		t.Errorf("range past the end: status %d, header %v", response.Code, response.Header())
	}
}

func TestContentTypesAgreeAndActiveContentIsSandboxed(t *testing.T) {
	store := new(filestest.Store)
	page := "<!doctype html><script>alert(1)</script>"
	root := putTree(t, store, map[string]string{
		"a.html": page, "a.svg": "<svg/>", "a.MP4": page, "a.pdf": page, "page": page, "empty": "", "site/index.html": page,
	})
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	etags := map[string]bool{}
	for _, test := range []struct {
		path, contentType string
		isSandboxed       bool
	}{
		{"a.html", "text/html", true},
		{"a.svg", "image/svg+xml", true},
		{"a.MP4", "video/mp4", false},
		{"a.pdf", "application/pdf", false},
		{"a.pdf?filename=b.html", "text/html", true},
		{"page", "text/html", true},
		{"empty", "text/plain", true},
		{"site/", "text/html", true},
	} {
		target := root + "/" + test.path
		for _, response := range []*httptest.ResponseRecorder{
			sendRequest(handler, http.MethodGet, target),
			sendRequest(handler, http.MethodHead, target),
			sendRequest(handler, http.MethodGet, target, "Range", "bytes=2-3"),
		} {
			header := response.Header()
			if response.Code > 206 || !strings.HasPrefix(header.Get("Content-Type"), test.contentType) || header.Get("X-Content-Type-Options") != "nosniff" ||
				strings.HasPrefix(header.Get("Content-Security-Policy"), "sandbox") != test.isSandboxed {
				t.Errorf("%s: status %d, header %v", test.path, response.Code, header)
			}
			etags[header.Get("Etag")] = true
		}
	}
	if len(etags) < 3 {
		t.Errorf("ETags %v do not tell the three contents apart", etags)
	}
	disposition := sendRequest(handler, http.MethodGet, root+"/a.svg?download").Header().Get("Content-Disposition")
	if disposition != "attachment; filename=a.svg" {
		t.Errorf("Content-Disposition %q", disposition)
	}
}

func TestDirectoryRedirectRepeatsEscapedSegments(t *testing.T) {
	store := new(filestest.Store)
	root, handler := putTree(t, store, map[string]string{"a/b c/d/e%3A/f/file": "content"}), New(Config{Resolver: files.NewResolver(store, 0)})
	for directory, expected := range map[string]string{
		"/a":                  "./a/",
		"/a/b%20c":            "./b%20c/",
		"/a/b%20c/d":          "./../b%20c/d/",
		"/a/b%20c/d/e%253A/f": "./../../../b%20c/d/e%253A/f/",
	} {
		if location := sendRequest(handler, http.MethodGet, root+directory, "User-Agent", "Python/3.13 aiohttp/3.12").Header().Get("Location"); location != expected {
			t.Errorf("%s: redirect to %q, expected %q", directory, location, expected)
		}
	}
	if location := sendRequest(handler, http.MethodGet, root+"/a/b%20c/d").Header().Get("Location"); location != "./d/" {
		t.Errorf("another client is redirected to %q, which can leave the path of a proxy", location)
	}
}

func TestEveryLinkInAListingLeadsToItsFile(t *testing.T) {
	store, contents := new(filestest.Store), map[string]string{}
	for _, name := range []string{"<b>", "javascript:x", "a b?c#d%2F", `"&'`, "ü", `a\b`} {
		contents["sub dir/"+name] = name
	}
	root, handler := putTree(t, store, contents), New(Config{Resolver: files.NewResolver(store, 0)})
	if location := sendRequest(handler, http.MethodGet, root+"/sub%20dir?list").Header().Get("Location"); location != "./sub%20dir/?list" {
		t.Errorf("redirect to %q", location)
	}
	listing := sendRequest(handler, http.MethodGet, root+"/sub%20dir/").Body.String()
	links := regexp.MustCompile(`<a href="([^"]*)">([^<]*)</a>`).FindAllStringSubmatch(listing, -1)
	if len(links) != len(contents) {
		t.Fatalf("%d links, expected %d:\n%s", len(links), len(contents), listing)
	}
	for _, link := range links {
		if body := sendRequest(handler, http.MethodGet, root+"/sub%20dir/"+html.UnescapeString(link[1])).Body.String(); body != html.UnescapeString(link[2]) {
			t.Errorf("link %q leads to %q", link[1], body)
		}
	}
}

func TestArchiveHoldsExactlyTheSubtree(t *testing.T) {
	store, large := new(filestest.Store), string(generateData(chunk.MaxSize+1))
	root := putTree(t, store, map[string]string{"a/d/large": large, "a/d/e/ü": "small", "a/d/empty": "", "a/d2/other": "x"})
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	archive, actual := tar.NewReader(sendRequest(handler, http.MethodGet, root+"/a/d?download").Body), map[string]string{}
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		data, readErr := io.ReadAll(archive)
		if err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		actual[header.Name] = string(data)
	}
	if expected := map[string]string{"d/": "", "d/large": large, "d/e/": "", "d/e/ü": "small", "d/empty": ""}; !maps.Equal(actual, expected) {
		t.Errorf("entries %v, or their contents, are wrong", slices.Sorted(maps.Keys(actual)))
	}
}

func TestErrorsHaveTheirStatusAndAreNotCached(t *testing.T) {
	store, data := new(filestest.Store), generateData(chunk.MaxSize+1)
	root, file := putTree(t, store, map[string]string{"a": "a"}), putFile(t, store, data)
	store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
		if request.Key == chunk.Sum(data[:chunk.MaxSize]) {
			return download.ErrTimeout
		}
		return nil
	})
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	for target, expected := range map[string]int{
		"/lumen/nonsense":                     400,
		"/lumen/" + (manifest.CID{}).String(): 404,
		root + "/absent":                      404,
		root + "/a/b":                         404,
		root + "/%2e%2e/%2e%2e/a":             404,
		file:                                  504,
		"/lumen/" + (manifest.CID{Key: store.Add([]byte("x")), IsManifest: true}).String(): 502,
	} {
		response := sendRequest(handler, http.MethodGet, target)
		if header := response.Header(); response.Code != expected || header.Get("Cache-Control") != "no-store" || header.Get("Etag") != "" {
			t.Errorf("%s: status %d, expected %d; header %v", target, response.Code, expected, header)
		}
	}
	if status := sendRequest(handler, http.MethodPut, file).Code; status != http.StatusMethodNotAllowed {
		t.Errorf("PUT: status %d", status)
	}
	if status := sendRequest(handler, http.MethodGet, "/lumen/").Code; status != http.StatusNotFound {
		t.Errorf("GET without a CID: status %d", status)
	}
}

func TestFailureInsideTheBodyBreaksTheConnection(t *testing.T) {
	store, data := new(filestest.Store), generateData(chunk.MaxSize+1)
	target := putFile(t, store, data)
	store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
		if request.Size == 1 {
			return download.ErrNotFound
		}
		return nil
	})
	server := httptest.NewServer(New(Config{Resolver: files.NewResolver(store, 0)}))
	defer server.Close()
	response, err := server.Client().Get(server.URL + target)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.Equal(body, data[:chunk.MaxSize]) {
		t.Errorf("read %d bytes, %v; expected the first chunk and an error", len(body), err)
	}
}

func TestLimitsRejectAndCanceledRequestsFreeTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(filestest.Store)
		store.BeforeFetch.Set(func(ctx context.Context, _ download.Request) error {
			<-ctx.Done()
			return ctx.Err()
		})
		handler := New(Config{Resolver: files.NewResolver(store, 0), MaxRequests: 4, MaxClientRequests: 1})
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			for _, test := range []struct {
				client     string
				isRejected bool
			}{
				{"[2001:db8::1]:1", false}, {"[2001:db8::2]:1", true}, {"192.0.2.1:1", false}, {"[::ffff:192.0.2.1]:2", true},
				{"127.0.0.1:1", false}, {"127.0.0.1:2", false}, {"127.0.0.1:3", true},
			} {
				request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/lumen/"+(manifest.CID{}).String(), nil)
				request.RemoteAddr = test.client
				recorder := httptest.NewRecorder()
				go handler.ServeHTTP(recorder, request)
				synctest.Wait()
				if (recorder.Code == 429 && recorder.Header().Get("Retry-After") != "") != test.isRejected {
					t.Errorf("%s: status %d", test.client, recorder.Code)
				}
			}
			cancel()
			synctest.Wait()
		}
	})
}

func TestEachDistinctBlockIsFetchedAboutOnce(t *testing.T) {
	const smallSize, smallCount = 20_000, 1000
	store, data, contents := new(filestest.Store), generateData(smallSize*smallCount), map[string]string{}
	for index := range smallCount {
		contents[strconv.Itoa(index)] = string(data[index*smallSize:][:smallSize])
	}
	root := putTree(t, store, contents)
	var randomFiles []string
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(smallCount)[:50] {
		randomFiles = append(randomFiles, root+"/"+strconv.Itoa(index))
	}
	for name, test := range map[string]struct {
		targets       []string
		distinctBytes int
	}{
		"popular file":          {slices.Repeat([]string{putFile(t, store, data)}, 16), len(data)},
		"random files of packs": {randomFiles, len(randomFiles) * (smallSize + chunk.BlockSize)},
		"repeated chunk":        {[]string{putFile(t, store, make([]byte, 20*chunk.MaxSize))}, chunk.MaxSize},
	} {
		handler := New(Config{Resolver: files.NewResolver(store, 0), MaxClientRequests: len(test.targets)})
		var requests sync.WaitGroup
		for _, target := range test.targets {
			requests.Go(func() {
				if status := sendRequest(handler, http.MethodGet, target).Code; status != http.StatusOK {
					t.Errorf("%s: status %d", name, status)
				}
			})
		}
		requests.Wait()
		if fetchedBytes := takeFetchedBytes(store); fetchedBytes > test.distinctBytes*12/10 {
			t.Errorf("%s: fetched %d bytes for %d", name, fetchedBytes, test.distinctBytes)
		}
	}
}

func FuzzRequest(f *testing.F) {
	store := new(filestest.Store)
	root, handler := putTree(f, store, map[string]string{"a/b": "0123456789"}), New(Config{Resolver: files.NewResolver(store, 0)})
	f.Add("a/b", "bytes=1-4")
	f.Add("a/?list", "")
	f.Fuzz(func(t *testing.T, path, byteRange string) {
		request, err := http.NewRequest(http.MethodGet, root+"/"+path, nil)
		if err != nil {
			return
		}
		request.Header.Set("Range", byteRange)
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		if recorder.Code >= 500 || (recorder.Code == 206 && !strings.Contains("0123456789", recorder.Body.String())) {
			t.Fatalf("status %d: %s", recorder.Code, recorder.Body)
		}
	})
}
