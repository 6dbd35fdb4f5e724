package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// BenchmarkReadBlocks reads random ranges from the page cache. With 512 chunks, seven of eight reads
// miss the handle cache.
func BenchmarkReadBlocks(b *testing.B) {
	s := openStore(b, Config{Directory: b.TempDir(), Quota: 1 << 40})
	var keys []chunk.Key
	for _, chunkCount := range []int{48, 512} {
		for len(keys) < chunkCount {
			c := generateChunk(len(keys), chunk.MaxSize)
			expectError(b, commitChunk(s, c), nil)
			keys = append(keys, c.key)
		}
		for _, blockCount := range []int{1, 4, 16} {
			b.Run(fmt.Sprintf("chunks=%d/KiB=%d", chunkCount, blockCount*16), func(b *testing.B) {
				buffer := make([]byte, blockCount*chunk.BlockSize)
				b.SetBytes(int64(len(buffer)))
				b.ReportAllocs()
				for b.Loop() {
					if _, err := s.ReadBlocks(keys[rand.N(chunkCount)], rand.N(chunk.MaxBlockCount-blockCount), blockCount, buffer); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func BenchmarkScrub(b *testing.B) {
	s, c := openStore(b, Config{Directory: b.TempDir(), Quota: 1 << 40}), generateChunk(1, chunk.MaxSize)
	expectError(b, commitChunk(s, c), nil)
	b.SetBytes(chunk.MaxSize)
	b.ReportAllocs()
	for b.Loop() {
		expectError(b, s.Scrub(c.key), nil)
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{1 << 10, chunk.MaxSize} {
		b.Run(fmt.Sprintf("KiB=%d", size>>10), func(b *testing.B) {
			s := openStore(b, Config{Directory: b.TempDir(), Quota: 1 << 40})
			b.SetBytes(int64(size))
			for seed := 0; b.Loop(); seed++ {
				b.StopTimer()
				c := generateChunk(seed, size)
				b.StartTimer()
				expectError(b, commitChunk(s, c), nil)
			}
		})
	}
}

func BenchmarkCreate(b *testing.B) {
	root := b.TempDir()
	for index := 0; b.Loop(); index++ {
		expectError(b, openStore(b, Config{Directory: filepath.Join(root, strconv.Itoa(index))}).Close(), nil)
	}
}

// BenchmarkOpen has saved listings without their files, which Open does not look at.
func BenchmarkOpen(b *testing.B) {
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, partCount := range []int{1, 153} {
		b.Run(fmt.Sprintf("chunks=%d", partCount*defaultPartSize), func(b *testing.B) {
			config := Config{Directory: b.TempDir()}
			s := openStore(b, config)
			expectError(b, errors.Join(s.Close(), s.files.CreatePart(chunkfile.Part(partCount+1))), nil)
			for part := range chunkfile.Part(partCount) {
				saveRandomListing(b, s.files, part+1)
			}
			heapBefore := measureHeap()
			for b.Loop() {
				s, _ = Open(config)
				s.WaitForIndex(b.Context())
				expectError(b, s.Close(), nil)
			}
			b.ReportMetric((measureHeap()-heapBefore)/float64(s.GetUsage().ChunkCount), "heap-B/chunk")
			runtime.KeepAlive(s)
		})
	}
}

func saveRandomListing(b *testing.B, files *chunkfile.Directory, part chunkfile.Part) {
	expectError(b, files.CreatePart(part), nil)
	version, err := files.GetVersion(part)
	expectError(b, err, nil)
	random := rand.NewChaCha8([32]byte{byte(part)})
	expectError(b, files.SaveListing(part, version, func(add func(chunkfile.File)) error {
		for range defaultPartSize {
			entry := chunkfile.Entry{Size: chunk.MaxSize}
			_, _ = random.Read(entry.Key[:])
			add(chunkfile.File{Entry: entry})
		}
		return nil
	}), nil)
}
