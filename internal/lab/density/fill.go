package density

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// batchSize is the number of chunks that are signed before their nodes write them.
	batchSize = 8192
	// receiptEpoch precedes the epoch of any store, so that a holder can withdraw these receipts.
	receiptEpoch = 1
)

// nodeDisk is the open data directory of a local node.
type nodeDisk struct {
	chunks *store.Store
	table  *provider.Table
}

type filler struct {
	*archive
	network   identity.NetworkID
	publisher *identity.Publisher
	disks     map[identity.NodeID]*nodeDisk
}

// Fill writes the archive of t.Header.Density into directories, which maps this machine's founders
// to their data directories. It returns the number of keys in the whole network.
func Fill(ctx context.Context, t *trace.Trace, getAddress func(node int) netip.Addr, directories map[int]string) (keyCount int, err error) {
	network, root := trace.DeriveNetwork(t.Header.Seed)
	f := &filler{archive: newArchive(t, getAddress), network: network.ID, disks: map[identity.NodeID]*nodeDisk{}}
	if f.publisher, err = identity.IssuePublisher(network, root, "density"); err != nil {
		return 0, err
	}
	for id, directory := range directories {
		opened, openErr := openDisk(directory, t.Nodes[id].ProviderLimit)
		if openErr != nil {
			return 0, fmt.Errorf("open the disk of node %d: %w", id, openErr)
		}
		defer func() { err = errors.Join(err, opened.table.Close(), opened.chunks.Close()) }()
		f.disks[trace.DeriveNodeKey(f.seed, id).Public().ID()] = opened
	}
	if err := writeMarks(t, directories); err != nil {
		return 0, err
	}
	if t.Header.Density.FillRatio > 0 {
		placed := newVolume(f.archive, t).placeChunks()
		slices.SortFunc(placed, func(a, b placedChunk) int { return bytes.Compare(a.key[:], b.key[:]) })
		return len(placed), f.writeChunks(ctx, len(placed), func(rank int) placedChunk { return placed[rank] })
	}
	indexes := f.listInKeyOrder(t.Header.Density)
	return len(indexes), f.writeChunks(ctx, len(indexes), func(rank int) placedChunk { return f.placeChunk(int(indexes[rank].index)) })
}

// writeChunks writes count chunks, which getChunk returns in key order. Each worker takes a contiguous
// range of keys, and so mostly other nodes than the rest.
func (f *filler) writeChunks(ctx context.Context, count int, getChunk func(rank int) placedChunk) error {
	workers, ctx := errgroup.WithContext(ctx)
	rangeSize := count/runtime.GOMAXPROCS(0) + 1
	for first := 0; first < count; first += rangeSize {
		workers.Go(func() error {
			for rank, end := first, min(first+rangeSize, count); rank < end; {
				var batch []*signedChunk
				for ; rank < end && len(batch) < batchSize; rank++ {
					batch = append(batch, f.signChunk(getChunk(rank)))
				}
				if err := cmp.Or(context.Cause(ctx), f.writeBatch(batch)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func openDisk(directory string, providerLimit int) (*nodeDisk, error) {
	fileSystem, err := diskem.Open(diskem.Config{SkipHostSync: true})
	if err != nil {
		return nil, err
	}
	chunks, err := store.Open(store.Config{FS: sparseFS{fileSystem}, Directory: directory, Quota: math.MaxInt64 / 2})
	if err != nil {
		return nil, err
	}
	// A full table needs no spilling, because its keys are in enough other tables.
	table, err := provider.Open(provider.Config{
		FS: fileSystem, Directory: filepath.Join(directory, node.RecordsDirectoryName), Limit: providerLimit,
		IsAuthorized: func(publisher identity.PublicKey) bool { return publisher != identity.PublicKey{} },
	})
	if err != nil {
		return nil, errors.Join(err, chunks.Close())
	}
	return &nodeDisk{chunks: chunks, table: table}, nil
}

// chunkIndex names a chunk in 8 bytes, since a machine sorts up to 60 million of them.
type chunkIndex struct{ prefix, index uint32 }

// listInKeyOrder returns the chunks that density covers. The order makes each batch touch few nodes, and
// few files of their tables.
func (f *filler) listInKeyOrder(density trace.Density) []chunkIndex {
	parts := make([][]chunkIndex, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for part := range parts {
		workers.Go(func() {
			for index := part; index < f.keyCount; index += len(parts) {
				if key := chunk.Sum(MakeChunk(f.seed, index)); density.Covers(key) {
					parts[part] = append(parts[part], chunkIndex{prefix: uint32(keyspace.GetPosition(key) >> 32), index: uint32(index)})
				}
			}
		})
	}
	workers.Wait()
	indexes := slices.Concat(parts...)
	slices.SortFunc(indexes, func(a, b chunkIndex) int { return cmp.Compare(a.prefix, b.prefix) })
	return indexes
}

// signedChunk has an authorization if a local node holds it or has its records, and records in the latter case.
type signedChunk struct {
	placedChunk
	authorization identity.Authorization
	records       []provider.Record
}

func (f *filler) signChunk(placed placedChunk) *signedChunk {
	c := &signedChunk{placedChunk: placed}
	isLocal := func(contact wire.Contact) bool { return f.disks[contact.ID] != nil }
	if slices.ContainsFunc(c.holders, isLocal) || slices.ContainsFunc(c.owners, isLocal) {
		c.authorization = f.publisher.Authorize(f.network, c.key)
	}
	if slices.ContainsFunc(c.owners, isLocal) {
		for _, holder := range c.holders {
			receipt := f.keyPairs[holder.ID].SignReceipt(f.network, c.key, uint32(c.size), receiptEpoch, identity.Nonce{})
			c.records = append(c.records, provider.Record{Receipt: receipt})
		}
	}
	return c
}

func (f *filler) writeBatch(batch []*signedChunk) error {
	replicas, groups := map[identity.NodeID][]*signedChunk{}, map[identity.NodeID][]provider.Group{}
	for _, c := range batch {
		for _, holder := range c.holders {
			replicas[holder.ID] = append(replicas[holder.ID], c)
		}
		for _, owner := range c.owners {
			groups[owner.ID] = append(groups[owner.ID], provider.Group{Key: c.key, Records: c.records, Authorization: c.authorization})
		}
	}
	buffer := make([]byte, batch[0].size) // All chunks of a fill have one size.
	for id, opened := range f.disks {
		for _, c := range replicas[id] {
			copy(buffer, MakeChunk(f.seed, c.index))
			if err := opened.writeReplica(c, buffer); err != nil {
				return fmt.Errorf("store chunk %s: %w", c.key, err)
			}
		}
		if _, err := opened.table.Merge(groups[id]); err != nil {
			return err
		}
	}
	return nil
}

func (d *nodeDisk) writeReplica(c *signedChunk, data []byte) error {
	reservation, err := d.chunks.Reserve(len(data))
	if err != nil {
		return err
	}
	return reservation.Commit(c.key, data, c.authorization)
}
