package filestest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/upload"
)

const TestRoundTrip = 100 * time.Millisecond

// NewDelayedStore answers every fetch after one round trip.
func NewDelayedStore() *Store {
	store := new(Store)
	store.BeforeFetch.Set(func(ctx context.Context, _ download.Request) error {
		rpc.Sleep(ctx, TestRoundTrip)
		return nil
	})
	return store
}

// NewFailingStore answers as a network does whose holders of an absent chunk have crashed.
func NewFailingStore() *Store {
	store := new(Store)
	store.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
		rpc.Sleep(ctx, TestRoundTrip)
		if _, isStored := store.Get(request.Key); isStored {
			return nil
		}
		request.OnMissing()
		rpc.Sleep(ctx, download.DefaultTimeout-TestRoundTrip)
		return cmp.Or(ctx.Err(), download.ErrTimeout)
	})
	return store
}

// RequireBlockCount waits for the prefetches, and then allows 1.2 times expectedCount.
func RequireBlockCount(t *testing.T, store *Store, expectedCount int) {
	t.Helper()
	time.Sleep(time.Minute)
	count := store.BlockCount.Swap(0)
	t.Logf("fetched %d blocks for %d", count, expectedCount)
	if float64(count) > 1.2*float64(expectedCount) {
		t.Fatal("expected at most 1.2 times the blocks")
	}
}

// InspectingSaver passes each chunk to a function, and stores nothing.
type InspectingSaver func(data []byte)

func (inspect InspectingSaver) SaveChunk(_ context.Context, data []byte, _ *identity.Publisher) (upload.Result, error) {
	inspect(data)
	return upload.Result{}, nil
}

var ErrConnectionLost = fmt.Errorf("connection lost: %w", io.EOF)
