package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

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

// ErrUnavailableEntries is the cause of an IncompleteError whose shards have placeholders.
var ErrUnavailableEntries = errors.New("chunks that may be entries have had no replica since the catalog was imported or rebuilt; " +
	"start their holders or, if those are lost, run `lumen takedown` on each chunk that `lumen catalog` names")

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
	// Edition, unless it is 0, selects the entries with that number.
	Edition uint64 `cbor:"5,keyasint,omitempty"`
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

// AddLostShards adds the shards of p.LostChunks to the sorted set shards.
func (p Page) AddLostShards(shards []int) []int {
	for _, key := range p.LostChunks {
		shards = append(shards, int(getShard(key)))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// Progress is the input and the result of a listing.
type Progress struct {
	// Cursor stands for the entries that have been delivered.
	Cursor Cursor `json:"cursor"`
	// LostCount chunks with the size of an entry have had no replica since their shard was imported or rebuilt.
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

// listLossRequests asks for the placeholders that can be of the query's one name, which are not stored under its key.
func (q Query) listLossRequests() (requests []PageRequest) {
	if q.Publisher == "" || q.Name == "" {
		return nil
	}
	for _, encoding := range (Entry{Publisher: q.Publisher, Name: q.Name}).listEncodings() {
		lossKey := deriveNameLossKey(encoding.deriveAddress(lowerCase))
		requests = append(requests, PageRequest{Query: q, Shard: getShard(lossKey), Subject: &lossKey})
	}
	return requests
}

// VisitPages passes the entries that progress.Cursor does not stand for to visit, and updates progress after each
// call that returns nil. The shards share one downlink, so it returns an *IncompleteError only once none of them
// has made progress for c.Timeout. With a slow visit, they finish one after the other. A page with LostChunks means
// that entries may be missing, which the caller has to report. The name of query can be NAME@EDITION, as for Resolve.
func (c Client) VisitPages(ctx context.Context, query Query, progress *Progress, visit func(Page) error) error {
	query, err := c.selectEdition(ctx, query)
	if err != nil {
		return err
	}
	return c.visitPages(ctx, query, progress, visit)
}

func (c Client) visitPages(ctx context.Context, query Query, progress *Progress, visit func(Page) error) error {
	if err := CheckFilter(query.CatalogFilter); err != nil {
		return err
	}
	cursors, err := progress.Cursor.decode(c.Network, query)
	if err != nil {
		return err
	}
	requests := query.listRequests(cursors)
	progress.ShardCount, progress.FinishedShardCount = len(requests), 0
	visitAndCount := func(_ int, page Page) error {
		err := visit(page)
		if err == nil {
			progress.addLostChunks(page.LostChunks)
		}
		return err
	}
	// These go first: an entry is stored before its placeholder is retracted, so the listing has one of the two.
	for _, request := range query.listLossRequests() {
		if err := c.readPages(ctx, []PageRequest{request}, visitAndCount); err != nil {
			return err
		}
	}
	return c.readPages(ctx, requests, func(shard int, page Page) error {
		if err := visitAndCount(shard, page); err != nil {
			return err
		}
		cursors[shard] = page.Cursor
		progress.Cursor = cursors.encode(c.Network, query)
		if page.IsLast {
			progress.FinishedShardCount++
		}
		return nil
	})
}

// readPages takes at most one request for each shard.
func (c Client) readPages(ctx context.Context, requests []PageRequest, visit func(shard int, page Page) error) error {
	readers := startShardReaders(ctx, c.Backend, requests)
	defer readers.stop()
	for len(readers.unfinished) > 0 {
		shard, page, err := readers.waitForPage(ctx, c.getTimeout())
		if err == nil {
			err = visit(shard, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Progress) addLostChunks(keys []chunk.Key) {
	p.LostCount += len(keys)
	p.LostChunks = append(p.LostChunks, keys...)
	p.LostChunks = p.LostChunks[:min(len(p.LostChunks), maxListedLostCount)]
}

// IsUnavailableEntry reports whether listings wait for the chunk with key.
func (c Client) IsUnavailableEntry(ctx context.Context, key chunk.Key) (isUnavailable bool) {
	// After an error, the answer is unknown.
	_ = c.VisitPages(ctx, Query{Keys: keyspace.NewPrefix(keyspace.GetPosition(key), 64)}, new(Progress), func(page Page) error {
		isUnavailable = isUnavailable || slices.Contains(page.LostChunks, key)
		return nil
	})
	return isUnavailable
}

// List yields each entry that matches filter once, in no order. An error is the last element.
func (c Client) List(ctx context.Context, filter wire.CatalogFilter) iter.Seq2[Entry, error] {
	return c.ListSince(ctx, filter, nil)
}

// ListSince is List for the entries that progress.Cursor does not stand for. It updates progress, which may be nil,
// after the last entry of each page. The cursor stops before a placeholder, so a listing from it fails too.
func (c Client) ListSince(ctx context.Context, filter wire.CatalogFilter, progress *Progress) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		errStopped := errors.New("the caller has stopped the listing")
		progress := cmp.Or(progress, new(Progress))
		progress.LostCount, progress.LostChunks = 0, nil
		var lostShards []int
		var cursorBeforeLoss Cursor
		err := c.VisitPages(ctx, Query{CatalogFilter: filter}, progress, func(page Page) error {
			if len(lostShards) == 0 {
				cursorBeforeLoss = progress.Cursor
			}
			lostShards = page.AddLostShards(lostShards)
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return errStopped
				}
			}
			return nil
		})
		if len(lostShards) > 0 {
			progress.Cursor = cursorBeforeLoss
			err = cmp.Or[error](err, &IncompleteError{Shards: lostShards, Cause: ErrUnavailableEntries})
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(Entry{}, err)
		}
	}
}
