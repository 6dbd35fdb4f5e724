package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestFirstCallOfAStreamWaitsForNoReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admission
		requireAdmitted := func(streamID uint64, size int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := a.acquire(ctx, 1, streamID, size); err != nil {
				t.Fatalf("stream %d, %d bytes: %v", streamID, size, err)
			}
		}
		for range 2 * maxMemory / chunk.MaxSize {
			a.enqueue(1, 1, chunk.MaxSize)
		}
		requireAdmitted(0, chunk.MaxSize) // A save.
		for streamID := range uint64(16) {
			requireAdmitted(2+streamID, chunk.MaxSize)
		}
		for streamID := range uint64(1000) {
			a.enqueue(1, 100+streamID, chunk.MaxSize)
		}
		requireAdmitted(99, minCallWeight)
		for streamID := range uint64(1000) {
			a.enqueue(1, 2000+streamID, minCallWeight)
		}
		if a.usedBytes > 256<<20 {
			t.Errorf("%d bytes are in use", a.usedBytes)
		}
	})
}

func TestSaveIsAdmittedWhileStreamsFillTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admission
		for callerID := range uint64(200) {
			a.enqueue(callerID, 1, chunk.MaxSize)
			a.enqueue(callerID, 2, minCallWeight)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := a.acquire(ctx, 1000, 0, chunk.MaxSize); err != nil {
			t.Error(err)
		}
		for callerID := range uint64(200) {
			a.enqueue(2000+callerID, 0, chunk.MaxSize)
		}
		if a.usedBytes > 256<<20 {
			t.Errorf("%d bytes are in use", a.usedBytes)
		}
	})
}
