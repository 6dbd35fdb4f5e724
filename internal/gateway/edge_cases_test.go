//go:build linux

package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
)

func TestListingsHaveNoLinkCyclesAndKeepNonUTF8Names(t *testing.T) {
	store, root := new(filestest.Store), t.TempDir()
	createErr := errors.Join(os.Mkdir(root+"/a", 0o755), os.Mkdir(root+"/b", 0o755), os.Mkdir(root+"/c", 0o755), os.WriteFile(root+"/caf\xe9", nil, 0o644),
		os.Symlink("../b", root+"/a/to-b"), os.Symlink("../a", root+"/b/to-a"), os.Symlink("../c", root+"/b/to-c"))
	result, err := ingest.PutPath(t.Context(), store, root, ingest.PutOptions{})
	if err := errors.Join(createErr, err); err != nil {
		t.Fatal(err)
	}
	handler := New(Config{Resolver: files.NewResolver(store, 0)})
	for _, test := range []struct {
		path, text string
		isExpected bool
	}{
		{"/a/", `href="to-b/"`, true},
		{"/a/to-b/", `href="to-c/"`, true},
		{"/a/to-b/", `href="to-a/"`, false},
		{"/?format=json", `"name_base64":"Y2Fm6Q=="`, true},
		{"/a/?format=json", `base64`, false},
	} {
		body := sendRequest(handler, http.MethodGet, "/list/"+result.CID.String()+test.path).Body.String()
		if actual := strings.Contains(body, test.text); actual != test.isExpected {
			t.Errorf("%s contains %s: got %t, expected %t", test.path, test.text, actual, test.isExpected)
		}
	}
}

func TestListingWithALinkIntoALostManifest(t *testing.T) {
	store, root := new(filestest.Store), t.TempDir()
	createErr := errors.Join(os.Mkdir(root+"/a", 0o755), os.Mkdir(root+"/z", 0o755), os.WriteFile(root+"/z/target", nil, 0o644),
		os.Symlink("../z/target", root+"/a/first"), os.Symlink("../z/target", root+"/a/second"))
	for index := range 3000 { // These put the target on another manifest page than the links.
		createErr = errors.Join(createErr, os.WriteFile(fmt.Sprintf("%s/z/%04d%s", root, index, strings.Repeat("x", 200)), nil, 0o644))
	}
	result, err := ingest.PutPath(t.Context(), store, root, ingest.PutOptions{})
	if err := errors.Join(createErr, err); err != nil {
		t.Fatal(err)
	}
	if _, err := files.NewResolver(store, 0).Stat(t.Context(), result.CID, "z/target"); err != nil {
		t.Fatal(err)
	}
	requests := store.TakeRequests()
	// A canceled fetch of one case can still run during the next.
	var currentErr atomic.Pointer[error]
	store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
		if request.Key == requests[len(requests)-1].Key {
			return *currentErr.Load()
		}
		return nil
	})
	for _, fetchErr := range []error{download.ErrTimeout, download.ErrNotFound} {
		currentErr.Store(&fetchErr)
		handler, target := New(Config{Resolver: files.NewResolver(store, 0)}), "/lumen/"+result.CID.String()+"/a/"
		for _, accept := range []string{"text/html", "*/*"} {
			response := sendRequest(handler, http.MethodGet, target, "Accept", accept)
			if cacheControl := response.Header().Get("Cache-Control"); response.Code != http.StatusGatewayTimeout || cacheControl != "no-store" {
				t.Errorf("%v: status %d and Cache-Control %q for %s, expected 504 and no-store", fetchErr, response.Code, cacheControl, accept)
			}
		}
		if status := sendRequest(handler, http.MethodGet, target).Code; status != http.StatusGatewayTimeout {
			t.Errorf("%v: status %d without Accept, expected 504", fetchErr, status)
		}
		response := sendRequest(handler, http.MethodGet, target, "Accept", "application/json")
		if body := response.Body.String(); response.Code != http.StatusOK || !strings.Contains(body, `"name":"first"`) || !strings.Contains(body, `"name":"second"`) {
			t.Errorf("%v: status %d and body %q for JSON, expected 200 with both links", fetchErr, response.Code, body)
		}
	}
}

func TestEmptyAndOverflowingRangesGetAValidContentRange(t *testing.T) {
	store := new(filestest.Store)
	target, handler := putTree(t, store, map[string]string{"empty": "", "digits": "0123456789"}), New(Config{Resolver: files.NewResolver(store, 0)})
	for _, test := range []struct {
		name, ranges string
		status       int
		contentRange string
	}{
		{"empty", "-5", 200, ""},
		{"digits", "-00", 416, "bytes */10"},
		{"digits", "2-18446744073709551615", 206, "bytes 2-9/10"},
		{"digits", "-18446744073709551615", 206, "bytes 0-9/10"},
	} {
		response := sendRequest(handler, http.MethodGet, target+"/"+test.name, "Range", "bytes="+test.ranges)
		if contentRange := response.Header().Get("Content-Range"); response.Code != test.status || contentRange != test.contentRange {
			t.Errorf("got status %d and Content-Range %q, expected %+v", response.Code, contentRange, test)
		}
	}
}

func TestFormAcceptsQuotedLinks(t *testing.T) {
	store := new(filestest.Store)
	target, handler := putTree(t, store, map[string]string{"file": ""})+"/file", New(Config{Resolver: files.NewResolver(store, 0)})
	for _, text := range []string{"<http://example.org" + target + ">", ` "` + strings.TrimPrefix(target, "/lumen/") + `" `} {
		if location := sendRequest(handler, http.MethodGet, "/?cid="+url.QueryEscape(text)).Header().Get("Location"); "/"+location != target {
			t.Errorf("%q redirects to %q, expected %q", text, location, target)
		}
	}
}

func TestSevenBitEncodingsAreNotLabeledUTF8(t *testing.T) {
	for encoding, text := range map[string]string{"ISO-2022-JP": "\x1b$B$3$s\x1b(B", "UTF-16LE": "a\x00b\x00"} {
		if actual := formatContentType("text/plain", []byte(text)); actual != "text/plain" {
			t.Errorf("%s has Content-Type %q, expected no charset", encoding, actual)
		}
	}
}

func TestListingResolvesLinksConcurrently(t *testing.T) {
	const linkCount = 12
	store, root := filestest.NewDelayedStore(), t.TempDir()
	createErr := errors.Join(os.Mkdir(root+"/a", 0o755), os.Mkdir(root+"/z", 0o755))
	for index := range linkCount * 1000 { // The targets are on different manifest pages.
		name := fmt.Sprintf("z/%05d%s", index, strings.Repeat("x", 240))
		if createErr = errors.Join(createErr, os.WriteFile(root+"/"+name, nil, 0o644)); index%1000 == 0 {
			createErr = errors.Join(createErr, os.Symlink("../"+name, fmt.Sprintf("%s/a/%d", root, index)))
		}
	}
	result, err := ingest.PutPath(t.Context(), store, root, ingest.PutOptions{OmitParity: true})
	if err := errors.Join(createErr, err); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		body := sendRequest(New(Config{Resolver: files.NewResolver(store, 0)}), http.MethodGet, "/lumen/"+result.CID.String()+"/a/").Body.String()
		if roundTripCount := time.Since(startTime) / filestest.TestRoundTrip; strings.Count(body, `<a href="`) != linkCount || roundTripCount > 4 {
			t.Errorf("%d links took %d round trips, expected %d in at most 4", strings.Count(body, `<a href="`), roundTripCount, linkCount)
		}
	})
}
