package control

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
)

func TestFailedFetchDeliversBlocksThatAResumedOneKeeps(t *testing.T) {
	const receivedBlockCount = 100
	var hasFailed atomic.Bool
	store := new(filestest.Store)
	store.BeforeBlock.Set(func(_ context.Context, _ chunk.Key, index int) error {
		if index == receivedBlockCount && !hasFailed.Swap(true) {
			return download.ErrTimeout
		}
		return nil
	})
	client, _ := startServer(t, store, map[string]Handler{})
	data := make([]byte, chunk.MaxSize-1)
	_, _ = rand.Read(data)
	blockCount := 0
	request := download.Request{Key: store.Add(data), Size: len(data), Buffer: make([]byte, len(data)), OnBlock: func(block download.Block) {
		blockCount++
		if !bytes.HasPrefix(data[block.Index*chunk.BlockSize:], block.Data) {
			t.Errorf("block %d differs", block.Index)
		}
	}}
	if result := <-client.StartFetch(t.Context(), request); !errors.Is(result.Err, download.ErrTimeout) || blockCount != receivedBlockCount {
		t.Fatalf("got %v after %d blocks", result.Err, blockCount)
	}
	request.IsResumed = true
	if result := <-client.StartFetch(t.Context(), request); !bytes.Equal(result.Data, data) || store.BlockCount.Load() != chunk.MaxBlockCount {
		t.Fatalf("got %d bytes and %v, with %d blocks from the network", len(result.Data), result.Err, store.BlockCount.Load())
	}
}

func TestAdmissionBoundsTheMemoryOfManyCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admission
		var usedBytes atomic.Int64
		var calls sync.WaitGroup
		for index := range uint64(200 * 4) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index)*time.Second/10)
				defer cancel()
				release, err := a.acquire(ctx, index%200, 0, chunk.MaxSize)
				if err != nil {
					return
				}
				defer release()
				if used := usedBytes.Add(chunk.MaxSize); used > maxMemory {
					t.Errorf("%d bytes are in use", used)
				}
				time.Sleep(time.Second)
				usedBytes.Add(-chunk.MaxSize)
			})
		}
		calls.Wait()
		if a.usedBytes != 0 || len(a.callers) != 0 || len(a.waiters) != 0 {
			t.Fatalf("%d bytes, %d callers and %d waiters remain", a.usedBytes, len(a.callers), len(a.waiters))
		}
	})
}

func TestStalledCallerLeavesMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admission
		for range 100 {
			go func() { _, _ = a.acquire(t.Context(), 1, 0, chunk.MaxSize) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := a.acquire(ctx, 2, 0, chunk.MaxSize); err != nil {
			t.Fatal(err)
		}
	})
}
