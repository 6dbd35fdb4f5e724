// Package proxytest is an HTTP CONNECT proxy for tests.
package proxytest

import (
	"errors"
	"io"
	"net"
	"net/http"
)

// ErrForbidden makes a Proxy answer with status 403.
var ErrForbidden = errors.New("the destination is forbidden")

// Proxy opens the connection to the destination, HOST:PORT, of each CONNECT request.
type Proxy func(destination string) (net.Conn, error)

// ServeHTTP returns when either side has closed the tunnel.
func (dial Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodConnect {
		writer.WriteHeader(http.StatusMethodNotAllowed)
		return
	}
	upstream, err := dial(request.Host)
	switch {
	case errors.Is(err, ErrForbidden):
		writer.WriteHeader(http.StatusForbidden)
		return
	case err != nil:
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer upstream.Close()
	client, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer client.Close()
	// An error ends the tunnel.
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		_, _ = io.Copy(upstream, client)
		_ = upstream.Close()
	}()
	_, _ = io.Copy(client, upstream)
}
