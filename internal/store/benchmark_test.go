package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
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

// BenchmarkOpen uses empty files, because Open reads only their names.
func BenchmarkOpen(b *testing.B) {
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, chunkCount := range []int{15_000, 1_000_000} {
		b.Run(fmt.Sprintf("chunks=%d", chunkCount), func(b *testing.B) {
			config := Config{Directory: b.TempDir()}
			expectError(b, openStore(b, config).Close(), nil)
			for index := range chunkCount {
				name := chunk.Sum([]byte(strconv.Itoa(index))).String() + "-4194304"
				expectError(b, os.WriteFile(filepath.Join(config.Directory, chunksName, name), nil, 0o600), nil)
			}
			heapBefore := measureHeap()
			var s *Store
			for b.Loop() {
				s, _ = Open(config)
				expectError(b, s.Close(), nil)
			}
			b.ReportMetric((measureHeap()-heapBefore)/float64(s.GetUsage().ChunkCount), "heap-B/chunk")
			runtime.KeepAlive(s)
		})
	}
}
