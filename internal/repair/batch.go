package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/rpc"
)

// batchQueue collects distinct items for one consumer, up to a limit. It is safe for concurrent use.
type batchQueue[Item comparable] struct {
	limit   int
	isReady chan struct{}

	mu       sync.Mutex
	items    []Item
	isQueued map[Item]bool
}

func newBatchQueue[Item comparable](limit int) *batchQueue[Item] {
	return &batchQueue[Item]{limit: limit, isReady: make(chan struct{}, 1), isQueued: make(map[Item]bool)}
}

// addItems does not block. It drops the items that do not fit.
func (q *batchQueue[Item]) addItems(items ...Item) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, item := range items {
		if len(q.items) < q.limit && !q.isQueued[item] {
			q.isQueued[item] = true
			q.items = append(q.items, item)
			rpc.Signal(q.isReady)
		}
	}
}

// consumeBatches passes the items to consume, delay after the first of each batch, until ctx ends.
func (q *batchQueue[Item]) consumeBatches(ctx context.Context, throttle *rpc.Throttle, delay time.Duration, consume func(context.Context, []Item)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.isReady:
		}
		if !throttle.Wait(ctx, delay) {
			return
		}
		if items := q.takeItems(); len(items) > 0 {
			consume(ctx, items)
		}
	}
}

func (q *batchQueue[Item]) takeItems() []Item {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	q.isQueued = make(map[Item]bool) // A map never shrinks.
	return items
}

// runLimited calls send for each item, maxConcurrentProbes at a time, as throttle allows.
func runLimited[Item any](ctx context.Context, throttle *rpc.Throttle, items []Item, send func(Item)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for _, item := range items {
		if !throttle.Wait(ctx, 0) {
			break
		}
		group.Go(func() error {
			send(item)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
}
