package gateway

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

// passesForComplete reports whether tar extracts stream without an error. GNU tar ignores a partial block.
func passesForComplete(stream []byte) bool {
	archive := tar.NewReader(bytes.NewReader(stream[:len(stream)/tarBlockSize*tarBlockSize]))
	for {
		if _, err := archive.Next(); err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

// writeRecorder records the length of the body after each write.
type writeRecorder struct {
	*httptest.ResponseRecorder
	lengths []int
}

func (r *writeRecorder) Write(data []byte) (int, error) {
	r.lengths = append(r.lengths, r.Body.Len()+len(data))
	return r.ResponseRecorder.Write(data)
}

func buildContents(fileCount, size int) map[string]string {
	contents := make(map[string]string)
	for index := range fileCount {
		contents[fmt.Sprintf("%090d", index)] = strings.Repeat("a", size)
	}
	return contents
}

// A gateway that is killed while it waits for a fetch has sent whole writes.
func TestOnlyTheLastWriteOfAnArchiveEndsBetweenMembers(t *testing.T) {
	for size, fileCount := range map[int]int{1: 300, tarBlockSize: 300, 1000: 300, 2 * writeSize: 4} {
		store, recorder := new(filestest.Store), &writeRecorder{ResponseRecorder: httptest.NewRecorder()}
		target := putTree(t, store, buildContents(fileCount, size)) + "?download"
		New(Config{Resolver: files.NewResolver(store, 0)}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
		for _, length := range recorder.lengths {
			if isLast := length == recorder.Body.Len(); passesForComplete(recorder.Body.Bytes()[:length]) != isLast {
				t.Fatalf("files of %d bytes: tar misjudges the first %d of %d bytes", size, length, recorder.Body.Len())
			}
		}
	}
}

func TestArchiveWithAnUnavailablePageIsInvalid(t *testing.T) {
	store, recorder := new(filestest.Store), httptest.NewRecorder()
	target := putTree(t, store, buildContents(6000, 0))
	resolver := files.NewResolver(store, 0)
	sendRequest(New(Config{Resolver: resolver}), http.MethodGet, fmt.Sprintf("%s/%090d", target, 0)) // Caches the first page.
	store.BeforeFetch.Set(func(context.Context, download.Request) error { return download.ErrTimeout })
	defer func() {
		if recover() == nil || recorder.Body.Len() == 0 || passesForComplete(recorder.Body.Bytes()) {
			t.Errorf("%d bytes with status %d, expected an aborted stream that tar rejects", recorder.Body.Len(), recorder.Code)
		}
	}()
	New(Config{Resolver: resolver}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target+"?download", nil))
}
