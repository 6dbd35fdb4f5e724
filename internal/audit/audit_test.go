package audit_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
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
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/takedown"
)

var auditSeedCount = flag.Int("audit-seeds", 3, "number of random trees in TestAuditAgreesWithGet")

// moderatedStore is a failing store whose holders and readers apply takedowns. It lists the keys that it has saved.
type moderatedStore struct {
	*filestest.Store
	blocked []takedown.Ranges
	keys    sync.Map
	// damagedBlocks maps a chunk.Key to the indexes of the blocks that its holders lack.
	damagedBlocks sync.Map
}

func newModeratedStore() *moderatedStore {
	s := &moderatedStore{Store: filestest.NewFailingStore()}
	failAbsent := s.BeforeFetch.Get()
	s.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
		start, end := request.GetRange(request.Size)
		if request.Size > 0 && s.getBlocklist().WithholdsRange(parity.Ref{Key: request.Key, Size: request.Size}, files.Extent{Offset: start, Length: end - start}) {
			return takedown.ErrBlocked
		}
		return failAbsent(ctx, request)
	})
	s.BeforeSave.Set(func(_ context.Context, key chunk.Key) error {
		s.keys.Store(key, nil)
		return nil
	})
	s.IsDamaged.Set(func(key chunk.Key, index int) bool {
		indexes, isDamaged := s.damagedBlocks.Load(key)
		return isDamaged && slices.Contains(indexes.([]int), index)
	})
	return s
}

func (s *moderatedStore) getBlocklist() (blocklist files.Blocklist) {
	for _, ranges := range s.blocked {
		blocklist = append(blocklist, ranges)
	}
	return blocklist
}

func (s *moderatedStore) GetBlocked(context.Context, ...chunk.Key) ([]takedown.Ranges, error) {
	return s.blocked, nil
}

func (s *moderatedStore) listKeys() (keys []chunk.Key) {
	for key := range s.keys.Range {
		keys = append(keys, key.(chunk.Key))
	}
	slices.SortFunc(keys, func(a, b chunk.Key) int { return bytes.Compare(a[:], b[:]) })
	return keys
}

func (s *moderatedStore) takeDown(t *testing.T, cid manifest.CID, path string) {
	resolver := files.NewResolver(s, 0)
	var ranges []takedown.Range
	for part, err := range resolver.WalkRanges(t.Context(), must(resolver.Stat(t.Context(), cid, path))) {
		ranges = append(ranges, takedown.NewRange(must(part, err).Key, part.Start, part.End))
	}
	s.blocked = append(s.blocked, takedown.NewRanges(ranges))
}

func getBytes(t *testing.T, fetcher files.Fetcher, cid manifest.CID, path string, expected []byte) error {
	destination := make(filestest.MemoryFile, len(expected))
	_, err := output.GetTo(t.Context(), fetcher, cid, filestest.ReadableFile{MemoryFile: destination}, output.GetOptions{Path: path})
	if err == nil && !bytes.Equal(destination, expected) {
		t.Fatalf("%q differs from the input", path)
	}
	return err
}

// generateContents returns files of each kind of scope, some with common or repeated chunks, on several pages.
func generateContents(random *rand.Rand) map[string][]byte {
	data, contents := contenttest.GetProtectedData(), make(map[string][]byte)
	for index := range 8 {
		start := random.IntN(3) * chunk.MaxSize
		sizes := []int{random.IntN(manifest.MaxPackedSize) + 1, manifest.MaxPackedSize + random.IntN(2*chunk.MaxSize), parity.MinFileSize + random.IntN(chunk.MaxSize)}
		size := sizes[[]int{0, 0, 0, 1, 1, 1, 2, 2}[index]]
		content := data[start:][:size]
		if random.IntN(5) == 0 {
			content = slices.Repeat(data[:chunk.MaxSize], 6)[:size]
		}
		contents[fmt.Sprintf("%d/%0200d", random.IntN(3), random.IntN(1000))] = content
	}
	for index := range 600 {
		contents[fmt.Sprintf("%d/%0200d.empty", index%3, random.IntN(1000))] = nil
	}
	return contents
}

