package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

// readParts returns each Content-Range of a 206 response as "FIRST-LAST", and checks its bytes against data.
func readParts(t *testing.T, response *httptest.ResponseRecorder, data []byte) (ranges []string) {
	t.Helper()
	addPart := func(contentRange string, body []byte) {
		var first, last, size int
		if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &size); err != nil || size != len(data) || !bytes.Equal(body, data[first:last+1]) {
			t.Fatalf("the part with Content-Range %q has %d wrong bytes", contentRange, len(body))
		}
		ranges = append(ranges, fmt.Sprintf("%d-%d", first, last))
	}
	if length := response.Header().Get("Content-Length"); response.Code != http.StatusPartialContent || length != strconv.Itoa(response.Body.Len()) {
		t.Fatalf("status %d and Content-Length %q for %d bytes, expected 206", response.Code, length, response.Body.Len())
	}
	mediaType, parameters, _ := mime.ParseMediaType(response.Header().Get("Content-Type"))
	if mediaType != "multipart/byteranges" {
		addPart(response.Header().Get("Content-Range"), response.Body.Bytes())
		return ranges
	}
	for parts := multipart.NewReader(response.Body, parameters["boundary"]); ; {
		part, err := parts.NextPart()
		if errors.Is(err, io.EOF) {
			return ranges
		}
		if err != nil || part.Header.Get("Content-Type") == "" {
			t.Fatalf("part %d has no Content-Type, or error %v", len(ranges), err)
		}
		body, _ := io.ReadAll(part) // addPart rejects a short one.
		addPart(part.Header.Get("Content-Range"), body)
	}
}

func formatSpacedRanges(count, stride int) (ranges []string) {
	for index := range count {
		ranges = append(ranges, fmt.Sprintf("%d-%d", index*stride, index*stride+99))
	}
	return ranges
}

func TestSeveralRangesKeepTheirOrderAndNeverOverlap(t *testing.T) {
	store, data := new(filestest.Store), generateData(1000)
	target, handler := putFile(t, store, data), New(Config{Resolver: files.NewResolver(store, 0)})
	for rangeSet, expected := range map[string]string{
		"1-2,5-6":                      "1-2,5-6",
		"900-, 0-0 ,,\t1-1":            "900-999,0-0,1-1",
		"5-6,1000-,-0":                 "5-6",
		"50-60,0-10,5-20,-1":           "0-20,50-60,999-999",
		strings.Repeat("0-,", 5000):    "0-999",
		"0-0,998-99999999999999999999": "0-0,998-999",
	} {
		if actual := readParts(t, sendRequest(handler, http.MethodGet, target, "Range", "bytes="+rangeSet), data); strings.Join(actual, ",") != expected {
			t.Errorf("%.40q gives %v, expected %s", rangeSet, actual, expected)
		}
	}
	for _, rangeSet := range []string{"1000-,2000-", "1-2,6-5", "1-2,x", "1", "-", "+1-2"} {
		response := sendRequest(handler, http.MethodGet, target, "Range", "bytes="+rangeSet)
		if response.Code != http.StatusRequestedRangeNotSatisfiable || response.Header().Get("Content-Range") != "bytes */1000" {
			t.Errorf("%q gives status %d and %v, expected 416", rangeSet, response.Code, response.Header())
		}
	}
}

func TestSeveralRangesAreFetchedTogetherAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := filestest.NewDelayedStore(), generateData(2*chunk.MaxSize)
		target, handler := putFile(t, store, data)+"?filename=a.iso", New(Config{Resolver: files.NewResolver(store, 0)})
		response := sendRequest(handler, http.MethodGet, target, "Range", "bytes="+strings.Join(formatSpacedRanges(201, 2*chunk.BlockSize), ","))
		if fetchedBytes := takeFetchedBytes(store); response.Code != http.StatusRequestedRangeNotSatisfiable || fetchedBytes > 0 {
			t.Errorf("201 ranges give status %d and fetch %d bytes, expected 416 and none", response.Code, fetchedBytes)
		}
		expected, startTime := formatSpacedRanges(200, 2*chunk.BlockSize), time.Now()
		actual := readParts(t, sendRequest(handler, http.MethodGet, target, "Range", "bytes="+strings.Join(expected, ",")), data)
		roundTripCount, fetchedBytes := time.Since(startTime)/filestest.TestRoundTrip, takeFetchedBytes(store)
		if !slices.Equal(actual, expected) || roundTripCount > 8 || fetchedBytes != 200*chunk.BlockSize {
			t.Errorf("%d parts took %d round trips and %d bytes, expected 200, at most 8, and a block each", len(actual), roundTripCount, fetchedBytes)
		}
	})
}

func TestUnavailableFirstPartIsAnErrorStatus(t *testing.T) {
	store := new(filestest.Store)
	target, handler := putFile(t, store, generateData(chunk.MaxSize+1))+"?filename=a.iso", New(Config{Resolver: files.NewResolver(store, 0)})
	sendRequest(handler, http.MethodHead, target)
	store.BeforeFetch.Set(func(context.Context, download.Request) error { return download.ErrTimeout })
	if response := sendRequest(handler, http.MethodGet, target, "Range", "bytes=0-1,5-6"); response.Code != http.StatusGatewayTimeout {
		t.Errorf("status %d, expected 504", response.Code)
	}
}

