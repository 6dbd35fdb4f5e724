package browser

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fakeCatalog lists its entries, and then err.
type fakeCatalog struct {
	entries []catalog.Entry
	err     error
}

func (c fakeCatalog) Resolve(_ context.Context, publisher, name string) (catalog.Entry, error) {
	for _, entry := range slices.Backward(c.entries) {
		if entry.Publisher == publisher && entry.Name == name {
			return entry, nil
		}
	}
	return catalog.Entry{}, download.ErrNotFound
}

func (c fakeCatalog) List(context.Context, wire.CatalogFilter) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		if !slices.ContainsFunc(c.entries, func(entry catalog.Entry) bool { return !yield(entry, nil) }) && c.err != nil {
			yield(catalog.Entry{}, c.err)
		}
	}
}

// newClient returns a client of a tree that is also the name "a b/c?".
func newClient(t *testing.T, contents map[string]string) (*Client, manifest.CID) {
	directory, store := t.TempDir(), new(filestest.Store)
	for name, text := range contents {
		path := filepath.Join(directory, name)
		must(0, os.MkdirAll(filepath.Dir(path), 0o755))
		must(0, os.WriteFile(path, []byte(text), 0o644))
	}
	cid := must(ingest.PutPath(t.Context(), store, directory, ingest.PutOptions{})).CID
	names := fakeCatalog{entries: []catalog.Entry{{Publisher: "a b", Name: "c?", Edition: 1, CID: cid}}}
	return &Client{Resolver: files.NewResolver(store, 0), Catalog: names, HasConnected: func() bool { return true }}, cid
}

// collectAnswer returns the content of an answer, and its other messages.
func collectAnswer(t *testing.T, client *Client, request Request) (data []byte, messages []Message) {
	client.Serve(t.Context(), request, func(message Message) error {
		if message.Data == nil {
			messages = append(messages, message)
		}
		data = append(data, message.Data...)
		return nil
	})
	return data, messages
}

func TestLinksLeadBackToTheirItems(t *testing.T) {
	contents := map[string]string{"%41": "escaped", "A": "plain", " #x% ": "spaces", "lumen/a b/c": "nested"}
	client, cid := newClient(t, contents)
	found := map[string]string{}
	var visit func(link string)
	visit = func(link string) {
		_, messages := collectAnswer(t, client, Request{Method: "open", Text: "https://mirror.example/lumen/#" + link})
		item := messages[0].Item
		if item == nil || item.Link != link || !strings.HasPrefix(item.PermanentLink, "/lumen/"+cid.String()) {
			t.Fatalf("%s opens %+v, with the failure %+v", link, item, messages[0].Failure)
		}
		if item.IsDirectory {
			_, messages = collectAnswer(t, client, Request{Method: "list", Text: item.PermanentLink})
			for _, entry := range messages[0].Entries {
				visit(link + entry.Link)
			}
			return
		}
		var path string
		for _, parent := range item.Parents[1:] {
			path += parent.Name + "/"
		}
		data, _ := collectAnswer(t, client, Request{Method: "read", Text: item.PermanentLink})
		found[path+item.Name] = string(data)
	}
	visit("/lumen/a%20b/c%3F")
	if fmt.Sprint(found) != fmt.Sprint(contents) {
		t.Errorf("found %q, expected %q", found, contents)
	}
}

func TestReadReturnsItsRange(t *testing.T) {
	text := strings.Repeat("0123456789", 900_000)
	client, cid := newClient(t, map[string]string{"file": text})
	for header, expected := range map[string][2]int{
		"": {0, len(text)}, "bytes=5-14": {5, 15}, "bytes=-3": {len(text) - 3, len(text)}, "bytes=7-": {7, 7 + maxOpenRangeSize}, "bytes=8999999-": {len(text) - 1, len(text)},
	} {
		data, messages := collectAnswer(t, client, Request{Method: "read", Text: cid.String() + "/file", Range: header})
		content := Content{Length: int64(expected[1] - expected[0])}
		if header != "" {
			content.ContentRange = fmt.Sprintf("bytes %d-%d/%d", expected[0], expected[1]-1, len(text))
		}
		if len(messages) != 1 || *messages[0].Content != content || !bytes.Equal(data, []byte(text[expected[0]:expected[1]])) {
			t.Errorf("range %q gives %d bytes and %+v, expected %+v", header, len(data), messages, content)
		}
	}
	for _, header := range []string{"bytes=9000000-", "bytes=2-1", "bytes=0-1,4-5"} {
		if data, messages := collectAnswer(t, client, Request{Method: "read", Text: cid.String() + "/file", Range: header}); len(data) > 0 || messages[0].Failure == nil {
			t.Errorf("range %q gives %d bytes and no failure", header, len(data))
		}
	}
}

func TestCatalogHasTheLatestEditionsAndReportsWhatIsMissing(t *testing.T) {
	entries := []catalog.Entry{{Publisher: "p", Name: "b", Edition: 2}, {Publisher: "p", Name: "B", Edition: 1}, {Publisher: "p", Name: "b", Edition: 3, IsVoid: true}, {Publisher: "p", Name: "a", Edition: 1}}
	client := &Client{Catalog: fakeCatalog{entries: entries, err: catalog.ErrIncomplete}, HasConnected: func() bool { return true }}
	_, messages := collectAnswer(t, client, Request{Method: "catalog"})
	if rows := messages[0].Catalog.Rows; len(rows) != 2 || rows[0].Link != "/lumen/p/a" || rows[1].Entry != entries[0] {
		t.Errorf("rows are %+v, expected p/a and edition 2 of p/b", rows)
	}
	if failure := messages[len(messages)-1].Failure; failure == nil || !strings.Contains(failure.Cause, "entries may be missing") {
		t.Errorf("the failure is %+v", failure)
	}
	for index := range maxCatalogRows {
		entries = append(entries, catalog.Entry{Publisher: "q", Name: fmt.Sprint(index), Edition: 1})
	}
	client.Catalog = fakeCatalog{entries: entries}
	if _, messages = collectAnswer(t, client, Request{Method: "catalog"}); !messages[0].Catalog.IsTruncated || len(messages[0].Catalog.Rows) != maxCatalogRows {
		t.Errorf("got %d rows, expected %d and IsTruncated", len(messages[0].Catalog.Rows), maxCatalogRows)
	}
}

// silentFetcher fails when its context ends.
type silentFetcher struct{}

func (silentFetcher) StartFetch(ctx context.Context, _ download.Request) <-chan download.Result {
	results := make(chan download.Result, 1)
	context.AfterFunc(ctx, func() { results <- download.Result{Err: errors.Join(download.ErrTimeout, ctx.Err())} })
	return results
}

func TestClientWithoutPeersNamesTheCause(t *testing.T) {
	_, cid := newClient(t, map[string]string{"file": ""})
	for address, expected := range map[string]error{"192.0.2.1:4747": errNoPeers, "127.0.0.1:4747": errNoLoopbackPeers} {
		synctest.Test(t, func(t *testing.T) {
			network := &identity.Network{Bootstrap: []identity.BootstrapPeer{{Address: address}}}
			client := &Client{Network: network, Resolver: files.NewResolver(silentFetcher{}, 0), HasConnected: func() bool { return false }}
			if _, messages := collectAnswer(t, client, Request{Method: "open", Text: cid.String()}); messages[0].Failure.Detail != expected.Error() {
				t.Errorf("the failure is %+v, expected %q", messages[0].Failure, expected)
			}
		})
	}
}