func TestAuditAgreesWithGet(t *testing.T) {
	for seed := range uint64(*auditSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { compareAuditWithGet(t, rand.New(rand.NewPCG(seed, 23))) })
		})
		t.Run(fmt.Sprint("blocks/seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { compareAfterBlockLoss(t, rand.New(rand.NewPCG(seed, 24))) })
		})
	}
}

func compareAuditWithGet(t *testing.T, random *rand.Rand) {
	store, contents := newModeratedStore(), generateContents(random)
	cid := contenttest.PutContents(t, store, contents)
	maps.DeleteFunc(contents, func(_ string, data []byte) bool { return len(data) == 0 })
	names := slices.Sorted(maps.Keys(contents))
	for round := range 6 {
		if round >= 3 {
			store.takeDown(t, cid, names[random.IntN(len(names))])
		}
		if round == 4 {
			must(audit.ReplaceBlockedParity(t.Context(), files.NewResolver(store, 0), cid, store.getBlocklist(), store, ingest.PutOptions{}))
		}
		// The auditor has the manifests in its cache in every other round.
		resolver, keys := files.NewResolver(store, 0), store.listKeys()
		if round%2 == 1 {
			must(contenttest.RunAudit(t, resolver, store.Store, cid, "", false))
		}
		var lost [][]byte
		for _, index := range random.Perm(len(keys))[:1+random.IntN(len(keys)/3)] {
			data, _ := store.Get(keys[index])
			lost = append(lost, data)
			store.Remove(keys[index])
		}
		files, auditErr := contenttest.RunAudit(t, resolver, store.Store, cid, "", false)
		for _, name := range names {
			health, isReported := files[name]
			err := getBytes(t, store, cid, name, contents[name])
			if isReadable := isReported && health.Margin >= 0; isReadable != (err == nil) && !errors.Is(err, takedown.ErrBlocked) {
				t.Errorf("round %d, %d bytes: get returned %v, but the audit has margin %d (reported: %t, error: %v)", round, len(contents[name]), err, health.Margin, isReported, auditErr)
			}
		}
		store.compareTreeGet(t, cid, contents, files, true)
		for _, data := range lost {
			store.Add(data)
		}
	}
}

func TestSharedChunkHasTheMarginOfEachScope(t *testing.T) {
	for _, partName := range []string{"a-part", "z-part"} {
		synctest.Test(t, func(t *testing.T) {
			store, full := filestest.NewFailingStore(), contenttest.GetProtectedData()[:20<<20]
			cid, key := contenttest.PutContents(t, store, map[string][]byte{partName: full[:6<<20], "full": full}), chunk.Sum(full[:chunk.MaxSize])
			store.Remove(key)
			if files := contenttest.AuditPath(t, store, cid, "", false); files[partName].Margin != -1 || files["full"].Margin != 0 {
				t.Errorf("got %+v, expected only %s to be unreadable", files, partName)
			}

			// The reader that has no parity is first to ask for the chunk.
			view := files.NewResolver(store, 0).FS(t.Context(), cid)
			var readers sync.WaitGroup
			readers.Go(func() { _, _ = fs.ReadFile(view, partName) })
			time.Sleep(4 * filestest.TestRoundTrip)
			startTime := time.Now()
			if data, err := fs.ReadFile(view, "full"); !bytes.Equal(data, full) || time.Since(startTime) > 5*time.Second {
				t.Errorf("the second reader got %v after %v", err, time.Since(startTime))
			}
			readers.Wait()

			contenttest.AuditPath(t, store, cid, "", true)
			if _, isStored := store.Get(key); !isStored {
				t.Errorf("the chunk that %s shares was not restored", partName)
			}
		})
	}
}

