package files_test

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
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/upload"
)

func requireRange(f contenttest.ProtectedFile, t *testing.T, offset int64, length int) {
	t.Helper()
	buffer := make([]byte, length)
	if _, err := openReader(t, f.Store, f.CID).ReadAt(buffer, offset); err != nil || !bytes.HasPrefix(f.Data[offset:], buffer) {
		t.Fatalf("the range at %d failed or differs: %v", offset, err)
	}
}

func TestEveryInterfaceReconstructsLostChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		f.RemoveAll(f.Members[3], f.Members[14], f.Lists[0], parity.Ref{Key: f.CID.Key})
		blockCount := chunk.CountBlocks(len(f.Data))

		if elapsed := f.Download(t); elapsed > 3*time.Second {
			t.Errorf("the download took %v", elapsed)
		}
		filestest.RequireBlockCount(t, f.Store, blockCount)

		path := filepath.Join(t.TempDir(), "output")
		must(output.GetPath(t.Context(), f, f.CID, path, output.GetOptions{}))
		filestest.RequireBlockCount(t, f.Store, blockCount)
		unreadable := make(filestest.MemoryFile, len(f.Data))
		must(output.GetTo(t.Context(), f, f.CID, unreadable, output.GetOptions{Memory: files.NewMemory(files.MinMemoryLimit)}))
		if !bytes.Equal(must(os.ReadFile(path)), f.Data) || !bytes.Equal(unreadable, f.Data) {
			t.Fatal("an output differs")
		}

		f.BlockCount.Store(0)
		reader := openReader(t, f.Store, f.CID)
		must(reader.WriteTo(&comparingWriter{expected: f.Data}))
		filestest.RequireBlockCount(t, f.Store, blockCount)
		files.RequireNothingReserved(t, reader.GetMemory())

		// A block of each full member, and of the parity, the hashes and the list.
		requireRange(f, t, 3*chunk.MaxSize+1_000_000, 100)
		filestest.RequireBlockCount(t, f.Store, 16)
		f.RemoveAll(f.Metadata)
		requireRange(f, t, 4*chunk.MaxSize-10, 100)
	})
}

func TestDownloadFetchesParityOnlyForBlocksThatHaveNotArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		f.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
			if request.Key == f.Members[5].Key {
				time.AfterFunc(time.Second, request.OnLate)
			}
			return nil
		})
		f.BeforeBlock.Set(func(ctx context.Context, key chunk.Key, index int) error {
			if key == f.Members[5].Key && index >= 200 {
				rpc.Sleep(ctx, time.Second)
			}
			return ctx.Err()
		})
		elapsed := f.Download(t)
		// Parity replaces the 56 blocks that had not arrived.
		if extraCount := int(f.BlockCount.Swap(0)) - chunk.CountBlocks(len(f.Data)); elapsed > 2*time.Second || extraCount > 5 {
			t.Errorf("the download took %v and %d extra blocks", elapsed, extraCount)
		}
	})
}

func TestFalseOrInsufficientParityCostsOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		trueLists := must(f.List.Encode())
		f.RemoveAll(append(f.Lists, f.Members[0])...)
		requireTimeout := func() {
			t.Helper()
			start := time.Now()
			_, getErr := output.GetTo(t.Context(), f, f.CID, filestest.ReadableFile{MemoryFile: make(filestest.MemoryFile, len(f.Data))}, output.GetOptions{})
			count, readErr := openReader(t, f.Store, f.CID).ReadAt(make([]byte, 10), 0)
			if !errors.Is(getErr, download.ErrTimeout) || !errors.Is(readErr, download.ErrTimeout) || count > 0 {
				t.Fatalf("got %v, and %v after %d bytes", getErr, readErr, count)
			}
			if elapsed := time.Since(start); elapsed > 2*(download.DefaultTimeout+time.Second) {
				t.Fatalf("two timeouts took %v", elapsed)
			}
		}
		requireTimeout()

		falseGroup := f.Group
		falseGroup.Parity = []parity.Ref{f.Members[1]}
		f.Add(must(parity.List{Manifest: f.List.Manifest, Groups: []parity.Group{falseGroup}}.Encode())[0])
		requireTimeout()

		f.Add(trueLists[1])
		f.RemoveAll(f.Parity[0])
		f.Download(t)
		requireRange(f, t, 0, 10)

		f.RemoveAll(f.Members[1])
		requireTimeout()
	})
}

func TestParityCostsAtMostAQuarterAndIsNotReported(t *testing.T) {
	for size, hasParity := range map[int]bool{chunk.MaxSize + 1: false, 4 * chunk.MaxSize: false, parity.MinFileSize: true, 20e6: true} {
		var saved chunkList
		result := must(ingest.PutReader(t.Context(), ingest.DiscardSaver{}, bytes.NewReader(contenttest.GetProtectedData()[:size]), ingest.PutOptions{OnChunk: saved.add}))
		if result.ParitySize > int64(size/4) || (result.ParitySize > chunk.MaxSize) != hasParity || len(saved) != (size-1)/chunk.MaxSize+2 {
			t.Errorf("size %d: %d bytes of parity, %d chunks reported", size, result.ParitySize, len(saved))
		}
	}
}

