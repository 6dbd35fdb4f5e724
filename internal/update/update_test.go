package update_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func writeTree(t *testing.T, contents map[string]string) string {
	directory := t.TempDir()
	for name, content := range contents {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		must(0, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	return directory
}

// putOnto adds contents to test/site, or to the directory options.Onto in it.
func putOnto(a *archivetest.Archive, client *archivetest.Client, contents map[string]string, options lumen.PutOptions) (lumen.PutResult, error) {
	options.Publisher, options.AllowOwnerOnly, options.Onto = a.Publisher, true, "test/site/"+options.Onto
	if contents == nil {
		return client.PutPath(a.T.Context(), "", options)
	}
	return client.PutPath(a.T.Context(), writeTree(a.T, contents), options)
}

func requireLatest(a *archivetest.Archive, client *archivetest.Client, expected map[string]string) {
	a.T.Helper()
	tree, actual := client.FS(a.T.Context(), must(client.ResolveName(a.T.Context(), "test", "site")).CID), make(map[string]string)
	must(0, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			actual[path] = string(must(fs.ReadFile(tree, path)))
		}
		return err
	}))
	if !maps.Equal(actual, expected) {
		a.T.Fatalf("the latest edition has %.40q, expected %.40q", actual, expected)
	}
}

// faultyBackend calls its hooks, if they are set, before the operations that they are named after.
type faultyBackend struct {
	backend.Backend
	beforeSave  filestest.Hook[func(data []byte) error]
	beforeWrite filestest.Hook[func() error]
	fetchCount  atomic.Int64
}

func (b *faultyBackend) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	b.fetchCount.Add(1)
	return b.Backend.StartFetch(ctx, request)
}

func (b *faultyBackend) SaveChunk(ctx context.Context, data []byte, publisher *lumen.Publisher) (upload.Result, error) {
	if beforeSave := b.beforeSave.Get(); beforeSave != nil {
		if err := beforeSave(data); err != nil {
			return upload.Result{}, err
		}
	}
	return b.Backend.SaveChunk(ctx, data, publisher)
}

func (b *faultyBackend) WriteCatalogEntry(ctx context.Context, write catalog.Write) error {
	if beforeWrite := b.beforeWrite.Get(); beforeWrite != nil {
		if err := beforeWrite(); err != nil {
			return err
		}
	}
	return b.Backend.WriteCatalogEntry(ctx, write)
}

func newFaultyClient(a *archivetest.Archive) (*archivetest.Client, *faultyBackend) {
	faulty := &faultyBackend{Backend: a.AddClient(nodetest.Options{}).Node}
	return archivetest.NewClient(a.Network, faulty, 0), faulty
}