func TestAuditCountsLostManifestsThatAreCached(t *testing.T) {
	store := new(filestest.Store)
	cid, resolver := contenttest.PutContents(t, store, map[string][]byte{"file": {1}}), files.NewResolver(store, 0)
	must(resolver.Stat(t.Context(), cid, ""))
	store.Remove(cid.Key)
	if health := must(contenttest.RunAudit(t, resolver, store, cid, "", false))["file"]; health.Margin != -1 || !slices.Equal(health.LostChunks, []chunk.Key{cid.Key}) {
		t.Fatalf("got %+v, expected an unreadable file", health)
	}
}

func TestAuditRejectsTheManifestsThatGetRejects(t *testing.T) {
	store := new(filestest.Store)
	addFile := func(link manifest.Link, size int64) manifest.Link {
		return filestest.AddManifest(store, &manifest.Manifest{Type: manifest.TypeFile, Parts: []manifest.Content{{Link: link, Size: size}}})
	}
	raw := manifest.CID{Key: store.Add(filestest.MakeData(65536, 1))}
	valid := addFile(manifest.Link{CID: raw, Size: 65536}, 65536)
	deep, directory := valid, contenttest.PutContents(t, store, map[string][]byte{"file": {1}})
	for range manifest.MaxDepth {
		deep = addFile(deep, 65536)
	}
	directoryData, _ := store.Get(directory.Key)
	for name, link := range map[string]manifest.Link{
		"valid":             valid,
		"chunk too large":   addFile(manifest.Link{CID: raw, Size: 70000}, 70000),
		"chunk too small":   addFile(manifest.Link{CID: raw, Size: 16384}, 16384),
		"false part size":   addFile(valid, 65535),
		"directory as part": addFile(manifest.Link{CID: directory, Size: len(directoryData)}, 1),
		"too deep":          deep,
	} {
		_, getErr := output.GetTo(t.Context(), store, link.CID, make(filestest.MemoryFile, 70000), output.GetOptions{})
		_, err := contenttest.RunAudit(t, files.NewResolver(store, 0), store, link.CID, "", false)
		if isInvalid := name != "valid"; errors.Is(getErr, manifest.ErrInvalid) != isInvalid || errors.Is(err, manifest.ErrInvalid) != isInvalid {
			t.Errorf("%s: get returned %v, and the audit %v", name, getErr, err)
		}
	}
}

func TestAuditRestoresALostListWithoutTheContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		for _, lost := range f.Lists {
			f.RemoveAll(lost)
			resolver, isChecked := files.NewResolver(f, 0), false
			options := audit.Options{Concurrency: 1, OnFile: func(audit.FileHealth) {}, CheckChunk: contenttest.NewChunkCheck(f.Store, true, func(audited audit.AuditedChunk) {
				isChecked = isChecked || (audited.Key == lost.Key && audited.IsParity)
			})}
			must(0, audit.Run(t.Context(), resolver, must(resolver.Stat(t.Context(), f.CID, "")), options))
			if _, isStored := f.Get(lost.Key); !isChecked || !isStored {
				t.Fatalf("the lost list is checked: %t, restored: %t", isChecked, isStored)
			}
		}
	})
}

func TestRepeatedAndZeroChunksHaveParity(t *testing.T) {
	random := contenttest.GetProtectedData()[:chunk.MaxSize]
	for name, data := range map[string][]byte{
		"repeated":        slices.Repeat(random, 6),
		"mostly repeated": slices.Concat(slices.Repeat(random, 5), contenttest.GetProtectedData()[chunk.MaxSize:][:chunk.MaxSize]),
		"zero":            make([]byte, 6*chunk.MaxSize),
		"zero tail":       slices.Concat(random, make([]byte, 500_000)),
	} {
		for _, addsLater := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				store := filestest.NewFailingStore()
				result := must(ingest.PutReader(t.Context(), store, bytes.NewReader(data), ingest.PutOptions{OmitParity: addsLater}))
				contenttest.AuditPath(t, store, result.CID, "", addsLater)
				lastKey := chunk.Sum(data[(len(data)-1)/chunk.MaxSize*chunk.MaxSize:])
				store.Remove(lastKey)
				err := getBytes(t, store, result.CID, "", data)
				if margin := contenttest.AuditPath(t, store, result.CID, "", false)[""].Margin; err != nil || margin < 0 || result.ParitySize > result.Size/4 {
					t.Errorf("%s, addsLater %t: get returned %v; margin %d, %d bytes of parity", name, addsLater, err, margin, result.ParitySize)
				}
			})
		}
	}
}

