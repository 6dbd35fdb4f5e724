package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/ipfs/boxo/exchange"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	kbucket "github.com/libp2p/go-libp2p-kbucket"
	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	holderCount   = 5
	recordCopies  = 20
	bytesInFlight = 64 << 20 // of one download, as in Lumen
)

var errWrongData = errors.New("a block differs from the original")

// piece is blocks that have the same holders. Only its first block is announced.
type piece []blocks.Block

// file is a tree of depth one. The first block of the first piece is the root, which lists the
// others unless it is the whole file. Every node's block store shares these bytes.
type file struct{ pieces []piece }

func splitFile(seed uint64, spec trace.File, config settings) (*file, error) {
	content, err := trace.OpenContent(seed, spec)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	data := make([]byte, spec.Size)
	if _, err := io.ReadFull(content, data); err != nil {
		return nil, err
	}
	var all piece
	var links []byte
	for leaf := range slices.Chunk(data, config.BlockSize) {
		all = append(all, blocks.NewBlock(leaf))
		links = append(links, all[len(all)-1].Cid().Bytes()...)
	}
	root := piece{blocks.NewBlock(links)}
	switch {
	case len(all) == 1:
		return &file{[]piece{all}}, nil
	case config.PieceSize == 0:
		return &file{[]piece{append(root, all...)}}, nil
	}
	return &file{slices.AppendSeq([]piece{root}, slices.Chunk(all, config.PieceSize/config.BlockSize))}, nil
}

func (c *cluster) preloadFiles(ctx context.Context) error {
	c.files = map[int]*file{}
	var loads errgroup.Group
	loads.SetLimit(runtime.GOMAXPROCS(0))
	for _, spec := range c.trace.Files {
		if !spec.Preloaded {
			continue
		}
		loaded := &file{}
		c.files[spec.ID] = loaded
		loads.Go(func() error {
			split, err := splitFile(c.trace.Header.Seed, spec, c.config)
			if err != nil {
				return err
			}
			*loaded = *split
			random := trace.NewRandom(c.trace.Header.Seed, "libp2p holders", spec.ID)
			for _, p := range split.pieces {
				for _, holder := range c.chooseHolders(random) {
					err = cmp.Or(err, holder.blocks.PutMany(ctx, p), c.announcePiece(ctx, holder, p))
				}
			}
			return err
		})
	}
	return loads.Wait()
}

func (c *cluster) chooseHolders(random *rand.Rand) (holders []*node) {
	remaining := map[bool]int{true: c.config.RentedHolders, false: holderCount - c.config.RentedHolders}
	for _, index := range random.Perm(len(c.servers)) {
		if n := c.servers[index]; remaining[n.spec.AlwaysOn] > 0 {
			remaining[n.spec.AlwaysOn]--
			holders = append(holders, n)
		}
	}
	return holders
}

// announcePiece writes the provider record straight into the closest servers. That is the best
// outcome of a DHT announcement, at no cost.
func (c *cluster) announcePiece(ctx context.Context, holder *node, p piece) error {
	key, info := p[0].Cid().Hash(), holder.getAddressInfo()
	ids, servers := make([]peer.ID, len(c.servers)), map[peer.ID]*node{}
	for index, n := range c.servers {
		ids[index], servers[n.host.ID()] = n.host.ID(), n
	}
	for _, id := range kbucket.SortClosestPeers(ids, kbucket.ConvertKey(string(key)))[:min(recordCopies, len(ids))] {
		if err := servers[id].dht.ProviderStore().AddProvider(ctx, key, info); err != nil {
			return err
		}
	}
	return nil
}

// fetchFile requests the other blocks only once it has the root, as if it had parsed it.
func (c *cluster) fetchFile(ctx context.Context, reader *node, f *file) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(max(bytesInFlight/cmp.Or(c.config.PieceSize, bytesInFlight), 1))
	first, session := f.pieces[0], reader.bitswap.NewSession(ctx)
	err := fetchBlocks(ctx, session, first[:1])
	if err == nil {
		err = fetchBlocks(ctx, session, first[1:])
	}
	if err != nil {
		return err
	}
	for _, p := range f.pieces[1:] {
		fetches.Go(func() error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			return fetchBlocks(ctx, reader.bitswap.NewSession(ctx), p)
		})
	}
	return fetches.Wait()
}

func fetchBlocks(ctx context.Context, session exchange.Fetcher, expected piece) error {
	missing, keys := map[cid.Cid]blocks.Block{}, make([]cid.Cid, len(expected))
	for index, block := range expected {
		missing[block.Cid()], keys[index] = block, block.Cid()
	}
	received, err := session.GetBlocks(ctx, keys)
	if err != nil {
		return err
	}
	for block := range received {
		if original, ok := missing[block.Cid()]; ok && !bytes.Equal(block.RawData(), original.RawData()) {
			return errWrongData
		}
		delete(missing, block.Cid())
	}
	if len(missing) > 0 {
		return fmt.Errorf("%d blocks are missing: %w", len(missing), context.Cause(ctx))
	}
	return nil
}

// serveFile makes a reachable reader one more holder of a file that it has fetched.
func (c *cluster) serveFile(ctx context.Context, reader *node, f *file) (err error) {
	if !c.config.ReadersServe || reader.spec.NAT.Type != "" {
		return nil
	}
	for _, p := range f.pieces {
		err = cmp.Or(err, reader.blocks.PutMany(ctx, p), reader.bitswap.NotifyNewBlocks(ctx, p...), c.announcePiece(ctx, reader, p))
	}
	return err
}
