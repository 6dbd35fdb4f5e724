package audit_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// auditBlocks is RunAudit for a store with damagedBlocks.
func (s *moderatedStore) auditBlocks(t *testing.T, cid manifest.CID, restores bool) map[string]audit.FileHealth {
	resolver, files := files.NewResolver(s, 0), make(map[string]audit.FileHealth)
	checkChunk := func(ctx context.Context, audited audit.AuditedChunk) (audit.ChunkState, error) {
		_, isStored := s.Get(audited.Key)
		if _, isDamaged := s.damagedBlocks.Load(audited.Key); isStored && !isDamaged {
			return audit.ChunkState{IsAvailable: true}, nil
		}
		if restores {
			if data, _, err := audited.Rebuild(ctx); err == nil {
				s.damagedBlocks.Delete(s.Add(data))
				return audit.ChunkState{IsAvailable: true}, nil
			}
		}
		return audit.ChunkState{HasUnprovedReplica: isStored}, nil
	}
	options := audit.Options{Concurrency: 4, CheckChunk: checkChunk, OnFile: func(health audit.FileHealth) { files[health.Path] = health }}
	must(0, audit.Run(t.Context(), resolver, must(resolver.Stat(t.Context(), cid, "")), options))
	return files
}

// compareTreeGet requires GetPath to write exactly the readable files. setsOnSkip selects a download that skips the others.
func (s *moderatedStore) compareTreeGet(t *testing.T, cid manifest.CID, contents map[string][]byte, files map[string]audit.FileHealth, setsOnSkip bool) {
	t.Helper()
	destination, skipCauses := filepath.Join(t.TempDir(), "output"), make(map[string]error)
	defer os.RemoveAll(destination)
	var options output.GetOptions
	if setsOnSkip {
		options.OnSkip = func(path string, cause error) { skipCauses[path] = cause }
	}
	_, getErr := output.GetPath(t.Context(), s, cid, destination, options)
	for name, expected := range contents {
		health, isReported := files[name]
		data, err := os.ReadFile(filepath.Join(destination, name))
		if err == nil && !bytes.Equal(data, expected) {
			t.Fatalf("%q differs from the input", name)
		}
		if err == nil && len(expected) > manifest.MaxPackedSize && sharesLostChunk(files, name) {
			continue // GetPath copies a repeated chunk from its output, so the parity of another file can supply it.
		}
		if isReadable := isReported && health.Margin >= 0; isReadable != (err == nil) && !errors.Is(skipCauses[name], takedown.ErrBlocked) {
			t.Errorf("%q has margin %d (reported: %t), but reading the output returned %v; GetPath returned %v", name, health.Margin, isReported, err, getErr)
			return
		}
	}
}

func sharesLostChunk(files map[string]audit.FileHealth, name string) bool {
	for _, key := range files[name].LostChunks {
		for otherName, health := range files {
			if otherName != name && slices.Contains(health.LostChunks, key) {
				return true
			}
		}
	}
	return false
}

// compareAfterBlockLoss removes shards of different sizes from one group, and damages blocks of others.
func compareAfterBlockLoss(t *testing.T, random *rand.Rand) {
	store, source := newModeratedStore(), bytes.NewBuffer(contenttest.GetProtectedData())
	contents := map[string][]byte{"short-tail": source.Next(chunk.MaxSize + 1 + random.IntN(3*chunk.BlockSize))}
	for index := range 100 {
		contents[fmt.Sprintf("%03d", index)] = source.Next(100_000 + random.IntN(100_000))
	}
	cid := contenttest.PutContents(t, store, contents)
	_, groups, err := files.NewResolver(store, 0).CollectGroups(t.Context(), cid)
	group, originals := must(groups, err)[0], make(map[chunk.Key][]byte)
	for _, key := range store.listKeys() {
		originals[key], _ = store.Get(key)
	}
	for round := range 4 {
		shards := group.ListShards()
		random.Shuffle(len(shards), func(a, b int) { shards[a], shards[b] = shards[b], shards[a] })
		for _, shard := range shards[1:][:2+random.IntN(2)] {
			// The second index makes the erasures of two shards coincide in some rounds.
			blockCount := chunk.CountBlocks(shard.Size)
			store.damagedBlocks.Store(shard.Key, []int{random.IntN(blockCount), random.IntN(min(blockCount, 8))})
		}
		if round%2 == 1 {
			store.Remove(shards[0].Key)
			store.Remove(chunk.Sum(contents["short-tail"][chunk.MaxSize:]))
		}
		switch random.IntN(5) {
		case 0:
			store.Remove(group.Metadata.Key)
		case 1:
			store.damagedBlocks.Store(group.Metadata.Key, []int{random.IntN(chunk.CountBlocks(group.Metadata.Size))})
		}
		store.compareReadersAndRepair(t, random, cid, contents)
		store.damagedBlocks.Clear()
		for _, data := range originals {
			store.Add(data)
		}
	}
}