func TestFSAppliesATakedownOfItsRootToACachedParent(t *testing.T) {
	store := &moderatedStore{Store: new(filestest.Store)}
	cid := contenttest.PutContents(t, store, map[string][]byte{"directory/a": {1}, "directory/b": {2}})
	view := files.NewResolver(store, 0).FS(t.Context(), cid)
	must(fs.Stat(view, "directory/a"))
	store.blocked = []takedown.Ranges{{takedown.NewRange(cid.Key, 0, chunk.MaxSize)}}
	if _, err := fs.Stat(view, "directory/b"); !errors.Is(err, takedown.ErrBlocked) {
		t.Fatalf("got %v, expected takedown.ErrBlocked", err)
	}
}

func TestAuditCountsACachedLostPageWhoseEntriesHaveNoContent(t *testing.T) {
	store, contents := new(filestest.Store), make(map[string][]byte)
	for index := range 3000 {
		contents[fmt.Sprintf("%0200d", index)] = nil
	}
	cid, resolver := contenttest.PutContents(t, store, contents), files.NewResolver(store, 0)
	if files := must(contenttest.RunAudit(t, resolver, store, cid, "", false)); len(files) > 0 {
		t.Fatalf("got %d files, expected no readable empty file", len(files))
	}
	rootData, _ := store.Get(cid.Key)
	page := must(manifest.Decode(rootData)).Pages[1]
	store.Remove(page.Link.CID.Key)
	for name, resolver := range map[string]*files.Resolver{"cached": resolver, "uncached": files.NewResolver(store, 0)} {
		unreadableCount := 0
		for _, health := range must(contenttest.RunAudit(t, resolver, store, cid, "", false)) {
			if health.Margin < 0 && slices.Equal(health.LostChunks, []chunk.Key{page.Link.CID.Key}) {
				unreadableCount += 1 + health.UnnamedCount
			}
		}
		if unreadableCount != int(page.Totals.EntryCount) {
			t.Errorf("%s: %d entries are unreadable, expected %d", name, unreadableCount, page.Totals.EntryCount)
		}
	}
}

func TestAuditReportsMarginsAndRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		lost := []parity.Ref{f.Members[2], f.Parity[1], f.Metadata, f.Lists[1], {Key: f.CID.Key}}
		f.RemoveAll(lost...)
		if health := contenttest.AuditPath(t, f.Store, f.CID, "", false)[""]; health.Margin != 0 || !slices.Equal(health.LostChunks, []chunk.Key{lost[0].Key, f.CID.Key}) {
			t.Fatalf("health is %+v", health)
		}
		if health := contenttest.AuditPath(t, f.Store, f.CID, "", true)[""]; health.Margin != 2 || len(health.LostChunks) > 0 {
			t.Fatalf("health after the repair is %+v", health)
		}
		for index, ref := range lost {
			if _, isStored := f.Get(ref.Key); !isStored {
				t.Errorf("lost chunk %d was not restored", index)
			}
		}
		f.RemoveAll(f.Members[:3]...)
		if health := contenttest.AuditPath(t, f.Store, f.CID, "", true)[""]; health.Margin >= 0 || len(health.LostChunks) != 3 {
			t.Fatalf("health of an unreadable file is %+v", health)
		}
	})
}
