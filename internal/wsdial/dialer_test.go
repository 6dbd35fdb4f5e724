package wsdial

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wsdial/proxytest"
)

func startServer(t *testing.T, handler http.Handler) netip.AddrPort {
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return netip.MustParseAddrPort(server.Listener.Addr().String())
}

func startEchoServer(t *testing.T, subprotocols ...string) netip.AddrPort {
	return startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if conn, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: subprotocols}); err == nil {
			defer func() { _ = conn.CloseNow() }()
			stream := websocket.NetConn(t.Context(), conn, websocket.MessageBinary)
			_, _ = io.Copy(stream, stream)
		}
	}))
}

// startProxy returns the URL, with credentials, of a proxy that connects every request for port 443 to address.
func startProxy(t *testing.T, address netip.AddrPort) *url.URL {
	server := httptest.NewServer(proxytest.Proxy(func(destination string) (net.Conn, error) {
		if !strings.HasSuffix(destination, ":443") {
			return nil, proxytest.ErrForbidden
		}
		return net.Dial("tcp", address.String())
	}))
	t.Cleanup(server.Close)
	return &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), User: url.UserPassword("reader", "secret")}
}

// exchangeDatagram returns the error of the dial.
func exchangeDatagram(t *testing.T, proxy *url.URL, target carrierpool.Target) error {
	pool := carrierpool.New(carrierpool.Config{Dialer: Dialer{SelectProxy: http.ProxyURL(proxy)}, Kind: carrierpool.WebSocket})
	defer pool.Close()
	defer time.AfterFunc(time.Minute, func() { _ = pool.Close() }).Stop()
	if err := pool.WaitUntilOpen(context.Background(), target); err != nil {
		return err
	}
	_ = pool.Write([]udp.Train{{Address: target.Address, Data: []byte("datagram")}})
	if trains, err := pool.Read(); err != nil || len(trains) != 1 || trains[0].Address != target.Address || string(trains[0].Data) != "datagram" {
		t.Errorf("read %+v and %v, expected the echo from %v", trains, err, target.Address)
	}
	return nil
}

func TestDial(t *testing.T) {
	node := startEchoServer(t, carrier.WebSocketProtocol)
	proxy := startProxy(t, node)
	// Only the proxy above is asked for this address.
	remote := netip.MustParseAddrPort("192.0.2.1:4747")
	var redirectCount atomic.Int32
	redirectTarget := startServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { redirectCount.Add(1) }))
	redirecting := startServer(t, http.RedirectHandler("https://"+redirectTarget.String(), http.StatusFound))
	untrustedProxy := &url.URL{Scheme: "https", Host: redirectTarget.String(), User: proxy.User}
	for _, test := range []struct {
		name          string
		proxy         *url.URL
		address       netip.AddrPort
		carriers      identity.Carriers
		expectedError string
	}{
		{"direct", nil, node, identity.CarriersTCP, ""},
		{"port 443 through a proxy", proxy, remote, identity.CarriersHTTPS, ""},
		{"bootstrap peer on port 443", proxy, remote, carrierpool.Unadvertised, ""},
		{"port that the proxy forbids", proxy, remote, identity.CarriersTCP, "TCP to 192.0.2.1:4747 through the proxy " + proxy.Host + ": Forbidden"},
		{"proxy with an unknown certificate", untrustedProxy, remote, identity.CarriersTCP, "certificate"},
		{"other WebSocket server", nil, startEchoServer(t), identity.CarriersTCP, "not a Lumen node"},
		{"redirect", nil, redirecting, identity.CarriersTCP, "302"},
	} {
		err := exchangeDatagram(t, test.proxy, carrierpool.Target{Address: test.address, Carriers: test.carriers})
		if (err == nil) != (test.expectedError == "") || err != nil && (!strings.Contains(err.Error(), test.expectedError) || strings.Contains(err.Error(), "secret")) {
			t.Errorf("%s: got %v, expected %q and no password", test.name, err, test.expectedError)
		}
	}
	if count := redirectCount.Load(); count > 0 {
		t.Errorf("%d requests followed a redirect, or went to an unverified proxy", count)
	}
}

func TestMalformedProxyIsReportedWithoutItsPassword(t *testing.T) {
	address := startEchoServer(t, carrier.WebSocketProtocol)
	for _, proxy := range []string{"http://reader:secret%zz@127.0.0.1:1", "http://reader:secret#1@127.0.0.1:1", "reader:secret%zz@127.0.0.1:1"} {
		t.Setenv("HTTPS_PROXY", proxy)
		pool := NewPool()
		err := pool.WaitUntilOpen(t.Context(), carrierpool.Target{Address: address, Carriers: identity.CarriersTCP})
		if err == nil || !strings.Contains(err.Error(), "HTTPS_PROXY") || strings.Contains(err.Error(), "secret") {
			t.Errorf("proxy %q: got %v, expected an error that names HTTPS_PROXY and omits the password", proxy, err)
		}
		_ = pool.Close()
	}
}
