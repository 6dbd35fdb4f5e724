package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	packedFileSize, packedFileCount = 50_000, 60
	failedFileName                  = "30"
)

// smallFileTree is a store with a tree of small files. failedFileName is in the chunk packKey, from failedOffset on.
type smallFileTree struct {
	*filestest.Store
	cid          manifest.CID
	packKey      chunk.Key
	failedOffset int
	contents     map[string][]byte
	isTakenDown  atomic.Bool
}

func putSmallFileTree(t *testing.T) *smallFileTree {
	data := filestest.MakeData(packedFileCount*packedFileSize, 5)
	tree := &smallFileTree{Store: filestest.NewFailingStore(), contents: make(map[string][]byte)}
	for index := range packedFileCount {
		tree.contents[fmt.Sprintf("%02d", index)] = data[index*packedFileSize:][:packedFileSize]
	}
	tree.cid = contenttest.PutContents(t, tree, tree.contents)
	content := must(files.NewResolver(tree, 0).Stat(t.Context(), tree.cid, failedFileName)).Content
	tree.packKey, tree.failedOffset = content.Link.CID.Key, content.Offset
	return tree
}

func (p *smallFileTree) GetBlocked(context.Context, ...chunk.Key) ([]takedown.Ranges, error) {
	if !p.isTakenDown.Load() {
		return nil, nil
	}
	return []takedown.Ranges{{takedown.NewRange(p.packKey, p.failedOffset, p.failedOffset+packedFileSize)}}, nil
}

// scheduleTakedown takes failedFileName down during the first fetch of the block at triggerIndex, which then times out.
func (p *smallFileTree) scheduleTakedown(triggerIndex int) {
	p.BeforeBlock.Set(func(ctx context.Context, key chunk.Key, index int) error {
		if key != p.packKey || index != triggerIndex || p.isTakenDown.Swap(true) {
			return nil
		}
		rpc.Sleep(ctx, download.DefaultTimeout)
		return download.ErrTimeout
	})
}

// readInOrder expects only failedFileName to fail, with expectedErr. It returns the longest read of another file.
func (p *smallFileTree) readInOrder(t *testing.T, view fs.FS, expectedErr error) (maxDuration time.Duration) {
	t.Helper()
	for _, name := range slices.Sorted(maps.Keys(p.contents)) {
		startTime := time.Now()
		switch data, err := fs.ReadFile(view, name); {
		case name == failedFileName && errors.Is(err, expectedErr):
		case name == failedFileName || err != nil || !bytes.Equal(data, p.contents[name]):
			t.Fatalf("%s: got %d bytes and error %v", name, len(data), err)
		default:
			maxDuration = max(maxDuration, time.Since(startTime))
		}
		synctest.Wait() // The prefetch starts.
	}
	time.Sleep(time.Minute) // It ends.
	return maxDuration
}

func TestDamagedBlockInAPrefetchFailsNoOtherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := putSmallFileTree(t)
		tree.IsDamaged.Set(func(key chunk.Key, index int) bool {
			return key == tree.packKey && index == tree.failedOffset/chunk.BlockSize+1
		})
		if duration := tree.readInOrder(t, files.NewResolver(tree, 0).FS(t.Context(), tree.cid), download.ErrTimeout); duration > time.Second {
			t.Errorf("an intact file took %v, expected at most 1 s", duration)
		}
	})
}

func TestTakedownDuringAPrefetchBlocksNoOtherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := putSmallFileTree(t)
		tree.scheduleTakedown(tree.failedOffset/chunk.BlockSize - 1)
		tree.readInOrder(t, files.NewResolver(tree, 0).FS(t.Context(), tree.cid), takedown.ErrBlocked)
	})
}

func TestTakedownDuringADownloadSkipsNoOtherFile(t *testing.T) {
	for _, triggerIndex := range []int{0, 10} {
		synctest.Test(t, func(t *testing.T) {
			tree, destination := putSmallFileTree(t), filepath.Join(t.TempDir(), "output")
			tree.scheduleTakedown(triggerIndex)
			skipCauses, progressBytes := make(map[string]error), int64(0)
			_, err := output.GetPath(t.Context(), tree, tree.cid, destination, output.GetOptions{
				OnSkip:     func(path string, cause error) { skipCauses[path] = cause },
				OnProgress: func(writtenBytes, _ int64) { progressBytes = writtenBytes },
			})
			if !errors.Is(err, output.ErrIncomplete) || len(skipCauses) != 1 || !errors.Is(skipCauses[failedFileName], takedown.ErrBlocked) {
				t.Fatalf("skipped %d files with error %v, expected only %s", len(skipCauses), err, failedFileName)
			}
			if progressBytes != (packedFileCount-1)*packedFileSize {
				t.Errorf("the progress is %d bytes, expected the size of the other files", progressBytes)
			}
			tree.readInOrder(t, os.DirFS(destination), fs.ErrNotExist)
		})
	}
}