func TestShortFileProtectsTheChunksThatItsBudgetCovers(t *testing.T) {
	for size, protectedCount := range map[int]int{chunk.MaxSize + 1: 2, 5e6: 2, 2 * chunk.MaxSize: 1, 11e6: 2, 16e6: 2, 4 * chunk.MaxSize: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := contenttest.ProtectedFile{Store: filestest.NewFailingStore(), Data: contenttest.GetProtectedData()[:size]}
			var saved chunkList
			result := must(ingest.PutReader(t.Context(), f, bytes.NewReader(f.Data), ingest.PutOptions{OnChunk: saved.add}))
			if result.ParitySize > int64(size/4) {
				t.Errorf("size %d: %d bytes of parity", size, result.ParitySize)
			}
			f.CID = result.CID
			for _, chunkResult := range saved {
				if chunkResult.Size < chunk.MaxSize {
					f.Remove(chunkResult.Key)
					protectedCount--
				}
			}
			if protectedCount != 0 {
				t.Errorf("size %d: %d more short chunks were expected", size, protectedCount)
			}
			f.Download(t)
			requireRange(f, t, int64(size-1), 1)
		})
	}
}

func TestRefusedParityDoesNotFailTheUpload(t *testing.T) {
	data, plain := contenttest.GetProtectedData()[:parity.MinFileSize], new(filestest.Store)
	expected := must(ingest.PutReader(t.Context(), plain, bytes.NewReader(data), ingest.PutOptions{OmitParity: true}))
	store := new(filestest.Store)
	store.BeforeSave.Set(func(_ context.Context, key chunk.Key) error {
		if _, isContent := plain.Get(key); !isContent {
			return upload.ErrRefused
		}
		return nil
	})
	if result := contenttest.PutBytes(t, store, data); result.CID != expected.CID || !errors.Is(result.ParityErr, upload.ErrRefused) {
		t.Fatalf("got %+v", result)
	}
}

func TestTreeSurvivesTheLossOfAnyChunk(t *testing.T) {
	source, data := t.TempDir(), bytes.NewReader(contenttest.GetProtectedData())
	sizes := map[string]int64{"large": parity.MinFileSize, "medium": chunk.MaxSize + 1}
	for index := range 700 {
		sizes[fmt.Sprintf("small%0240d", index)] = 20_000
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		must(0, os.WriteFile(filepath.Join(source, name), must(io.ReadAll(io.LimitReader(data, sizes[name]))), 0o644))
	}
	for _, addsLater := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := filestest.NewFailingStore()
			var saved chunkList
			result := must(ingest.PutPath(t.Context(), store, source, ingest.PutOptions{OnChunk: saved.add, OmitParity: addsLater}))
			for path, health := range contenttest.AuditPath(t, store, result.CID, "", addsLater) {
				if health.Margin != 1 || result.ParitySize > result.Size/4 {
					t.Fatalf("%s has margin %d, with %d bytes of parity", path, health.Margin, result.ParitySize)
				}
			}
			if addsLater {
				saved = saved[len(saved)-1:]
			}
			for _, lost := range saved {
				original, _ := store.Get(lost.Key)
				store.Remove(lost.Key)
				view := files.NewResolver(store, 0).FS(t.Context(), result.CID)
				for index, name := range slices.Sorted(maps.Keys(sizes)) {
					if index > 1 && index%30 != 0 {
						continue
					}
					if !bytes.Equal(must(fs.ReadFile(view, name)), must(os.ReadFile(filepath.Join(source, name)))) {
						t.Fatalf("%s differs without chunk %s", name, lost.Key)
					}
				}
				store.Add(original)
			}

			packedName := fmt.Sprintf("small%0240d", 7)
			pack := must(files.NewResolver(store, 0).Stat(t.Context(), result.CID, packedName)).Content.Link.CID.Key
			store.Remove(pack)
			if files := contenttest.AuditPath(t, store, result.CID, packedName, false); len(files) != 1 || !slices.Equal(files[packedName].LostChunks, []chunk.Key{pack}) {
				t.Fatalf("got %v", files)
			}
			time.Sleep(time.Minute)
			store.BlockCount.Store(0)
			destination := filepath.Join(t.TempDir(), "output")
			must(output.GetPath(t.Context(), store, result.CID, destination, output.GetOptions{}))
			filestest.RequireBlockCount(t, store, chunk.CountBlocks(int(result.Size)))
			if must(ingest.PutPath(t.Context(), ingest.DiscardSaver{}, destination, ingest.PutOptions{OmitParity: true})).CID != result.CID {
				t.Fatal("the output differs")
			}
		})
	}
}

func TestGroupIsFoundInAPageThatLostACopy(t *testing.T) {
	store, builder := contenttest.BuildPagedParity()
	root, expected := []byte("manifest"), []byte("member 100")
	list := must(builder.Finish(root))[0]
	store.Add(list)
	store.Remove(must(parity.DecodeList(list)).Pages[0][0].Key)
	store.Remove(chunk.Sum(expected))
	scope, target := manifest.CID{Key: chunk.Sum(root), IsManifest: true}, parity.Ref{Key: chunk.Sum(expected), Size: len(expected)}
	if actual, _, err := files.NewResolver(store, 0).RebuildChunk(t.Context(), []manifest.CID{scope}, target); !bytes.Equal(actual, expected) {
		t.Fatalf("got %q, %v", actual, err)
	}
}
