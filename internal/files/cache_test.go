package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
)

func openPath(t testing.TB, resolver *files.Resolver, cid manifest.CID, path string) *files.Reader {
	return must(resolver.Open(t.Context(), must(resolver.Stat(t.Context(), cid, path))))
}

// comparingWriter consumes expected, and takes delay for each write.
type comparingWriter struct {
	expected []byte
	delay    time.Duration
	onWrite  func()
}

func (w *comparingWriter) Write(data []byte) (int, error) {
	if !bytes.HasPrefix(w.expected, data) {
		return 0, fmt.Errorf("wrong bytes, %d before the end", len(w.expected))
	}
	w.expected = w.expected[len(data):]
	time.Sleep(w.delay)
	if w.onWrite != nil {
		w.onWrite()
	}
	return len(data), nil
}

func getSmallFilePath(index int) string { return fmt.Sprintf("%04d/%06d", index/100, index) }

// addSmallFiles stores data as a tree of files of fileSize bytes, 100 in each directory.
func addSmallFiles(store *filestest.Store, data []byte, fileSize int) manifest.CID {
	builder := manifest.NewDirectoryBuilder(func(_ manifest.CID, data []byte, _ []manifest.Link) error {
		store.Add(data)
		return nil
	})
	fileCount := len(data) / fileSize
	for index := 0; index < fileCount; index += 100 {
		must(0, builder.Add(manifest.Entry{Position: manifest.Position{Name: path.Dir(getSmallFilePath(index))}, Type: manifest.EntryDirectory}, nil))
	}
	for index := range fileCount {
		name := getSmallFilePath(index)
		must(0, builder.Add(manifest.Entry{Position: manifest.Position{Directory: path.Dir(name), Name: path.Base(name)}}, data[index*fileSize:][:fileSize]))
	}
	return must(builder.Finish()).Link.CID
}

func TestReadersOfOneFileShareItsBlocks(t *testing.T) {
	for name, stagger := range map[string]time.Duration{"together": 0, "staggered": 30 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, data := filestest.NewDelayedStore(), filestest.MakeData(3*chunk.MaxSize+1, 1)
				cid, resolver := contenttest.PutBytes(t, store, data).CID, files.NewMemory(24<<20).NewResolver(store, 0)
				var readers sync.WaitGroup
				for index := range 64 {
					readers.Go(func() {
						time.Sleep(time.Duration(index) * stagger)
						reader := openPath(t, resolver, cid, "")
						defer reader.Close()
						if count, err := reader.WriteTo(&comparingWriter{expected: data}); err != nil || count != int64(len(data)) {
							t.Errorf("read %d bytes: %v", count, err)
						}
					})
				}
				readers.Wait()
				filestest.RequireBlockCount(t, store, chunk.CountBlocks(len(data)))
				files.RequireNothingReserved(t, resolver.GetMemory())
			})
		})
	}
}

func TestReadersOfEverySpeedStayWithinTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount, rangeSize = 12, 6 << 20
		store, data := filestest.NewDelayedStore(), filestest.MakeData(readerCount*rangeSize, 2)
		cid, resolver := contenttest.PutBytes(t, store, data).CID, files.NewMemory(files.MinMemoryLimit).NewResolver(store, 0)
		checkMemory := func() {
			if used := resolver.GetMemory().GetUsedBytes(); used > files.MinMemoryLimit {
				t.Errorf("%d bytes are in use", used)
			}
		}
		var readers sync.WaitGroup
		for index := range int64(readerCount) {
			reader := openPath(t, resolver, cid, "")
			must(reader.Seek(index*rangeSize, io.SeekStart))
			reader.SetReadAheadLimit((index + 1) * rangeSize)
			destination := &comparingWriter{expected: data[index*rangeSize:], delay: time.Duration(index*index) * time.Millisecond, onWrite: checkMemory}
			readers.Go(func() {
				defer reader.Close()
				must(io.CopyN(destination, reader, rangeSize))
			})
			synctest.Wait()
		}
		readers.Wait()
		filestest.RequireBlockCount(t, store, chunk.CountBlocks(len(data)))
		files.RequireNothingReserved(t, resolver.GetMemory())
	})
}

func TestShortReadsOfManyOpenFilesTakeLittleMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount = 200
		store, data := filestest.NewDelayedStore(), filestest.MakeData(8*chunk.MaxSize, 3)
		cid, resolver := contenttest.PutBytes(t, store, data).CID, files.NewResolver(store, 0)
		for index := range int64(readerCount) {
			reader := openPath(t, resolver, cid, "")
			must(reader.Seek(index*2*files.MinRangeSize, io.SeekStart))
			must(io.ReadFull(reader, make([]byte, 512)))
		}
		filestest.RequireBlockCount(t, store, readerCount*files.MinRangeSize/chunk.BlockSize)
		// The files are still open, but idle.
		files.RequireNothingReserved(t, resolver.GetMemory())
	})
}

func TestStalledTransfersBlockNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data, memory := filestest.NewDelayedStore(), filestest.MakeData(4*chunk.MaxSize, 4), files.NewMemory(files.MinMemoryLimit)
		cid := contenttest.PutBytes(t, store, data).CID
		stalled := new(filestest.Store)
		stalled.BeforeSave.Set(func(ctx context.Context, _ chunk.Key) error {
			<-ctx.Done()
			return ctx.Err()
		})
		for range 4 {
			go func() {
				_, _ = ingest.PutReader(t.Context(), stalled, bytes.NewReader(data), ingest.PutOptions{Memory: memory})
			}()
		}
		synctest.Wait()
		must(output.GetTo(t.Context(), store, cid, discardFile{}, output.GetOptions{Memory: memory}))
		must(openPath(t, memory.NewResolver(store, 0), cid, "").WriteTo(&comparingWriter{expected: data}))
	})
}

func TestRandomSmallFilesFetchOnlyTheirBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, fileSize = 2000, 20_000
		store, data := filestest.NewDelayedStore(), filestest.MakeData(fileCount*fileSize, 5)
		cid, resolver := addSmallFiles(store, data, fileSize), files.NewResolver(store, 0)
		random, blocks := rand.New(rand.NewPCG(1, 2)), make(map[files.Extent]bool)
		for range 600 {
			index := random.IntN(fileCount)
			reader := openPath(t, resolver, cid, getSmallFilePath(index))
			must(reader.WriteTo(&comparingWriter{expected: data[index*fileSize:]}))
			content := reader.GetItem().Content
			for block := content.Offset / chunk.BlockSize; block < chunk.CountBlocks(content.Offset+fileSize); block++ {
				blocks[files.Extent{Link: content.Link, Offset: block}] = true
			}
		}
		filestest.RequireBlockCount(t, store, len(blocks))
	})
}

func TestTraversalIsPrefetched(t *testing.T) {
	for _, fileSize := range []int{4000, 700_000} {
		for _, workerCount := range []int{1, 8} {
			synctest.Test(t, func(t *testing.T) {
				store, data := filestest.NewDelayedStore(), filestest.MakeData(28_000_000, 6)
				cid, resolver := addSmallFiles(store, data, fileSize), files.NewResolver(store, 0)
				start := time.Now()
				var requests errgroup.Group
				requests.SetLimit(workerCount)
				for index := range len(data) / fileSize {
					requests.Go(func() error {
						// As in the gateway, the context ends with each request.
						ctx, cancel := context.WithCancel(t.Context())
						defer cancel()
						_, err := (&comparingWriter{expected: data[index*fileSize:]}).Write(must(fs.ReadFile(resolver.FS(ctx, cid), getSmallFilePath(index))))
						return err
					})
				}
				must(0, requests.Wait())
				roundTripCount := int(time.Since(start) / filestest.TestRoundTrip)
				t.Logf("%d files of %d bytes, %d at a time: %d round trips", len(data)/fileSize, fileSize, workerCount, roundTripCount)
				if roundTripCount > 12 {
					t.Error("expected at most 12 round trips")
				}
				filestest.RequireBlockCount(t, store, chunk.CountBlocks(len(data)))
				files.RequireNothingReserved(t, resolver.GetMemory())
			})
		}
	}
}

func TestSequentialReadAtIsPrefetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := filestest.NewDelayedStore(), filestest.MakeData(4*chunk.MaxSize, 7)
		reader := openReader(t, store, contenttest.PutBytes(t, store, data).CID)
		start := time.Now()
		must(io.Copy(&comparingWriter{expected: data}, io.NewSectionReader(reader, 0, reader.Size())))
		if elapsed := time.Since(start); elapsed > 12*filestest.TestRoundTrip {
			t.Errorf("took %v, expected at most 12 round trips", elapsed)
		}
		filestest.RequireBlockCount(t, store, chunk.CountBlocks(len(data)))
	})
}

func TestRepeatedChunkIsFetchedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := filestest.NewDelayedStore()
		cid := addRepeatedFile(store, 50)
		must(output.GetTo(t.Context(), store, cid, discardFile{}, output.GetOptions{}))
		filestest.RequireBlockCount(t, store, chunk.MaxBlockCount)
		must(openReader(t, store, cid).WriteTo(io.Discard))
		filestest.RequireBlockCount(t, store, chunk.MaxBlockCount)
	})
}

func TestFalseChunkSizeFailsNoOtherReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := filestest.NewDelayedStore(), []byte("data")
		resolver := files.NewResolver(store, 0)
		var readers sync.WaitGroup
		for _, size := range []int{9, len(data), 2} {
			link := manifest.Link{CID: manifest.CID{Key: store.Add(data)}, Size: size}
			cid := filestest.AddManifest(store, &manifest.Manifest{Type: manifest.TypeFile, Parts: []manifest.Content{{Link: link, Size: int64(size)}}}).CID
			readers.Go(func() {
				if _, err := io.ReadAll(openPath(t, resolver, cid, "")); errors.Is(err, manifest.ErrInvalid) != (size != len(data)) {
					t.Errorf("size %d: got %v", size, err)
				}
			})
		}
		readers.Wait()
	})
}

// BenchmarkReadSmallFiles has no network, so it shows the cost of resolving and reading each file.
func BenchmarkReadSmallFiles(b *testing.B) {
	const fileCount, fileSize = 50_000, 4 << 10
	store := new(filestest.Store)
	cid := addSmallFiles(store, filestest.MakeData(fileCount*fileSize, 1), fileSize)
	for b.Loop() {
		view := files.NewResolver(store, 0).FS(b.Context(), cid)
		for index := range fileCount {
			must(fs.ReadFile(view, getSmallFilePath(index)))
		}
	}
}
