// Package wsdial opens WebSocket carriers, directly or through the proxy that HTTPS_PROXY and NO_PROXY select.
package wsdial

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// maxCarrierCount is half of the usual limit on a process's open files.
	maxCarrierCount = 512
	// httpsPortDelay is the head start of a peer's own port number over port 443, if the peer may listen on either.
	httpsPortDelay = 500 * time.Millisecond
	maxHeaderSize  = 16 << 10
)

var errMalformedProxy = errors.New("expected http://[USER:PASSWORD@]HOST:PORT, with the special characters of USER and PASSWORD percent-encoded")

// Dialer is a carrierpool.Dialer.
type Dialer struct {
	// SelectProxy is the Proxy of an http.Transport.
	SelectProxy func(*http.Request) (*url.URL, error)
}

// NewPool returns a pool of WebSockets that follows the proxy settings of the environment.
func NewPool() *carrierpool.Pool {
	dialer := Dialer{SelectProxy: selectEnvironmentProxy}
	return carrierpool.New(carrierpool.Config{Dialer: dialer, Kind: carrierpool.WebSocket, MaxCount: maxCarrierCount})
}

// selectEnvironmentProxy is http.ProxyFromEnvironment, which by itself ignores a malformed URL, or takes its scheme for the host.
func selectEnvironmentProxy(request *http.Request) (*url.URL, error) {
	proxy := cmp.Or(os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy"))
	if !strings.Contains(proxy, "://") {
		proxy = "http://" + proxy
	}
	if _, err := url.Parse(proxy); err != nil {
		return nil, errMalformedProxy // The text of err has the password.
	}
	return http.ProxyFromEnvironment(request)
}

// Dial implements carrierpool.Dialer.
func (d Dialer) Dial(ctx context.Context, target carrierpool.Target, receiver carrierpool.Receiver) (carrierpool.Carrier, error) {
	address, hasTCP := target.Carriers.GetTCPAddress(target.Address)
	if !hasTCP {
		return nil, fmt.Errorf("%v has no TCP listener", target.Address)
	}
	var opened *webSocket
	var err error
	// No firewall or proxy stands before the loopback interface, so no node has a reason to use port 443 there.
	if target.Carriers == carrierpool.Unadvertised && address.Port() != identity.HTTPSPort && !address.Addr().IsLoopback() {
		opened, err = d.dialEither(ctx, address, netip.AddrPortFrom(address.Addr(), identity.HTTPSPort))
	} else {
		opened, err = d.dialAddress(ctx, address)
	}
	if err != nil {
		return nil, err
	}
	go opened.receive(receiver)
	return opened, nil
}

// dialEither dials second once first has failed or taken httpsPortDelay, and returns the first to open.
func (d Dialer) dialEither(ctx context.Context, first, second netip.AddrPort) (*webSocket, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstSocket *webSocket
	var firstErr error
	firstEnded := make(chan struct{})
	go func() {
		defer close(firstEnded)
		if firstSocket, firstErr = d.dialAddress(ctx, first); firstErr == nil {
			cancel()
		}
	}()
	select {
	case <-firstEnded:
		if firstErr == nil {
			return firstSocket, nil
		}
	case <-time.After(httpsPortDelay):
	}
	secondSocket, secondErr := d.dialAddress(ctx, second)
	if secondErr == nil {
		cancel()
	}
	<-firstEnded
	switch {
	case secondErr != nil:
		return firstSocket, firstErr
	case firstErr == nil:
		_ = firstSocket.Close() // It has carried nothing.
	}
	return secondSocket, nil
}

func (d Dialer) dialAddress(ctx context.Context, address netip.AddrPort) (*webSocket, error) {
	endpoint := &url.URL{Scheme: "https", Host: address.String(), Path: carrier.WebSocketPath}
	proxy, err := d.SelectProxy(&http.Request{URL: endpoint})
	if err != nil {
		return nil, fmt.Errorf("HTTPS_PROXY: %w", err)
	}
	transport := newTransport(proxy)
	defer transport.CloseIdleConnections() // It also cancels a connection attempt, which ctx does not.
	opened := new(webSocket)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { opened.socket = unwrapTLS(info.Conn) }})
	conn, _, err := websocket.Dial(ctx, endpoint.String(), &websocket.DialOptions{ //nolint:bodyclose // The library closes the body.
		Subprotocols: []string{carrier.WebSocketProtocol},
		// A peer must not direct this host at another address.
		HTTPClient: &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	})
	if err == nil && conn.Subprotocol() != carrier.WebSocketProtocol {
		_ = conn.CloseNow() // The error below is the cause.
		err = errors.New("the WebSocket server is not a Lumen node")
	}
	if err != nil {
		return nil, describeError(address, proxy, err)
	}
	opened.stream = carrier.NewStream(websocket.NetConn(context.WithoutCancel(ctx), conn, websocket.MessageBinary))
	return opened, nil
}

func newTransport(proxy *url.URL) *http.Transport {
	transport := &http.Transport{
		Proxy: http.ProxyURL(proxy), MaxResponseHeaderBytes: maxHeaderSize,
		// The transport's handshake inside the carrier authenticates and encrypts. With X25519 alone, the ClientHello is one packet.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}}, //nolint:gosec // See above.
	}
	if proxy != nil {
		// This applies to the first hop only. A proxy's certificate protects the user's credentials, so it is verified.
		transport.DialTLSContext = new(tls.Dialer).DialContext
	}
	return transport
}

func unwrapTLS(conn net.Conn) net.Conn {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		return unwrapTLS(secured.NetConn())
	}
	return conn
}

// describeError names the proxy without its credentials, and leaves out the wrappers of the HTTP client.
func describeError(address netip.AddrPort, proxy *url.URL, err error) error {
	if wrapper, isWrapped := errors.AsType[*url.Error](err); isWrapped {
		err = wrapper.Err
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("no answer")
	}
	if proxy != nil {
		return fmt.Errorf("TCP to %v through the proxy %s: %w", address, proxy.Host, err)
	}
	if failed, isSocketError := errors.AsType[*net.OpError](err); isSocketError {
		err = failed.Err
	}
	return fmt.Errorf("TCP to %v: %w", address, err)
}

// webSocket is a carrierpool.Carrier.
type webSocket struct {
	// socket is the TCP connection, which unlike TLS and the WebSocket closes without a write that can block.
	socket net.Conn
	stream *carrier.Stream
}

func (w *webSocket) Send(datagram []byte) { w.stream.Send(udp.Train{Data: datagram}) }

func (w *webSocket) Close() error { return w.socket.Close() }

func (w *webSocket) receive(receiver carrierpool.Receiver) {
	err := w.stream.Receive(func(trains []udp.Train) {
		for _, train := range trains {
			for offset := 0; offset < len(train.Data); offset += train.SegmentSize {
				receiver.Deliver(train.Data[offset:][:train.SegmentSize], train.ReceivedAt)
			}
		}
	})
	_ = w.Close()
	_ = w.stream.Close() // It ends the writer. The socket is closed already.
	receiver.Fail(err)
}