func TestUpdateChangesPaths(t *testing.T) {
	archivetest.Run(t, 6, nil, func(t *testing.T, a *archivetest.Archive) {
		client, faulty := newFaultyClient(a)
		contents := map[string]string{"README": "1", "café/a": "2", "café/b/c": "3", "old": "4"}
		must(putOnto(a, client, contents, lumen.PutOptions{Metadata: map[string]string{"title": "T", "date": "1921", "license": "CC0"}}))

		faulty.beforeSave.Set(func([]byte) error { return errors.New("a chunk was sent") })
		for _, test := range []struct {
			contents map[string]string
			options  lumen.PutOptions
			expected error
		}{
			{map[string]string{"café": "file"}, lumen.PutOptions{}, lumen.ErrPathConflict},
			{map[string]string{"old/a": "x"}, lumen.PutOptions{}, lumen.ErrPathConflict},
			{map[string]string{"a": "x"}, lumen.PutOptions{Onto: "old"}, lumen.ErrPathConflict},
			{map[string]string{"ReadMe": "x"}, lumen.PutOptions{}, lumen.ErrPathConflict},
			{map[string]string{"a": "x"}, lumen.PutOptions{Onto: "CAFE\u0301"}, lumen.ErrPathConflict},
			{map[string]string{".env": "x"}, lumen.PutOptions{}, lumen.ErrLikelySecret},
			{map[string]string{"a": "x"}, lumen.PutOptions{Remove: []string{"absent"}}, lumen.ErrPathNotFound},
			{nil, lumen.PutOptions{Onto: "café", Remove: []string{"old"}}, lumen.ErrPathNotFound},
			{nil, lumen.PutOptions{Onto: "café", Remove: []string{""}}, lumen.ErrInvalidUpdate},
			{nil, lumen.PutOptions{Remove: []string{"/"}}, lumen.ErrInvalidUpdate},
			{nil, lumen.PutOptions{Onto: "../other"}, lumen.ErrInvalidUpdate},
		} {
			if _, err := putOnto(a, client, test.contents, test.options); !errors.Is(err, test.expected) {
				t.Errorf("%q onto %q without %q: %v; expected %v", test.contents, test.options.Onto, test.options.Remove, err, test.expected)
			}
		}
		for onto, expected := range map[string]error{
			"test/absent/a": lumen.ErrNotFound, "test/site@1/a": lumen.ErrInvalidUpdate, "other/site/a": lumen.ErrRefused,
			"test/site": lumen.ErrInvalidUpdate, a.CID.String(): lumen.ErrInvalidUpdate, "test/site/id_rsa": lumen.ErrLikelySecret,
		} {
			if _, err := client.Put(t.Context(), strings.NewReader("x"), lumen.PutOptions{Publisher: a.Publisher, Onto: onto}); !errors.Is(err, expected) {
				t.Errorf("a stream onto %s: %v; expected %v", onto, err, expected)
			}
		}

		added := map[string]string{"a": "5", "b": "file", "new/d": ""}
		options := lumen.PutOptions{Onto: "café", Remove: []string{"b", "/old"}, Metadata: map[string]string{"date": "1922", "license": ""}, DryRun: true}
		preview := must(putOnto(a, client, added, options))
		faulty.beforeSave.Set(nil)
		options.DryRun, options.ReceiptDirectory = false, t.TempDir()
		result := must(putOnto(a, client, added, options))
		if changes := result.Update; result.CID != preview.CID || *changes != *preview.Update || changes.AddedCount != 2 || changes.ReplacedCount != 2 || changes.RemovedCount != 2 {
			t.Errorf("result %+v with %+v, preview %+v; expected equal ones, with 2 changes of each kind", result, changes, preview)
		}
		if repeated := must(putOnto(a, client, added, options)); repeated.Edition != result.Edition || repeated.CID != result.CID {
			t.Errorf("the repetition gave %+v, expected %+v", repeated, result)
		}
		bundle := must(lumen.OpenReceipts(options.ReceiptDirectory, a.Network, result.CID))
		defer bundle.Close()
		lines := bytes.SplitAfter(must(io.ReadAll(bundle)), []byte("\n"))
		if summary := must(lumen.VerifyReceipts(a.Network, bytes.NewReader(bytes.Join(lines, nil)))); summary.ChunkCount != 2 || !summary.Base.IsManifest {
			t.Errorf("the receipts prove %+v, expected a pack and a root", summary)
		}
		for index := range len(lines) - 1 {
			if _, err := lumen.VerifyReceipts(a.Network, bytes.NewReader(bytes.Join(slices.Delete(slices.Clone(lines), index, index+1), nil))); err == nil {
				t.Errorf("the bundle is valid without line %d", index+1)
			}
		}

		must(client.Put(t.Context(), strings.NewReader("6"), lumen.PutOptions{Publisher: a.Publisher, Onto: "test/site/x/y/stream"}))
		must(putOnto(a, client, map[string]string{"Readme": "7"}, lumen.PutOptions{Remove: []string{"README"}}))
		must(putOnto(a, client, map[string]string{"readme": "8"}, lumen.PutOptions{Include: []string{"readme"}}))
		must(putOnto(a, client, nil, lumen.PutOptions{Remove: []string{"café/new/"}}))
		requireLatest(a, client, map[string]string{"Readme": "7", "readme": "8", "café/a": "5", "café/b": "file", "x/y/stream": "6"})
		if metadata := must(client.ResolveName(t.Context(), "test", "site")).Metadata.ToMap(); !maps.Equal(metadata, map[string]string{"title": "T", "date": "1922"}) {
			t.Errorf("the metadata is %v, expected the title and the new date", metadata)
		}
	})
}

func TestConcurrentUpdatesLoseNoFile(t *testing.T) {
	archivetest.Run(t, 6, nil, func(t *testing.T, a *archivetest.Archive) {
		expected := make(map[string]string)
		var writers sync.WaitGroup
		for index := range 4 {
			client, name := a.NewClient(), fmt.Sprint("writer", index)
			expected[name] = name
			writers.Go(func() { must(putOnto(a, client, map[string]string{name: name}, lumen.PutOptions{})) })
		}
		writers.Wait()

		// One writer stalls between its reservation and its entry, while another publishes a higher edition.
		slow, faulty := newFaultyClient(a)
		other := a.NewClient()
		faulty.beforeWrite.Set(sync.OnceValue(func() error {
			_, err := putOnto(a, other, map[string]string{"fast": "1"}, lumen.PutOptions{})
			return err
		}))
		must(putOnto(a, slow, map[string]string{"slow": "2"}, lumen.PutOptions{}))

		faulty.beforeWrite.Set(func() error { return lumen.ErrTimeout })
		if _, err := putOnto(a, slow, map[string]string{"interrupted": "3"}, lumen.PutOptions{}); !errors.Is(err, lumen.ErrTimeout) {
			t.Fatalf("the interrupted update returned %v", err)
		}
		must(putOnto(a, other, map[string]string{"interrupted": "3"}, lumen.PutOptions{}))
		maps.Copy(expected, map[string]string{"fast": "1", "slow": "2", "interrupted": "3"})
		requireLatest(a, other, expected)
	})
}

