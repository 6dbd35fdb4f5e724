package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/wire"
)

// FullPageBytes is the size of the largest page on the wire.
const FullPageBytes = 512 << 10

// maxListedLostCount bounds Progress.LostChunks.
const maxListedLostCount = 1000

// ErrIncomplete is wrapped by every IncompleteError.
var ErrIncomplete = fmt.Errorf("%w: the listing is incomplete", download.ErrTimeout)

// IncompleteError ends a listing that has delivered all entries of the shards other than Shards.
type IncompleteError struct {
	Shards []int
	// Cause is the error of one of Shards.
	Cause error
}

func (e *IncompleteError) Error() string {
	return fmt.Sprintf("the listing lacks entries of %d of %d shards: %v", len(e.Shards), voter.ShardCount, e.Cause)
}

func (*IncompleteError) Unwrap() error { return ErrIncomplete }

// Query selects the entries of a listing.
type Query struct {
	wire.CatalogFilter
	// Keys, unless it is zero, selects the positions of [Entry.GetKey].
	Keys keyspace.Range `cbor:"4,keyasint"`
}

func (q Query) getKeys() keyspace.Range { return cmp.Or(q.Keys, keyspace.All) }

// PageRequest asks for the page after Cursor of one shard, or of the entries with one key.
type PageRequest struct {
	Query
	Shard uint8
	// Subject, if set, replaces Shard.
	Subject *chunk.Key
	Cursor  []byte
}

// Page has verified entries in no order.
type Page struct {
	Entries []Entry
	// Statements has the signed form of each of Entries, for [EncodeChunk].
	Statements [][]byte
	// LostChunks may have been entries. A rebuild found their provider records, but no replica.
	LostChunks []chunk.Key
	Cursor     []byte
	IsLast     bool
}

// Progress is the input and the result of a listing.
type Progress struct {
	// Cursor stands for the entries that have been delivered.
	Cursor Cursor `json:"cursor"`
	// LostCount chunks with the size of an entry had lost all replicas when their shard was imported or rebuilt.
	// LostChunks has the keys of up to 1,000.
	LostCount  int         `json:"lost_count,omitempty"`
	LostChunks []chunk.Key `json:"lost_chunks,omitempty"`
	// FinishedShardCount of ShardCount shards have been listed to their end.
	FinishedShardCount, ShardCount int `json:"-"`
}

func (q Query) listRequests(cursors shardCursors) (requests []PageRequest) {
	var subject *chunk.Key
	if q.Publisher != "" && q.Name != "" {
		subject = new(DeriveNameKey(q.Publisher, q.Name))
	}
	for index, keys := range keyspace.All.Split(voter.ShardCount) {
		shard := uint8(index)
		if (keyspace.Set{keys}).Overlaps(keyspace.Set{q.getKeys()}) && (subject == nil || getShard(*subject) == shard) {
			requests = append(requests, PageRequest{Query: q, Shard: shard, Subject: subject, Cursor: cursors[shard]})
		}
	}
	return requests
}

// VisitPages passes the entries that progress.Cursor does not stand for to visit, and updates progress after each
// call that returns nil. The shards share one downlink, so it returns an *IncompleteError only once none of them
// has made progress for c.Timeout. With a slow visit, they finish one after the other.
func (c Client) VisitPages(ctx context.Context, query Query, progress *Progress, visit func(Page) error) error {
	if err := CheckFilter(query.CatalogFilter); err != nil {
		return err
	}
	cursors, err := progress.Cursor.decode(c.Network, query)
	if err != nil {
		return err
	}
	readers := startShardReaders(ctx, c.Backend, query.listRequests(cursors))
	defer readers.stop()
	progress.ShardCount = len(readers.unfinished)
	progress.FinishedShardCount = 0
	for len(readers.unfinished) > 0 {
		shard, page, err := readers.waitForPage(ctx, c.getTimeout())
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		cursors[shard] = page.Cursor
		progress.addPage(page, cursors.encode(c.Network, query))
	}
	return nil
}

func (p *Progress) addPage(page Page, cursor Cursor) {
	p.Cursor = cursor
	p.LostCount += len(page.LostChunks)
	p.LostChunks = append(p.LostChunks, page.LostChunks...)
	p.LostChunks = p.LostChunks[:min(len(p.LostChunks), maxListedLostCount)]
	if page.IsLast {
		p.FinishedShardCount++
	}
}

// List yields each entry that matches filter once, in no order. An error is the last element.
func (c Client) List(ctx context.Context, filter wire.CatalogFilter) iter.Seq2[Entry, error] {
	return c.ListSince(ctx, filter, nil)
}

// ListSince is List for the entries that progress.Cursor does not stand for. It updates progress, which may be nil,
// after the last entry of each page.
func (c Client) ListSince(ctx context.Context, filter wire.CatalogFilter, progress *Progress) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		errStopped := errors.New("the caller has stopped the listing")
		err := c.VisitPages(ctx, Query{CatalogFilter: filter}, cmp.Or(progress, new(Progress)), func(page Page) error {
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return errStopped
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(Entry{}, err)
		}
	}
}
