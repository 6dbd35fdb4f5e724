package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

// One of the lengths makes the header and the body fill the server's buffer exactly, so that no further write follows.
func TestBatchedResponsesOfEveryLengthAreComplete(t *testing.T) {
	store, data := new(filestest.Store), generateData(3*serverBufferSize)
	target := putFile(t, store, data)
	server := httptest.NewUnstartedServer(New(Config{Resolver: files.NewResolver(store, 0)}))
	server.Listener = NewListener(server.Listener)
	server.Config.ConnContext = AttachConn
	server.Start()
	defer server.Close()
	for length := serverBufferSize - 1200; length < serverBufferSize+100; length++ {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+target, nil) // The URL is valid.
		request.Header.Set("Range", fmt.Sprintf("bytes=0-%d", length-1))
		response, err := server.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if response.Body.Close(); err != nil || !bytes.Equal(body, data[:length]) {
			t.Fatalf("got %d bytes and error %v, expected %d", len(body), err, length)
		}
	}
}
