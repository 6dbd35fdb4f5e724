//go:build unix

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/ingest"
)

// HTTP/1.0 has no chunked encoding, so only a stated length reveals a truncation, whatever its cause.
func TestTruncatedArchiveIsDetectableInHTTP10(t *testing.T) {
	u, store := newUser(t), new(filestest.Store)
	u.writeRandomFile("tree/large", chunk.MaxSize+1)
	cid := must(ingest.PutPath(t.Context(), store, u.getPath("tree"), ingest.PutOptions{OmitParity: true})).CID
	store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
		if request.Size == 1 {
			return download.ErrTimeout
		}
		return nil
	})
	listener := must(listenHTTP(socketAddress{netip.MustParseAddrPort("127.0.0.1:0")}))
	go func() {
		must(0, serveHTTP(t.Context(), listener, gateway.New(gateway.Config{Resolver: files.NewResolver(store, 0)}), minGatewayConnections, slog.New(slog.DiscardHandler)))
	}()
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	must(fmt.Fprintf(conn, "GET /lumen/%s?download HTTP/1.0\r\n\r\n", cid))
	response := must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // The connection is closed.
	if body, err := io.ReadAll(response.Body); err == nil || response.StatusCode != http.StatusOK || response.ContentLength <= int64(len(body)) {
		t.Fatalf("got status %d, %d of %d bytes and error %v, expected a short body", response.StatusCode, len(body), response.ContentLength, err)
	}
}

func TestIdleConnectionsYieldToANewClient(t *testing.T) {
	const limit = 4
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = newConnectionLimiter(limit).observeState
	server.Start()
	defer server.Close()
	var idle []net.Conn
	for range limit {
		idle = append(idle, must(net.Dial("tcp", server.Listener.Addr().String())))
		defer idle[len(idle)-1].Close()
	}
	if status, _ := fetchURL(t, server.URL); status != http.StatusOK {
		t.Fatalf("status %d at the connection limit", status)
	}
	must(0, idle[0].SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := idle[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the oldest idle connection gave %v, expected EOF", err)
	}
}
