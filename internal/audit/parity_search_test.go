package audit_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
)

// interruptedFinder fails each search before endTime.
type interruptedFinder struct {
	contenttest.ProtectedFile
	endTime time.Time
}

func (f interruptedFinder) FindParityLists(ctx context.Context, query parity.Query) ([]parity.Ref, error) {
	if time.Now().Before(f.endTime) {
		return nil, download.ErrTimeout
	}
	return f.Store.FindParityLists(ctx, query)
}

func TestFailedParitySearchIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		f.RemoveAll(f.Members[0])
		finder := interruptedFinder{ProtectedFile: f, endTime: time.Now().Add(12 * time.Second)}
		if err := getBytes(t, finder, f.CID, "", f.Data); err != nil || time.Since(finder.endTime) > 6*time.Second {
			t.Errorf("get returned %v, %v after the outage", err, time.Since(finder.endTime))
		}
		finder.endTime = time.Now().Add(time.Hour)
		if files, err := contenttest.RunAudit(t, files.NewResolver(finder, 0), f.Store, f.CID, "", false); !errors.Is(err, download.ErrTimeout) {
			t.Errorf("without a search, the audit returned %+v, %v", files, err)
		}
	})
}

func TestUnansweredParitySearchIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		options := ingest.PutOptions{Publisher: cluster.Publisher, Network: cluster.Network.ID}
		cid := must(ingest.PutReader(t.Context(), cluster.AddClient(nodetest.Options{}), bytes.NewReader(filestest.MakeData(chunk.MaxSize+1, 5)), options)).CID
		for _, reader := range []*nodetest.Member{cluster.Nodes[0], cluster.AddClient(nodetest.Options{})} {
			for step := range 20 {
				outage, isExhaustive := time.Duration(1+step/2)*3*time.Second, step%2 == 0
				reader.SetCutOff(true)
				time.AfterFunc(outage, func() { reader.SetCutOff(false) })
				if found, err := reader.FindParityLists(t.Context(), parity.Query{Manifest: cid.Key, IsExhaustive: isExhaustive}); len(found) == 0 && err == nil {
					t.Errorf("outage %v, isExhaustive %t: the search found that there is no parity", outage, isExhaustive)
				}
				time.Sleep(2 * time.Minute)
			}
		}
	})
}

func TestEmptySearchDoesNotHideLaterParity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		lists := must(f.List.Encode())
		f.RemoveAll(append(f.Lists, f.Members[0])...)
		resolver := files.NewResolver(f, 0)
		reader := must(resolver.Open(t.Context(), must(resolver.Stat(t.Context(), f.CID, ""))))
		defer reader.Close()
		f.BeforeFetch.Set(nil) // Absent chunks are denied at once.
		if _, err := reader.ReadAt(make([]byte, 10), 0); !errors.Is(err, download.ErrNotFound) {
			t.Fatalf("without lists, got %v", err)
		}
		f.Add(lists[0])
		if _, err := reader.ReadAt(make([]byte, 10), 0); err != nil {
			t.Fatalf("with a list, got %v", err)
		}
	})
}

// oldestFirstFinder returns a few candidates at a time, as nodes do, in the worst order.
type oldestFirstFinder struct{ *moderatedStore }

func (f oldestFirstFinder) FindParityLists(ctx context.Context, query parity.Query) ([]parity.Ref, error) {
	found, err := f.Store.FindParityLists(ctx, query)
	slices.SortStableFunc(found, func(a, b parity.Ref) int { return a.Size - b.Size })
	return found[:min(len(found), 4)], err
}

func TestManyTakedownsDoNotHideTheNewestParity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, size = 13, manifest.MaxPackedSize + 1
		store, contents := oldestFirstFinder{newModeratedStore()}, make(map[string][]byte)
		for index := range fileCount {
			contents[fmt.Sprint(index)] = contenttest.GetProtectedData()[index*size:][:size]
		}
		cid := contenttest.PutContents(t, store, contents)
		for index := 2; index < fileCount; index++ {
			store.takeDown(t, cid, fmt.Sprint(index))
			must(audit.ReplaceBlockedParity(t.Context(), files.NewResolver(store, 0), cid, store.getBlocklist(), store, ingest.PutOptions{}))
		}
		store.Remove(chunk.Sum(contents["0"]))
		if data, err := fs.ReadFile(files.NewResolver(store, 0).FS(t.Context(), cid), "0"); !bytes.Equal(data, contents["0"]) {
			t.Errorf("the read failed: %v", err)
		}
		if health := must(contenttest.RunAudit(t, files.NewResolver(store, 0), store.Store, cid, "0", false))["0"]; health.Margin != 1 {
			t.Errorf("got %+v, expected margin 1", health)
		}
	})
}

func TestParityReplacementReportsUnavailableLists(t *testing.T) {
	store, builder := contenttest.BuildPagedParity()
	root := []byte("manifest")
	scope, lists := manifest.CID{Key: chunk.Sum(root), IsManifest: true}, must(builder.Finish(root))
	page := must(parity.DecodeList(lists[0])).Pages[0]
	for name, copies := range map[string][]chunk.Key{"list": {store.Add(lists[0]), store.Add(lists[1])}, "page": {page[0].Key, page[1].Key}} {
		for unavailableCount, expected := range []error{nil, nil, download.ErrTimeout} {
			store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
				if slices.Contains(copies[:unavailableCount], request.Key) {
					return download.ErrTimeout
				}
				return nil
			})
			if _, err := audit.ReplaceBlockedParity(t.Context(), files.NewResolver(store, 0), scope, nil, store, ingest.PutOptions{}); !errors.Is(err, expected) {
				t.Errorf("with %d copies of a %s unavailable, got %v, expected %v", unavailableCount, name, err, expected)
			}
		}
	}
}

func TestRepeatedParityReplacementSavesTheAbsentCopyOfItsList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2 << 20
		store, contents := newModeratedStore(), make(map[string][]byte)
		for index := range 5 {
			contents[fmt.Sprint(index)] = contenttest.GetProtectedData()[index*size:][:size]
		}
		cid := contenttest.PutContents(t, store, contents)
		query := parity.Query{Manifest: cid.Key, IsExhaustive: true}
		query.Known = must(store.FindParityLists(t.Context(), query))
		store.takeDown(t, cid, "0")
		replaceParity := func() (int64, error) {
			return audit.ReplaceBlockedParity(t.Context(), files.NewResolver(store, 0), cid, store.getBlocklist(), store, ingest.PutOptions{})
		}
		must(replaceParity())
		absent := must(store.FindParityLists(t.Context(), query))[0]
		store.Remove(absent.Key)

		store.BeforeSave.Set(func(context.Context, chunk.Key) error { return download.ErrTimeout })
		if _, err := replaceParity(); !errors.Is(err, download.ErrTimeout) {
			t.Errorf("got %v while saves fail, expected download.ErrTimeout", err)
		}
		store.BeforeSave.Set(nil)
		for _, expectedBytes := range []int{absent.Size, 0} {
			savedBytes := must(replaceParity())
			if _, isStored := store.Get(absent.Key); !isStored || savedBytes != int64(expectedBytes) {
				t.Errorf("saved %d bytes, expected %d; the copy is stored: %t", savedBytes, expectedBytes, isStored)
			}
		}
	})
}
