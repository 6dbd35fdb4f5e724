package clienttest

import (
	"context"
	"errors"
	"iter"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

// editionCatalog has the editions of one name, in order.
type editionCatalog []manifest.CID

func (c editionCatalog) Resolve(context.Context, string, string) (catalog.Entry, error) {
	return catalog.Entry{CID: c[len(c)-1]}, nil
}

func (c editionCatalog) List(context.Context, wire.CatalogFilter) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		for _, root := range c {
			if !yield(catalog.Entry{CID: root}, nil) {
				return
			}
		}
	}
}

// serveEditions returns the mirror URL of a name with one edition for each content of the file a.
func serveEditions(t *testing.T, contents ...string) string {
	store, names := new(filestest.Store), editionCatalog{}
	for _, content := range contents {
		names = append(names, putTree(t, store, map[string]string{"a": content}))
	}
	server := httptest.NewServer(gateway.New(gateway.Config{Resolver: files.NewResolver(store, 0), Catalog: names}))
	t.Cleanup(server.Close)
	return server.URL + "/list/test/site/"
}

func TestResumedDownloadOfANameIsOfOneEdition(t *testing.T) {
	unchangedURL, changedURL := serveEditions(t, "aaaa"), serveEditions(t, "aaaa", "bbbb")
	for _, commandLine := range []string{"curl -C - -o a", "curl --fail -C - -o a", "wget -c"} {
		for url, expected := range map[string]string{unchangedURL: "aaaa", changedURL: "aa"} {
			arguments := append(strings.Fields(commandLine), url+"a")
			command := exec.CommandContext(t.Context(), findProgram(t, arguments[0]), arguments[1:]...)
			command.Dir, command.Env = writeTree(t, map[string]string{"a": "aa"}), []string{"HOME=" + t.TempDir()}
			err := command.Run()
			if actual := string(must(os.ReadFile(filepath.Join(command.Dir, "a")))); actual != expected || (err == nil) != (url == unchangedURL) {
				t.Errorf("%s: saved %q with error %v, expected %q", commandLine, actual, err, expected)
			}
		}
	}
}

// rclone fetches a file of unknown size with one request.
func TestRcloneGetsNoSizeForALargeFileThatChanged(t *testing.T) {
	url := serveEditions(t, "a", strings.Repeat("b", 250<<20))
	if output := runProgram(t, "rclone", "lsf", "--quiet", "--format", "sp", "--http-url", url, ":http:"); output != "-1;a\n" {
		t.Errorf("listed %q, expected size -1", output)
	}
}

func (editionCatalog) ListEditions(context.Context, string, string) ([]catalog.Entry, error) {
	return nil, errors.ErrUnsupported
}
