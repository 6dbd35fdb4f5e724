package networkfile

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
)

// startServer serves the returned body at /network.toml.
func startServer(t *testing.T) (*httptest.Server, *atomic.Value) {
	body, mux := new(atomic.Value), http.NewServeMux()
	mux.HandleFunc(gatewayPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body.Load().([]byte)) })
	mux.Handle("/loop", http.RedirectHandler("/loop", http.StatusFound))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server, body
}

func TestCopyPinsTheNetworkAndReplacesTheServer(t *testing.T) {
	server, body := startServer(t)
	network, root := identity.CreateNetwork(false)
	warningCount := 0
	options := Options{CopyDirectory: t.TempDir() + "/new", OnWarning: func(error) { warningCount++ }}
	requireNetwork := func(served []byte) {
		t.Helper()
		body.Store(served)
		if actual, err := Fetch(t.Context(), server.URL, options); err != nil || !bytes.Equal(actual.Format(), network.Format()) {
			t.Fatalf("got %+v and %v, expected %+v", actual, err, network)
		}
	}
	original := network.Format()
	requireNetwork(original)
	network.Bootstrap = []identity.BootstrapPeer{{Key: root.Public(), Address: "192.0.2.1:4747"}}
	if err := network.Revoke(root, identity.GenerateKeyPair().Public()); err != nil {
		t.Fatal(err)
	}
	requireNetwork(network.Format())
	requireNetwork(original)

	other, _ := identity.CreateNetwork(false)
	for _, foreign := range []identity.Network{*other, {ID: network.ID, RootKey: other.RootKey}, {ID: network.ID, RootKey: network.RootKey, Open: true}} {
		body.Store(foreign.Format())
		if _, err := Fetch(t.Context(), server.URL+gatewayPath, options); !errors.Is(err, ErrOtherNetwork) {
			t.Errorf("network %+v: got %v, expected ErrOtherNetwork", foreign, err)
		}
	}
	requireNetwork([]byte("<html>This domain is for sale"))
	server.Close()
	requireNetwork(nil)
	if warningCount != 2 {
		t.Errorf("got %d warnings, expected one for each use of the copy", warningCount)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	server, body := startServer(t)
	for _, test := range []struct{ url, body, expected string }{
		{server.URL, "<!doctype html><p>", "web page"},
		{server.URL, strings.Repeat("#", identity.MaxFileSize+1), "larger than"},
		{server.URL, "", "not a network file"},
		{server.URL + "/absent", "", "status 404"},
		{server.URL + "/loop", "", "redirects"},
		{strings.Replace(server.URL, "//", "//user:secret@", 1), "", "user:xxxxx@"},
		{"http://", "", "malformed"},
	} {
		body.Store([]byte(test.body))
		if _, err := Fetch(t.Context(), test.url, Options{CopyDirectory: t.TempDir()}); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: got %v, expected %q", test.url, err, test.expected)
		}
	}
}