func (s *moderatedStore) compareReadersAndRepair(t *testing.T, random *rand.Rand, cid manifest.CID, contents map[string][]byte) {
	files := s.auditBlocks(t, cid, false)
	hasUnreadable := slices.ContainsFunc(slices.Collect(maps.Values(files)), func(health audit.FileHealth) bool { return health.Margin < 0 })
	s.compareTreeGet(t, cid, contents, files, hasUnreadable)
	affected := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return len(files[name].LostChunks) == 0 })
	for _, index := range random.Perm(len(affected))[:min(len(affected), 6)] {
		name := affected[index]
		if err := getBytes(t, s, cid, name, contents[name]); (err == nil) != (files[name].Margin >= 0) {
			t.Errorf("%q has margin %d, but GetTo returned %v", name, files[name].Margin, err)
		}
	}
	// A chunk is restorable if every file that lacks any of its blocks is readable.
	var unrestorable []chunk.Key
	for _, health := range files {
		if health.Margin < 0 {
			unrestorable = append(unrestorable, health.LostChunks...)
		}
	}
	s.auditBlocks(t, cid, true)
	for name, health := range s.auditBlocks(t, cid, false) {
		hasRestorable := slices.ContainsFunc(health.LostChunks, func(key chunk.Key) bool { return !slices.Contains(unrestorable, key) })
		if hasRestorable || (health.Margin < 0) != (files[name].Margin < 0) {
			t.Errorf("%q had margin %d, and has %+v after the repair", name, files[name].Margin, health)
			return
		}
	}
}

func TestGroupSurvivesADamagedBlockInEveryShard(t *testing.T) {
	for _, hasMetadata := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store, data := newModeratedStore(), contenttest.GetProtectedData()[:20e6]
			cid := must(ingest.PutReader(t.Context(), store, bytes.NewReader(data), ingest.PutOptions{})).CID
			_, groups, err := files.NewResolver(store, 0).CollectGroups(t.Context(), cid)
			for index, shard := range must(groups, err)[0].ListShards() {
				store.damagedBlocks.Store(shard.Key, []int{index, 100 + index})
			}
			if !hasMetadata {
				store.Remove(groups[0].Metadata.Key)
			}
			startTime := time.Now()
			if err := getBytes(t, store, cid, "", data); err != nil || time.Since(startTime) > 5*time.Second {
				t.Errorf("hasMetadata %t: GetTo returned %v after %v", hasMetadata, err, time.Since(startTime))
			}
			if margin := store.auditBlocks(t, cid, false)[""].Margin; margin != 0 {
				t.Errorf("hasMetadata %t: margin is %d, expected 0", hasMetadata, margin)
			}
			store.auditBlocks(t, cid, true)
			for key := range store.damagedBlocks.Range {
				t.Errorf("hasMetadata %t: chunk %s was not restored", hasMetadata, key)
			}
		})
	}
}

func TestResumedKeepGoingKeepsTheIntactFilesOfAPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newModeratedStore(), filestest.MakeData(10*chunk.BlockSize, 4)
		cid := contenttest.PutContents(t, store, map[string][]byte{"a": data[:4*chunk.BlockSize], "b": data[4*chunk.BlockSize:]})
		store.damagedBlocks.Store(chunk.Sum(data), []int{9})
		destination := filepath.Join(t.TempDir(), "output")
		if _, err := output.GetPath(t.Context(), store, cid, destination, output.GetOptions{}); !files.IsUnavailable(err) {
			t.Fatalf("got %v, expected a timeout", err)
		}
		_, err := output.GetPath(t.Context(), store, cid, destination, output.GetOptions{OnSkip: func(string, error) {}})
		if written, _ := os.ReadFile(filepath.Join(destination, "a")); !errors.Is(err, output.ErrIncomplete) || !bytes.Equal(written, data[:4*chunk.BlockSize]) {
			t.Errorf("wrote %d bytes of the intact file: %v", len(written), err)
		}
	})
}