// localReplicaFetcher uses neither the Buffer nor the OnBlock of a request, like a node that reads its own replica.
type localReplicaFetcher struct{ files.Fetcher }

func (f localReplicaFetcher) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	request.Buffer, request.OnBlock = nil, nil
	return f.Fetcher.StartFetch(ctx, request)
}

func TestServedBlocksIncludeThoseOfALocalReplica(t *testing.T) {
	store, data := new(filestest.Store), filestest.MakeData(packedFileSize, 6)
	link := manifest.Link{CID: manifest.CID{Key: store.Add(data)}, Size: len(data)}
	tail := files.Extent{Link: link, Offset: chunk.BlockSize, Length: len(data) - chunk.BlockSize}
	served, errs := files.NewResolver(localReplicaFetcher{store}, 0).FetchServedBlocks(t.Context(), tail, nil, false)
	if actual, isComplete := served.GetData(); !isComplete || !bytes.Equal(actual, data[tail.Offset:]) {
		t.Errorf("the served blocks are incomplete or differ; errors: %v", errs)
	}
}

func TestOverwriteReusesTheFilesOfASharedPack(t *testing.T) {
	store, data := new(filestest.Store), filestest.MakeData(20*chunk.BlockSize, 7)
	cid := contenttest.PutContents(t, store, map[string][]byte{"a/file": data[:len(data)/2], "b/file": data[len(data)/2:]})
	destination := filepath.Join(t.TempDir(), "output")
	for range 2 {
		store.BlockCount.Store(0)
		must(output.GetPath(t.Context(), store, cid, destination, output.GetOptions{Path: "a", Overwrite: true}))
	}
	if blockCount := store.BlockCount.Load(); blockCount > 2 {
		t.Errorf("fetched %d blocks, expected the manifest and the block that comes with the hashes", blockCount)
	}
}

func TestDownloadAfterAnOutageFetchesEachChunkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := filestest.NewFailingStore(), filestest.MakeData(5*chunk.MaxSize, 9)
		cid := contenttest.PutContents(t, store, map[string][]byte{"file": data})
		outageEnd := time.Now().Add(time.Second)
		var laterFetchCount atomic.Int64
		store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
			if request.Size != chunk.MaxSize {
				return nil
			}
			if !time.Now().Before(outageEnd) {
				laterFetchCount.Add(1)
				return nil
			}
			rpc.Sleep(ctx, time.Until(outageEnd))
			return download.ErrTimeout
		})
		store.BlockCount.Store(0)
		must(output.GetPath(t.Context(), store, cid, filepath.Join(t.TempDir(), "output"), output.GetOptions{}))
		if size := store.BlockCount.Load() * chunk.BlockSize; 2*size > 3*int64(len(data)) {
			t.Errorf("fetched %d bytes for %d", size, len(data))
		}
		if fetchCount := laterFetchCount.Load(); fetchCount > 5 {
			t.Errorf("%d fetches of chunks started after the outage, expected 5", fetchCount)
		}
	})
}

// pausedStore also fails to report its takedowns once a fetch has timed out, as a paused local node does.
type pausedStore struct {
	*filestest.Store
	isPaused atomic.Bool
}

func (s *pausedStore) GetBlocked(context.Context, ...chunk.Key) ([]takedown.Ranges, error) {
	if s.isPaused.Load() {
		return nil, download.ErrTimeout
	}
	return nil, nil
}

func TestDownloadWaitsOnceForAPausedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree, startTime := putSmallFileTree(t), time.Now()
		store := &pausedStore{Store: tree.Store}
		store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
			if request.Key != tree.packKey {
				return nil
			}
			rpc.Sleep(ctx, download.DefaultTimeout)
			store.isPaused.Store(true)
			return fmt.Errorf("%w: %w", download.ErrTimeout, download.ErrNodeUnresponsive)
		})
		_, err := output.GetPath(t.Context(), store, tree.cid, filepath.Join(t.TempDir(), "output"), output.GetOptions{})
		if !errors.Is(err, download.ErrTimeout) || time.Since(startTime) > download.DefaultTimeout {
			t.Errorf("got %v after %v, expected ErrTimeout after %v", err, time.Since(startTime), download.DefaultTimeout)
		}
	})
}
