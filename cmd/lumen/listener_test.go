//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/gateway"
)

// HTTP/1.0 has no chunked encoding, so an orderly close would mark the archive as complete.
func TestTruncatedArchiveResetsHTTP10Connection(t *testing.T) {
	u, store := newUser(t), new(filestest.Store)
	u.writeRandomFile("tree/large", chunk.MaxSize+1)
	cid := must(files.PutPath(t.Context(), store, u.getPath("tree"), files.PutOptions{})).CID
	store.BeforeFetch = func(_ context.Context, request download.Request) error {
		if request.Size == 1 {
			return download.ErrTimeout
		}
		return nil
	}
	listener := must(listenHTTP(socketAddress{netip.MustParseAddrPort("127.0.0.1:0")}))
	go func() {
		must(0, serveHTTP(t.Context(), listener, gateway.New(gateway.Config{Fetcher: store}), slog.New(slog.DiscardHandler)))
	}()
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	must(fmt.Fprintf(conn, "GET /lumen/%s?download HTTP/1.0\r\n\r\n", cid))
	if reply, err := io.ReadAll(conn); err == nil || !strings.HasPrefix(string(reply), "HTTP/1.0 200") {
		t.Fatalf("got %.15q, %d bytes and error %v, expected status 200 and a connection reset", reply, len(reply), err)
	}
}

func TestListenerLimitsOpenConnections(t *testing.T) {
	listener := newLimitedListener(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})), 1)
	for range 3 {
		defer must(net.Dial("tcp", listener.Addr().String())).Close()
	}
	first := must(listener.Accept())
	first.Close()
	defer must(listener.Accept()).Close()
	first.Close()
	if listener.slots.TryAcquire(1) {
		t.Fatal("a slot is free at the connection limit")
	}
	go listener.Close()
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Accept at the connection limit: got %v, expected net.ErrClosed", err)
	}
}
