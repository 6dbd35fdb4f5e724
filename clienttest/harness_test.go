package clienttest

import (
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// findProgram skips the test if the program is missing, except in CI.
func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	return must(path, err)
}

// tree is a stored directory with a gateway.
type tree struct {
	store  *filestest.Store
	server *httptest.Server
	cid    string
}

func writeTree(t *testing.T, contents map[string]string) string {
	directory := t.TempDir()
	for name, text := range contents {
		path := filepath.Join(directory, name)
		must(0, os.MkdirAll(filepath.Dir(path), 0o755))
		must(0, os.WriteFile(path, []byte(text), 0o644))
	}
	return directory
}

func putTree(t *testing.T, store *filestest.Store, contents map[string]string) manifest.CID {
	return must(ingest.PutPath(t.Context(), store, writeTree(t, contents), ingest.PutOptions{})).CID
}

func serveTree(t *testing.T, contents map[string]string) tree {
	store := new(filestest.Store)
	cid := putTree(t, store, contents)
	server := httptest.NewServer(gateway.New(gateway.Config{Resolver: files.NewResolver(store, 0)}))
	t.Cleanup(server.Close)
	return tree{store: store, server: server, cid: cid.String()}
}

func (r tree) getPathURL() string { return r.server.URL + "/lumen/" + r.cid + "/" }

func (r tree) getMirrorURL() string { return r.server.URL + "/list/" + r.cid + "/" }

func (r tree) getSiteURL() string {
	return strings.Replace(r.server.URL, "127.0.0.1", r.cid+".lumen.localhost", 1) + "/"
}
