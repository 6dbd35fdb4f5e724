package files_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/upload"
)

type chunkList []upload.Result

func (l *chunkList) add(result upload.Result) { *l = append(*l, result) }

func openReader(t *testing.T, store *filestest.Store, cid manifest.CID) *files.Reader {
	resolver := files.NewResolver(store, 0)
	reader := must(resolver.Open(t.Context(), must(resolver.Stat(t.Context(), cid, ""))))
	t.Cleanup(func() { _ = reader.Close() })
	return reader
}

func TestFileRoundTrip(t *testing.T) {
	for size, chunkCount := range map[int]int{0: 1, 1: 1, chunk.MaxSize: 1, chunk.MaxSize + 1: 3, 2 * chunk.MaxSize: 3} {
		store, data := new(filestest.Store), filestest.MakeData(size, 1)
		var saved chunkList
		result := must(ingest.PutReader(t.Context(), store, bytes.NewReader(data), ingest.PutOptions{OnChunk: saved.add}))
		if result.Size != int64(size) || len(saved) != chunkCount || saved[chunkCount-1].Key != result.CID.Key {
			t.Fatalf("size %d: result %+v", size, result)
		}
		if chunkCount == 1 && result.CID != (manifest.CID{Key: chunk.Sum(data)}) {
			t.Fatalf("size %d: CID %s is not the hash of the file", size, result.CID)
		}
		destination := make(filestest.MemoryFile, size)
		if must(output.GetTo(t.Context(), store, result.CID, destination, output.GetOptions{})) != int64(size) || !bytes.Equal(destination, data) {
			t.Fatalf("size %d: GetTo wrote other bytes", size)
		}
		if count := len(store.TakeRequests()); count != chunkCount {
			t.Fatalf("size %d: %d fetches, expected %d", size, count, chunkCount)
		}
		if !bytes.Equal(must(io.ReadAll(openReader(t, store, result.CID))), data) {
			t.Fatalf("size %d: Reader returned other bytes", size)
		}
	}
}

// addRepeatedFile stores a file that repeats one full chunk.
func addRepeatedFile(store *filestest.Store, chunkCount int) manifest.CID {
	link := manifest.Link{CID: manifest.CID{Key: store.Add(make([]byte, chunk.MaxSize))}, Size: chunk.MaxSize}
	m := &manifest.Manifest{Type: manifest.TypeFile}
	for range chunkCount {
		m.Parts = append(m.Parts, manifest.Content{Link: link, Size: chunk.MaxSize})
	}
	return filestest.AddManifest(store, m).CID
}

type discardFile struct{}

func (discardFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func TestSlowChunkDoesNotBlockTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var inFlight, maxInFlight, startedCount int
		store := new(filestest.Store)
		store.BeforeFetch.Set(func(context.Context, download.Request) error {
			mutex.Lock()
			inFlight, startedCount = inFlight+1, startedCount+1
			maxInFlight = max(maxInFlight, inFlight)
			delay := time.Second
			if startedCount == 2 {
				delay = time.Minute
			}
			mutex.Unlock()
			time.Sleep(delay)
			mutex.Lock()
			defer mutex.Unlock()
			inFlight--
			return nil
		})
		start := time.Now()
		must(output.GetTo(t.Context(), store, contenttest.PutBytes(t, store, filestest.MakeData(36*chunk.MaxSize, 1)).CID, discardFile{}, output.GetOptions{}))
		if elapsed := time.Since(start); elapsed != time.Minute+time.Second || maxInFlight != 32 {
			t.Fatalf("took %v with %d chunks in flight", elapsed, maxInFlight)
		}
		requests := store.TakeRequests()[1:]
		for index, request := range requests {
			if !request.IsUnordered || request.FollowingBytes != int64(len(requests)-1-index)*chunk.MaxSize {
				t.Fatalf("request %d of %d is %+v", index, len(requests), request)
			}
		}
	})
}

func TestFetchErrorsKeepTheirType(t *testing.T) {
	for _, expected := range []error{download.ErrNotFound, download.ErrTimeout} {
		store := new(filestest.Store)
		store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
			if request.Size == chunk.MaxSize {
				return expected
			}
			return nil
		})
		cid := addRepeatedFile(store, 30)
		_, getErr := output.GetTo(t.Context(), store, cid, discardFile{}, output.GetOptions{})
		_, readErr := io.Copy(io.Discard, openReader(t, store, cid))
		if !errors.Is(getErr, expected) || !errors.Is(readErr, expected) {
			t.Fatalf("got %v and %v, expected %v", getErr, readErr, expected)
		}
		if _, err := output.GetTo(t.Context(), store, cid, discardFile{}, output.GetOptions{MaxSize: 1 << 20}); !errors.Is(err, output.ErrTooLarge) {
			t.Fatalf("got %v, expected ErrTooLarge", err)
		}
	}
}

func TestReaderMatchesBytesReader(t *testing.T) {
	store, data := new(filestest.Store), filestest.MakeData(2*chunk.MaxSize+12345, 3)
	reader, model := openReader(t, store, contenttest.PutBytes(t, store, data).CID), bytes.NewReader(data)
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 150 {
		offset, length := random.Int64N(int64(len(data))+100), 1+random.IntN(1<<random.IntN(23))
		actual, expected := make([]byte, length), make([]byte, length)
		var count, expectedCount int
		var err, expectedErr error
		switch random.IntN(5) {
		case 0:
			must(reader.Seek(offset, io.SeekStart))
			must(model.Seek(offset, io.SeekStart))
		case 1:
			count, expectedCount = int(must(reader.Seek(int64(length%999), io.SeekCurrent))), int(must(model.Seek(int64(length%999), io.SeekCurrent)))
		case 2:
			reader.SetReadAheadLimit(offset)
		case 3:
			count, err = reader.ReadAt(actual, offset)
			expectedCount, expectedErr = model.ReadAt(expected, offset)
		default:
			count, err = io.ReadFull(reader, actual)
			expectedCount, expectedErr = io.ReadFull(model, expected)
		}
		if count != expectedCount || !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
			t.Fatalf("step %d: got %d, %v, expected %d, %v", step, count, err, expectedCount, expectedErr)
		}
	}
}

func TestRangeFetchesOnlyItsBlocks(t *testing.T) {
	store := new(filestest.Store)
	reader := openReader(t, store, addRepeatedFile(store, 100))
	store.TakeRequests()
	must(reader.Seek(50*chunk.MaxSize-10, io.SeekStart))
	reader.SetReadAheadLimit(50*chunk.MaxSize + 20)
	must(io.CopyN(io.Discard, reader, 30))
	if requests := store.TakeRequests(); len(requests) != 2 || requests[0].Length != chunk.BlockSize || requests[1].Length != chunk.BlockSize {
		t.Fatalf("requests %+v", requests)
	}
}

func TestCanceledCallerDoesNotFailAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(filestest.Store)
		store.BeforeFetch.Set(func(context.Context, download.Request) error {
			time.Sleep(time.Minute)
			return nil
		})
		resolver, cid := files.NewResolver(store, 0), addRepeatedFile(store, 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { _, _ = resolver.Stat(ctx, cid, "") }()
		synctest.Wait()
		if _, err := resolver.Stat(t.Context(), cid, ""); err != nil {
			t.Fatal(err)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
