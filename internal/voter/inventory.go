package voter

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	inventoryPageLength = 1 << 14
	// maxInventoryPageCount bounds the keys that one node supplies to 134 million, which are 560 TB of chunks.
	maxInventoryPageCount = 8192
	// inventoryAttemptCount applies to each page.
	inventoryAttemptCount = 3
	inventoryConcurrency  = 32
	// reliableNodeCount is how many of a lookup's results are taken to be the closest live nodes.
	// After a mass failure, most of the 20 contacts in an answer are gone.
	reliableNodeCount = 5
	// maxPrefixBits ends the search for nodes among IDs that were chosen to share a prefix.
	maxPrefixBits = 32
)

// idPrefix is the first bitCount bits of target, whose other bits are 0.
type idPrefix struct {
	target   identity.NodeID
	bitCount int
}

// listUncovered returns the parts of p that a lookup of its target, which found closest, may have missed.
func (p idPrefix) listUncovered(closest []wire.Contact) (parts []idPrefix) {
	if len(closest) < reliableNodeCount {
		return nil
	}
	commonBitCount := min(routing.CountCommonBits(p.target, closest[reliableNodeCount-1].ID), maxPrefixBits)
	for bit := p.bitCount; bit <= commonBitCount; bit++ {
		part := idPrefix{target: p.target, bitCount: bit + 1}
		part.target[bit/8] |= 0x80 >> (bit % 8)
		parts = append(parts, part)
	}
	return parts
}

// listAllNodes returns the nodes that lookups over the whole ID space find, and those of the routing table.
func (s *Service) listAllNodes(ctx context.Context) ([]peer, error) {
	var mu sync.Mutex
	nodes := make(map[identity.PublicKey]peer)
	for prefixes := []idPrefix{{}}; len(prefixes) > 0; {
		var uncovered []idPrefix
		lookups, ctx := errgroup.WithContext(ctx)
		lookups.SetLimit(inventoryConcurrency)
		for _, prefix := range prefixes {
			lookups.Go(func() error {
				found, err := s.config.Finder.RetryClosest(ctx, prefix.target, routing.NeighborhoodSize)
				mu.Lock()
				defer mu.Unlock()
				for _, contact := range found.Closest {
					nodes[contact.Key] = convertContact(contact)
				}
				uncovered = append(uncovered, prefix.listUncovered(found.Closest)...)
				return err
			})
		}
		if err := lookups.Wait(); err != nil {
			return nil, err
		}
		prefixes = uncovered
	}
	for _, known := range s.samplePeers(math.MaxInt, acceptAnyPeer) {
		nodes[known.Key] = known
	}
	return slices.Collect(maps.Values(nodes)), nil
}

// checkCoverage requires half of the nodes. The 20 provider tables of a key then all are missed with
// a probability of at most one in a million.
func checkCoverage(inventoryCount, nodeCount int) error {
	if 2*inventoryCount < nodeCount {
		return fmt.Errorf("%d of %d directly reachable nodes can list their chunks, expected at least half: upgrade more nodes", inventoryCount, nodeCount)
	}
	return nil
}

// needsUnauthorizedRecords reports whether a record without an authorization, as the first release writes
// them, may be the only trace of a saved key. Any epoch but the founding one may follow an upgrade.
func (r *shardRepair) needsUnauthorizedRecords() bool {
	hasOutdatedNodes := r.census.countAnswers(hasAnswered) < len(r.census.answers)
	return hasOutdatedNodes || r.probe.list.Epoch != foundingEpoch || r.probe.countAnswers(hasGap) > 0 || !r.hasAllMarks()
}

// collectMarks adds the marks of all nodes' chunks and provider records to repairs.
func (s *Service) collectMarks(ctx context.Context, repairs []*shardRepair, nodeCount int) error {
	var byShard [ShardCount]*shardRepair
	header := wire.VoterCall{RecoveredShards: math.MaxUint16, OmitsUnauthorized: true}
	var region keyspace.Set
	for _, r := range repairs {
		byShard[r.index] = r
		region = region.Append(keyspace.NewPrefix(uint64(r.index)<<60, 4))
		header.OmitsUnauthorized = header.OmitsUnauthorized && !r.needsUnauthorizedRecords()
	}
	var isFull atomic.Bool
	addMarks := func(positions []position) error {
		return s.runTask(ctx, func(*task) error {
			for index, buckets := range groupMarks(positions) {
				if r := byShard[index]; r != nil && !r.storeMarks(maxCopiedMarkCount, buckets...) {
					isFull.Store(true)
				}
			}
			return nil
		})
	}
	var inventoryCount atomic.Int64
	var inventories errgroup.Group
	inventories.SetLimit(inventoryConcurrency)
	for _, node := range repairs[0].census.listTargets(hasAnswered) {
		inventories.Go(func() error {
			fetchPage := func(keys keyspace.Range) (page []position, err error) {
				query := header
				query.InventoryStart = &keys.First
				query.InventoryLast = &keys.Last
				err = s.call(ctx, node, pageTimeout, query, nil, &page)
				return page, err
			}
			if readInventory(region, fetchPage, addMarks) == nil {
				inventoryCount.Add(1)
			}
			return context.Cause(ctx)
		})
	}
	if err := inventories.Wait(); err != nil {
		return err
	}
	if isFull.Load() {
		return fmt.Errorf("the nodes list more than %d keys with one 12-bit prefix", maxCopiedMarkCount)
	}
	return checkCoverage(int(inventoryCount.Load()), nodeCount)
}

// readInventory passes the positions that one node has in region to addMarks. A page may go beyond the range that it was asked for.
func readInventory(region keyspace.Set, fetchPage func(keyspace.Range) ([]position, error), addMarks func([]position) error) error {
	for pageCount := 0; len(region) > 0; pageCount++ {
		if pageCount == maxInventoryPageCount {
			return fmt.Errorf("the inventory has more than %d pages", maxInventoryPageCount)
		}
		page, err := fetchPage(region[0])
		for attempt := 1; err != nil && attempt < inventoryAttemptCount; attempt++ {
			page, err = fetchPage(region[0])
		}
		if err == nil {
			err = addMarks(page)
		}
		if err != nil {
			return err
		}
		covered := region[0]
		if len(page) >= inventoryPageLength {
			covered.Last = max(uint64(page[len(page)-1]), covered.First)
		}
		region = region.Subtract(keyspace.Set{covered})
	}
	return nil
}