func TestUpdateKeepsParity(t *testing.T) {
	archivetest.RunWithoutRebuild(t, 6, archivetest.GroupSizes, func(t *testing.T, a *archivetest.Archive) {
		client, faulty := newFaultyClient(a)
		a.TakeDown("a")
		a.RevokePublisher()
		a.Publisher = must(lumen.IssuePublisher(a.Network, a.Root, "test"))

		faulty.beforeSave.Set(func(data []byte) error {
			if parity.HasListHeader(data) {
				return &upload.RefusedError{Cause: upload.CauseFull}
			}
			return nil
		})
		added := map[string]string{"new": "content"}
		if _, err := putOnto(a, client, added, lumen.PutOptions{}); !errors.Is(err, lumen.ErrRefused) || must(client.ResolveName(t.Context(), "test", "site")).CID != a.CID {
			t.Fatalf("without space for its lists, the update returned %v; expected a refusal, and no edition", err)
		}
		faulty.beforeSave.Set(nil)
		if result := must(putOnto(a, client, added, lumen.PutOptions{})); result.ParityErr != nil || !result.Update.IsBaseRevoked {
			t.Fatalf("result %+v with %+v; expected parity, and a revoked base", result, result.Update)
		}
		a.CID = must(putOnto(a, client, nil, lumen.PutOptions{Remove: []string{"e"}})).CID
		delete(a.Contents, "e")
		a.Contents["new"] = []byte(added["new"])
		a.RequireMargin(lumen.CheckOptions{Path: "b"}, 1)
		a.RequireMargin(lumen.CheckOptions{Path: "new"}, 2)
		a.WithholdChunks(chunk.Sum(a.Contents["b"]), chunk.Sum(a.Contents["new"]), a.CID.Key)
		a.RequireBlocked(a.NewClient(), "a")
	})
}

func TestNodesRebuildAddedChunk(t *testing.T) {
	archivetest.Run(t, 6, map[string]int{"a": 4<<20 + 1}, func(t *testing.T, a *archivetest.Archive) {
		a.Contents["new"] = a.MakeData(2000)
		must(putOnto(a, a.NewClient(), map[string]string{"new": string(a.Contents["new"])}, lumen.PutOptions{}))
		must(putOnto(a, a.NewClient(), map[string]string{"later": "x"}, lumen.PutOptions{}))
		for _, member := range a.Nodes {
			must(0, member.Close())
		}
		for _, path := range a.ListReplicaPaths("new") {
			must(0, os.Remove(path))
		}
		for _, member := range a.Nodes {
			a.Start(member)
		}
		for deadline := time.Now().Add(time.Hour); len(a.ListReplicaPaths("new")) < lumen.ReplicaCount && time.Now().Before(deadline); {
			time.Sleep(time.Second)
		}
		a.RequireIntactReplicas("new", lumen.ReplicaCount)
	})
}

// The files of two packs alternate.
func TestDownloadFetchesEachPackOnce(t *testing.T) {
	const entryCount, fileSize = 200, 2000
	archivetest.Run(t, 6, nil, func(t *testing.T, a *archivetest.Archive) {
		client, expected := a.NewClient(), make(map[string]string)
		for first := range 2 {
			contents := make(map[string]string)
			for index := first; index < entryCount; index += 2 {
				contents[fmt.Sprintf("%03d", index)] = string(a.MakeData(fileSize))
			}
			a.CID = must(putOnto(a, client, contents, lumen.PutOptions{})).CID
			maps.Copy(expected, contents)
		}
		reader, faulty := newFaultyClient(a)
		output := filepath.Join(t.TempDir(), "output")
		must(reader.GetPath(t.Context(), a.CID, output, lumen.GetOptions{}))
		for name, content := range expected {
			if string(must(os.ReadFile(filepath.Join(output, name)))) != content {
				t.Fatalf("%s has other content", name)
			}
		}
		if count := faulty.fetchCount.Load(); count > 10 {
			t.Errorf("%d fetches for a root and 2 packs, expected at most 10", count)
		}
	})
}