func TestSeveralRangesOfAChangedNameAreRefused(t *testing.T) {
	store, names := new(filestest.Store), new(editionCatalog)
	names.publishTree(t, store, map[string]string{"a": "aaaa"})
	names.publishTree(t, store, map[string]string{"a": "bbbb"})
	handler := New(Config{Resolver: files.NewResolver(store, 0), Catalog: names})
	for _, rangeSet := range []string{"0-0,2-3", "0-0,2-", "2-2,0-0"} {
		if response := sendRequest(handler, http.MethodGet, "/lumen/test/site/a", "Range", "bytes="+rangeSet); response.Code != http.StatusPreconditionRequired {
			t.Errorf("%q gives status %d, expected 428", rangeSet, response.Code)
		}
	}
}

func TestPreconditionsApplyToEveryRepresentation(t *testing.T) {
	store := new(filestest.Store)
	root, handler := putTree(t, store, map[string]string{"a": "0123456789"}), New(Config{Resolver: files.NewResolver(store, 0)})
	root = strings.Replace(root, "/lumen/", "/list/", 1)
	etag := sendRequest(handler, http.MethodHead, root+"/a").Header().Get("Etag")
	const date = "Sun, 06 Nov 1994 08:49:37 GMT"
	for _, test := range []struct {
		path     string
		header   http.Header
		expected int
	}{
		{"/a", http.Header{"If-Match": {`"x,y"`, etag}}, 200},
		{"/a", http.Header{"If-Match": {"W/" + etag}}, 412},
		{"/a", http.Header{"If-Match": {`"x"`}, "If-None-Match": {etag}}, 412},
		{"/a", http.Header{"If-None-Match": {`"x"`, "W/" + etag}}, 304},
		{"/a", http.Header{"If-None-Match": {etag}, "Range": {"bytes=99-"}}, 304},
		{"/a", http.Header{"If-Modified-Since": {date}, "If-Unmodified-Since": {date}}, 200},
		{"/a", http.Header{"If-Range": {"W/" + etag}, "Range": {"bytes=1-"}}, 200},
		{"/a", http.Header{"If-Range": {date}, "Range": {"bytes=99-"}}, 200},
		{"/absent", http.Header{"If-Match": {"*"}}, 404},
		{"/", http.Header{"If-Match": {"*"}}, 200},
		{"/", http.Header{"If-Match": {etag}}, 412},
		{"/", http.Header{"If-None-Match": {"*"}}, 304},
		{"/?download", http.Header{"If-Match": {etag}, "Range": {"bytes=1-"}}, 412},
	} {
		request, response := httptest.NewRequest(http.MethodGet, root+test.path, nil), httptest.NewRecorder()
		request.Header = test.header
		if handler.ServeHTTP(response, request); response.Code != test.expected {
			t.Errorf("%+v: status %d", test, response.Code)
		}
		full := sendRequest(handler, http.MethodGet, root+test.path).Header()
		for _, name := range []string{"Vary", "Cache-Control", "Etag"} {
			if actual := response.Header().Get(name); test.expected == http.StatusNotModified && actual != full.Get(name) {
				t.Errorf("%+v: %s is %q, expected %q", test, name, actual, full.Get(name))
			}
		}
	}
}

func TestAcceptIsRankedByWeight(t *testing.T) {
	store := new(filestest.Store)
	root, handler := putTree(t, store, map[string]string{"a": ""}), New(Config{Resolver: files.NewResolver(store, 0)})
	for _, test := range []struct{ path, accept, expected string }{
		{"/", "", "text/html"},
		{"/", "*/*", "text/html"},
		{"/", "application/json, text/plain, */*", "application/json"},
		{"/", "text/html;q=0.5, Application/JSON", "application/json"},
		{"/", "application/json;q=0, */*", "text/html"},
		{"/", "application/json-seq", "text/html"},
		{"/", "text/html, application/json", "text/html"},
		{"/absent", "text/html,application/xhtml+xml,*/*;q=0.8", "text/html"},
		{"/absent", "text/html;q=0, */*", "text/plain"},
	} {
		header := sendRequest(handler, http.MethodGet, root+test.path, "Accept", test.accept).Header()
		if !strings.HasPrefix(header.Get("Content-Type"), test.expected) || !strings.Contains(header.Get("Vary"), "Accept") {
			t.Errorf("%+v: header %v", test, header)
		}
	}
}

func TestHeadHasTheHeadersOfGet(t *testing.T) {
	store := new(filestest.Store)
	root := putTree(t, store, map[string]string{"late.txt": strings.Repeat(" ", 2*headSize) + "é", "empty": "", "a.pdf": "x"})
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	for _, path := range []string{"/late.txt", "/empty", "/a.pdf?download", "/", "/?download", "/absent"} {
		actual, expected := sendRequest(handler, http.MethodHead, root+path), sendRequest(handler, http.MethodGet, root+path)
		if actual.Code != expected.Code || fmt.Sprint(actual.Header()) != fmt.Sprint(expected.Header()) {
			t.Errorf("%s: HEAD has %v, and GET %v", path, actual.Header(), expected.Header())
		}
	}
}

func FuzzRanges(f *testing.F) {
	store, data := new(filestest.Store), generateData(100)
	target, handler := putFile(f, store, data), New(Config{Resolver: files.NewResolver(store, 0)})
	f.Add("0-5,3-9,-2", `W/"a", "b"`, "text/*;q=0.1")
	f.Fuzz(func(t *testing.T, rangeSet, tags, accept string) {
		switch response := sendRequest(handler, http.MethodGet, target, "Range", "bytes="+rangeSet, "If-None-Match", tags, "Accept", accept); response.Code {
		case http.StatusPartialContent:
			readParts(t, response, data)
		case http.StatusOK, http.StatusNotModified, http.StatusRequestedRangeNotSatisfiable:
		default:
			t.Fatalf("status %d", response.Code)
		}
	})
}
