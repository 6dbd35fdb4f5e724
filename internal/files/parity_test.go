package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// getProtectedData returns 15 chunks, which get two parity chunks.
var getProtectedData = sync.OnceValue(func() []byte { return makeData(14*chunk.MaxSize+70_000, 8) })

// newFailingStore answers as a network does whose holders of an absent chunk have crashed.
func newFailingStore() *filestest.Store {
	store := new(filestest.Store)
	store.BeforeFetch = func(ctx context.Context, request download.Request) error {
		receive(ctx, time.After(testRoundTrip))
		if _, isStored := store.Get(request.Key); isStored {
			return nil
		}
		request.OnMissing()
		receive(ctx, time.After(download.DefaultTimeout-testRoundTrip))
		return cmp.Or(ctx.Err(), download.ErrTimeout)
	}
	return store
}

type protectedFile struct {
	*filestest.Store
	data  []byte
	cid   manifest.CID
	lists []parity.Ref
	list  *parity.List
	parity.Group
}

func putProtectedFile(t *testing.T) protectedFile {
	f := protectedFile{Store: newFailingStore(), data: getProtectedData()}
	f.cid = putBytes(t, f.Store, f.data).CID
	for ref, list := range NewResolver(f, 0).newListScan(f.cid, true).findLists(t.Context()) {
		f.lists = append(f.lists, ref)
		f.list = list
	}
	f.Group = f.list.Groups[0]
	f.BlockCount.Store(0)
	return f
}

func (f protectedFile) removeAll(refs ...parity.Ref) {
	for _, ref := range refs {
		f.Remove(ref.Key)
	}
}

type readableFile struct{ memoryFile }

func (f readableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return copy(buffer, f.memoryFile[offset:]), nil
}

// download returns how long GetTo takes with a readable output.
func (f protectedFile) download(t *testing.T) time.Duration {
	t.Helper()
	start, output := time.Now(), make(memoryFile, len(f.data))
	if _, err := GetTo(t.Context(), f, f.cid, readableFile{output}, GetOptions{}); err != nil || !bytes.Equal(output, f.data) {
		t.Fatalf("the download failed or differs: %v", err)
	}
	return time.Since(start)
}

func (f protectedFile) requireRange(t *testing.T, offset int64, length int) {
	t.Helper()
	buffer := make([]byte, length)
	if _, err := openReader(t, f.Store, f.cid).ReadAt(buffer, offset); err != nil || !bytes.HasPrefix(f.data[offset:], buffer) {
		t.Fatalf("the range at %d failed or differs: %v", offset, err)
	}
}

func TestEveryInterfaceReconstructsLostChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		f.removeAll(f.Members[3], f.Members[14], f.lists[0], parity.Ref{Key: f.cid.Key})
		blockCount := chunk.CountBlocks(len(f.data))

		if elapsed := f.download(t); elapsed > 3*time.Second {
			t.Errorf("the download took %v", elapsed)
		}
		requireBlockCount(t, f.Store, blockCount)

		path := filepath.Join(t.TempDir(), "output")
		must(GetPath(t.Context(), f, f.cid, path, GetOptions{}))
		requireBlockCount(t, f.Store, blockCount)
		unreadable := make(memoryFile, len(f.data))
		must(GetTo(t.Context(), f, f.cid, unreadable, GetOptions{Memory: NewMemory(MinMemoryLimit)}))
		if !bytes.Equal(must(os.ReadFile(path)), f.data) || !bytes.Equal(unreadable, f.data) {
			t.Fatal("an output differs")
		}

		f.BlockCount.Store(0)
		reader := openReader(t, f.Store, f.cid)
		must(reader.WriteTo(&comparingWriter{expected: f.data}))
		requireBlockCount(t, f.Store, blockCount)
		requireNothingReserved(t, reader.resolver.memory)

		// A block of each full member, and of the parity, the hashes and the list.
		f.requireRange(t, 3*chunk.MaxSize+1_000_000, 100)
		requireBlockCount(t, f.Store, 16)
		f.removeAll(f.Metadata)
		f.requireRange(t, 4*chunk.MaxSize-10, 100)
	})
}

func TestDownloadFetchesParityOnlyForBlocksThatHaveNotArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		f.BeforeFetch = func(_ context.Context, request download.Request) error {
			if request.Key == f.Members[5].Key {
				time.AfterFunc(time.Second, request.OnLate)
			}
			return nil
		}
		f.BeforeBlock = func(ctx context.Context, key chunk.Key, index int) error {
			if key == f.Members[5].Key && index >= 200 {
				receive(ctx, time.After(time.Second))
			}
			return ctx.Err()
		}
		elapsed := f.download(t)
		// Parity replaces the 56 blocks that had not arrived.
		if extraCount := int(f.BlockCount.Swap(0)) - chunk.CountBlocks(len(f.data)); elapsed > 2*time.Second || extraCount > 5 {
			t.Errorf("the download took %v and %d extra blocks", elapsed, extraCount)
		}
	})
}

func TestFalseOrInsufficientParityCostsOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		trueLists := must(f.list.Encode())
		f.removeAll(append(f.lists, f.Members[0])...)
		requireTimeout := func() {
			t.Helper()
			start := time.Now()
			_, getErr := GetTo(t.Context(), f, f.cid, readableFile{make(memoryFile, len(f.data))}, GetOptions{})
			count, readErr := openReader(t, f.Store, f.cid).ReadAt(make([]byte, 10), 0)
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
		f.Add(must(parity.List{Manifest: f.list.Manifest, Groups: []parity.Group{falseGroup}}.Encode())[0])
		requireTimeout()

		f.Add(trueLists[1])
		f.removeAll(f.Parity[0])
		f.download(t)
		f.requireRange(t, 0, 10)

		f.removeAll(f.Members[1])
		requireTimeout()
	})
}

func TestParityCostsAtMostAQuarterAndIsNotReported(t *testing.T) {
	for size, hasParity := range map[int]bool{chunk.MaxSize + 1: false, 4 * chunk.MaxSize: false, parity.MinFileSize: true, 20e6: true} {
		var saved chunkList
		result := must(PutReader(t.Context(), DiscardSaver{}, bytes.NewReader(getProtectedData()[:size]), PutOptions{OnChunk: saved.add}))
		if result.ParitySize > int64(size/4) || (result.ParitySize > chunk.MaxSize) != hasParity || len(saved) != (size-1)/chunk.MaxSize+2 {
			t.Errorf("size %d: %d bytes of parity, %d chunks reported", size, result.ParitySize, len(saved))
		}
	}
}

func TestShortFileProtectsTheChunksThatItsBudgetCovers(t *testing.T) {
	for size, protectedCount := range map[int]int{chunk.MaxSize + 1: 2, 5e6: 2, 2 * chunk.MaxSize: 1, 11e6: 2, 16e6: 2, 4 * chunk.MaxSize: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := protectedFile{Store: newFailingStore(), data: getProtectedData()[:size]}
			var saved chunkList
			result := must(PutReader(t.Context(), f, bytes.NewReader(f.data), PutOptions{OnChunk: saved.add}))
			if result.ParitySize > int64(size/4) {
				t.Errorf("size %d: %d bytes of parity", size, result.ParitySize)
			}
			f.cid = result.CID
			for _, chunkResult := range saved {
				if chunkResult.Size < chunk.MaxSize {
					f.Remove(chunkResult.Key)
					protectedCount--
				}
			}
			if protectedCount != 0 {
				t.Errorf("size %d: %d more short chunks were expected", size, protectedCount)
			}
			f.download(t)
			f.requireRange(t, int64(size-1), 1)
		})
	}
}

func TestRefusedParityDoesNotFailTheUpload(t *testing.T) {
	data, plain := getProtectedData()[:parity.MinFileSize], new(filestest.Store)
	expected := must(PutReader(t.Context(), plain, bytes.NewReader(data), PutOptions{OmitParity: true}))
	store := &filestest.Store{BeforeSave: func(_ context.Context, key chunk.Key) error {
		if _, isContent := plain.Get(key); !isContent {
			return upload.ErrRefused
		}
		return nil
	}}
	if result := putBytes(t, store, data); result.CID != expected.CID || !errors.Is(result.ParityErr, upload.ErrRefused) {
		t.Fatalf("got %+v", result)
	}
}

// auditPath returns the health of each file, and stores every lost chunk again if restores is set.
func auditPath(t *testing.T, store *filestest.Store, cid manifest.CID, path string, restores bool) map[string]FileHealth {
	return must(runAudit(t, NewResolver(store, 0), store, cid, path, restores))
}

func runAudit(t *testing.T, resolver *Resolver, store *filestest.Store, cid manifest.CID, path string, restores bool) (map[string]FileHealth, error) {
	item, err := resolver.Stat(t.Context(), cid, path)
	if err != nil {
		return nil, err
	}
	files := make(map[string]FileHealth)
	options := AuditOptions{Concurrency: 4, CheckChunk: newChunkCheck(store, restores, func(AuditedChunk) {}), OnFile: func(health FileHealth) { files[health.Path] = health }}
	if restores {
		options.Saver = store
		options.OnParityAdded = func(_ int64, err error) { must(0, err) }
	}
	return files, resolver.Audit(t.Context(), item, options)
}

