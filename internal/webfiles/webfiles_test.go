package webfiles

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/lumen-archive/lumen/internal/identity"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var testBundle = Bundle{FS: fstest.MapFS{".gitignore": {}, indexFileName: {Data: []byte(indexMarker)}, "main.js": {Data: []byte("script")}}}

type fakeResolver struct{}

func (fakeResolver) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if host == "peer.example" {
		return []netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("::ffff:192.0.2.1")}, nil
	}
	return nil, errors.New("no such host")
}

func createNetwork(addresses ...string) *identity.Network {
	network, key := identity.CreateNetwork(false)
	for _, address := range addresses {
		network.Bootstrap = append(network.Bootstrap, identity.BootstrapPeer{Key: key.Public(), Address: address})
	}
	return network
}

func TestWriteAndHandlerResolveHostNames(t *testing.T) {
	network, directory := createNetwork("gone.example:1", "peer.example:4747"), filepath.Join(t.TempDir(), "new")
	if written := must(testBundle.Write(t.Context(), network, fakeResolver{}, directory)); len(written) != 3 || len(must(os.ReadDir(directory))) != 3 {
		t.Errorf("wrote %v, expected the page, the script and the network file", written)
	}
	var addresses []string
	for _, peer := range must(identity.LoadNetwork(filepath.Join(directory, networkFileName))).Bootstrap {
		addresses = append(addresses, peer.Address)
	}
	if expected := []string{"[2001:db8::1]:4747", "192.0.2.1:4747"}; !slices.Equal(slices.Sorted(slices.Values(addresses)), slices.Sorted(slices.Values(expected))) {
		t.Errorf("the peers are at %v, expected %v", addresses, expected)
	}
	for path, name := range map[string]string{"/": indexFileName, "/main.js?1": "main.js", "/" + networkFileName: networkFileName} {
		response := httptest.NewRecorder()
		testBundle.NewHandler(network, fakeResolver{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if expected := string(must(os.ReadFile(filepath.Join(directory, name)))); response.Body.String() != expected {
			t.Errorf("%s is %q, expected %q", path, response.Body, expected)
		}
	}
}

func TestWriteNeedsAPeer(t *testing.T) {
	for _, network := range []*identity.Network{createNetwork(), createNetwork("gone.example:1")} {
		directory := t.TempDir()
		if _, err := testBundle.Write(t.Context(), network, fakeResolver{}, directory); err == nil || len(must(os.ReadDir(directory))) > 0 {
			t.Errorf("the error is %v for the peers %v, expected one and no files", err, network.Bootstrap)
		}
	}
}

func TestWriteReplacesOnlyAnEarlierClient(t *testing.T) {
	network := createNetwork("peer.example:4747")
	for name, expectedErr := range map[string]error{indexFileName: fs.ErrExist, "main.js": fs.ErrExist, "other.html": nil} {
		path := filepath.Join(t.TempDir(), name)
		must(0, os.WriteFile(path, []byte("own"), 0o644))
		for range 2 {
			if _, err := testBundle.Write(t.Context(), network, fakeResolver{}, filepath.Dir(path)); !errors.Is(err, expectedErr) || string(must(os.ReadFile(path))) != "own" {
				t.Errorf("beside %s the error is %v, expected %v and the file unchanged", name, err, expectedErr)
			}
		}
	}
}
