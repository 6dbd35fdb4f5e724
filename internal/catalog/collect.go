package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	inventoryConcurrency = 16
	inventoryPageTimeout = time.Minute
	// maxInventoryPageCount and maxInventoryLength bound what one node can add. A node with 16 million provider
	// records, or a million entries, exceeds them.
	maxInventoryPageCount = 4096
	maxInventoryLength    = 1 << 20
	maxBusyCount          = 8

	fetchConcurrency = 256
	fetchTimeout     = 8 * time.Second
	// minReporterCount nodes have to list a chunk before its loss counts, so that no single node can make names time out.
	minReporterCount = 2
)

// candidate is a chunk with the size of an entry.
type candidate struct {
	size uint16
	// reporterCount saturates at minReporterCount.
	reporterCount uint8
	// isSettled means that the chunk needs no fetch, and isRead that this node has seen its data.
	isSettled, isRead bool
}

// collector finds the entries of one shard among the chunks of the whole network. An entry of format 1 can lie in
// another shard than its folded name.
type collector struct {
	*Service
	shard uint8

	mutex      sync.Mutex
	candidates map[chunk.Key]candidate
	entries    []*foundEntry
}

// foundEntry is an entry, and the key of its chunk unless the voters already store it.
type foundEntry struct {
	statement
	chunkKey chunk.Key
	isStored bool
}

// collectEntries returns the chunks that no holder delivers, with their sizes. It asks twice, so that an outage of
// this node cannot pass for a loss.
func (c *collector) collectEntries(ctx context.Context, listNodes func(context.Context) ([]wire.Contact, error)) (lost map[chunk.Key]int, err error) {
	for range 2 {
		nodes, err := listNodes(ctx)
		if err != nil {
			return nil, fmt.Errorf("list the nodes: %w", err)
		}
		if err := c.readInventories(ctx, nodes); err != nil {
			return nil, err
		}
		if lost = c.fetchCandidates(ctx); len(lost) == 0 {
			break
		}
	}
	return lost, context.Cause(ctx)
}

// readInventories requires half of the nodes. All 20 provider tables of a key are then missed with a probability of
// one in a million, and its holders have to be missed too.
func (c *collector) readInventories(ctx context.Context, nodes []wire.Contact) error {
	var answerCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(inventoryConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			isListed := make(map[chunk.Key]bool)
			if c.readInventory(ctx, node, true, isListed) == nil && c.readInventory(ctx, node, false, isListed) == nil {
				answerCount.Add(1)
			}
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	if count := int(answerCount.Load()); count == 0 || 2*count < len(nodes) {
		return fmt.Errorf("%d of %d directly reachable nodes have listed their catalog entries, expected at least half: upgrade or start more nodes", count, len(nodes))
	}
	return nil
}

func (c *collector) readInventory(ctx context.Context, node wire.Contact, isStored bool, isListed map[chunk.Key]bool) error {
	query := wire.ListEntryChunks{Shard: c.shard, IsStored: isStored}
	for pageCount := 0; pageCount < maxInventoryPageCount && len(isListed) < maxInventoryLength; pageCount++ {
		chunks, last, err := c.fetchInventoryPage(ctx, node, &query)
		if err != nil {
			return err
		}
		for _, listed := range chunks {
			c.addCandidate(listed, !isListed[listed.Key])
			isListed[listed.Key] = true
		}
		if last == math.MaxUint64 {
			return nil
		}
		query.First = last + 1
	}
	return errors.New("the inventory exceeds its limit")
}

func (c *collector) fetchInventoryPage(ctx context.Context, node wire.Contact, query *wire.ListEntryChunks) (chunks []wire.EntryChunk, last uint64, err error) {
	if node.ID == c.Endpoint.Self.ID {
		return c.inventory.listChunks(query)
	}
	ctx, cancel := context.WithTimeout(ctx, inventoryPageTimeout)
	defer cancel()
	for busyCount := 0; ; busyCount++ {
		var header wire.EntryChunks
		response, err := c.Endpoint.CallWithBody(ctx, node, wire.Encode(query), &header, maxInventoryBodySize)
		if delay, isBusy := rpc.GetRetryAfter(err); isBusy && busyCount < maxBusyCount && rpc.Sleep(ctx, delay) {
			continue
		}
		if err == nil {
			err = cbor.Unmarshal(response.Body, &chunks)
		}
		return chunks, header.Last, err
	}
}

// addCandidate believes that a chunk is unrelated only outside the shard, where an entry of the shard is rare.
func (c *collector) addCandidate(listed wire.EntryChunk, isNewReporter bool) {
	if !isEntrySize(listed.Size) {
		return
	}
	if listed.Data != nil && chunk.Sum(listed.Data) == listed.Key {
		c.addChunk(listed.Key, listed.Data)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.candidates[listed.Key]
	known.size = uint16(listed.Size)
	known.isSettled = known.isSettled || listed.IsUnrelated && getShard(listed.Key) != c.shard
	if isNewReporter {
		known.reporterCount = min(known.reporterCount+1, minReporterCount)
	}
	c.candidates[listed.Key] = known
}

// addChunk takes the verified data of key.
func (c *collector) addChunk(key chunk.Key, data []byte) {
	s, err := c.verifier.decodeChunk(key, data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && getShard(s.GetKey()) == c.shard && !c.candidates[key].isRead {
		c.entries = append(c.entries, &foundEntry{statement: s, chunkKey: key})
	}
	c.candidates[key] = candidate{isSettled: true, isRead: true}
}

func (c *collector) fetchCandidates(ctx context.Context) (lost map[chunk.Key]int) {
	var keys []chunk.Key
	for key, known := range c.candidates {
		if !known.isSettled {
			keys = append(keys, key)
		}
	}
	var group errgroup.Group
	group.SetLimit(fetchConcurrency)
	for _, key := range keys {
		group.Go(func() error {
			if result := c.fetchChunk(ctx, key); result.Err == nil {
				c.addChunk(key, result.Data)
			}
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	lost = make(map[chunk.Key]int)
	for _, key := range keys {
		known := c.candidates[key]
		if !known.isSettled && known.reporterCount == minReporterCount {
			lost[key] = int(known.size)
		}
		known.reporterCount = 0
		c.candidates[key] = known
	}
	return lost
}

// fetchChunk accepts any size, because a receipt can state a false one.
func (s *Service) fetchChunk(ctx context.Context, key chunk.Key) download.Result {
	return <-s.StartFetch(ctx, download.Request{Key: key, Size: download.UnknownSize, MaxWholeSize: chunk.BlockSize, Timeout: fetchTimeout})
}