func newChunkCheck(store *filestest.Store, restores bool, onCheck func(AuditedChunk)) func(context.Context, AuditedChunk) (ChunkState, error) {
	return func(ctx context.Context, audited AuditedChunk) (ChunkState, error) {
		onCheck(audited)
		if data, isStored := store.Get(audited.Key); isStored || !restores {
			return ChunkState{IsAvailable: isStored, Size: len(data)}, nil
		}
		data, _, err := audited.Rebuild(ctx)
		return ChunkState{IsAvailable: err == nil && store.Add(data) == audited.Key}, nil
	}
}

func TestAuditReportsMarginsAndRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		lost := []parity.Ref{f.Members[2], f.Parity[1], f.Metadata, f.lists[1], {Key: f.cid.Key}}
		f.removeAll(lost...)
		if health := auditPath(t, f.Store, f.cid, "", false)[""]; health.Margin != 0 || !slices.Equal(health.LostChunks, []chunk.Key{lost[0].Key, f.cid.Key}) {
			t.Fatalf("health is %+v", health)
		}
		if health := auditPath(t, f.Store, f.cid, "", true)[""]; health.Margin != 2 || len(health.LostChunks) > 0 {
			t.Fatalf("health after the repair is %+v", health)
		}
		for index, ref := range lost {
			if _, isStored := f.Get(ref.Key); !isStored {
				t.Errorf("lost chunk %d was not restored", index)
			}
		}
		f.removeAll(f.Members[:3]...)
		if health := auditPath(t, f.Store, f.cid, "", true)[""]; health.Margin >= 0 || len(health.LostChunks) != 3 {
			t.Fatalf("health of an unreadable file is %+v", health)
		}
	})
}

func TestTreeSurvivesTheLossOfAnyChunk(t *testing.T) {
	source, data := t.TempDir(), bytes.NewReader(getProtectedData())
	sizes := map[string]int64{"large": parity.MinFileSize, "medium": chunk.MaxSize + 1}
	for index := range 700 {
		sizes[fmt.Sprintf("small%0240d", index)] = 20_000
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		must(0, os.WriteFile(filepath.Join(source, name), must(io.ReadAll(io.LimitReader(data, sizes[name]))), 0o644))
	}
	for _, addsLater := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := newFailingStore()
			var saved chunkList
			result := must(PutPath(t.Context(), store, source, PutOptions{OnChunk: saved.add, OmitParity: addsLater}))
			for path, health := range auditPath(t, store, result.CID, "", addsLater) {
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
				view := NewResolver(store, 0).FS(t.Context(), result.CID)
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
			pack := must(NewResolver(store, 0).Stat(t.Context(), result.CID, packedName)).Content.Link.CID.Key
			store.Remove(pack)
			if files := auditPath(t, store, result.CID, packedName, false); len(files) != 1 || !slices.Equal(files[packedName].LostChunks, []chunk.Key{pack}) {
				t.Fatalf("got %v", files)
			}
			time.Sleep(time.Minute)
			store.BlockCount.Store(0)
			output := filepath.Join(t.TempDir(), "output")
			must(GetPath(t.Context(), store, result.CID, output, GetOptions{}))
			requireBlockCount(t, store, chunk.CountBlocks(int(result.Size)))
			if must(PutPath(t.Context(), DiscardSaver{}, output, PutOptions{OmitParity: true})).CID != result.CID {
				t.Fatal("the output differs")
			}
		})
	}
}

// buildPagedParity returns a builder with so many members that its list needs pages.
func buildPagedParity() (*filestest.Store, *parity.Builder) {
	store := new(filestest.Store)
	builder := parity.Builder{Authorize: func(chunk.Key) identity.Authorization { return nil }, Save: func(data []byte) error {
		store.Add(data)
		return nil
	}}
	builder.AddProtectedFile(1 << 40)
	for index := range 65 * parity.MaxMemberCount {
		data := fmt.Append(nil, "member ", index)
		must(0, builder.Add(store.Add(data), data))
	}
	return store, &builder
}

func TestGroupIsFoundInAPageThatLostACopy(t *testing.T) {
	store, builder := buildPagedParity()
	root, expected := []byte("manifest"), []byte("member 100")
	list := must(builder.Finish(root))[0]
	store.Add(list)
	store.Remove(must(parity.DecodeList(list)).Pages[0][0].Key)
	store.Remove(chunk.Sum(expected))
	scope, target := manifest.CID{Key: chunk.Sum(root), IsManifest: true}, parity.Ref{Key: chunk.Sum(expected), Size: len(expected)}
	if actual, _, err := NewResolver(store, 0).rebuildChunk(t.Context(), scope, target); !bytes.Equal(actual, expected) {
		t.Fatalf("got %q, %v", actual, err)
	}
}
