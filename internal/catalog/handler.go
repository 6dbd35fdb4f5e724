package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxQueryCount, maxCallerQueryCount = 64, 32
	// MaxSearchSize is the longest search text, in bytes.
	MaxSearchSize = 512

	// A page ends after maxScannedKeyCount keys of the table, or after maxPageLength entries that it
	// may have to include. The table is read in batches, between which it commits writes.
	maxScannedKeyCount = 8192
	scanBatchLength    = 512
	maxPageLength      = 256
	maxPageSize        = maxPageLength * (paddedSize + 64)
	// maxControlSize is the largest body that is sent ahead of chunks.
	maxControlSize = 4 << 10

	// loadTimeout is how long an answer waits for an entry, before it leaves the fetch to the caller.
	loadTimeout   = 2 * time.Second
	answerTimeout = 4 * time.Second
)

// CheckFilter returns an error if a field of filter exceeds its limit.
func CheckFilter(filter wire.CatalogFilter) error {
	if len(filter.Publisher) > identity.MaxPublisherNameSize || len(filter.Name) > MaxNameSize || len(filter.Search) > MaxSearchSize {
		return fmt.Errorf("%w: the publisher, name and search text have %d, %d and %d bytes; the limits are %d, %d and %d", ErrInvalidName,
			len(filter.Publisher), len(filter.Name), len(filter.Search), identity.MaxPublisherNameSize, MaxNameSize, MaxSearchSize)
	}
	if text := filter.Publisher + "/" + filter.Name + " " + filter.Search; !utf8.ValidString(text) {
		return fmt.Errorf("%w: the filter %q is not UTF-8", ErrInvalidName, text)
	}
	return nil
}

func (s *Service) handleQuery(request *rpc.Request, query *wire.CatalogQuery) {
	err := CheckFilter(query.CatalogFilter)
	if query.First > query.Last {
		err = fmt.Errorf("first position %d is after last position %d", query.First, query.Last)
	}
	if err != nil {
		request.Reply(wire.NewReject(wire.ReasonInvalid, err))
		return
	}
	release := s.gate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		ctx, cancel := context.WithTimeout(request.Context(), answerTimeout-time.Second)
		defer cancel()
		// The timer answers even while a stalled disk blocks the scan.
		rejection := time.AfterFunc(answerTimeout, func() { request.Reply(wire.NewBusy(time.Second)) })
		answer, err := s.answerQuery(ctx, *query)
		if err != nil {
			answer = wire.Encode(wire.NewBusy(time.Second))
		}
		if rejection.Stop() {
			request.Send(answer)
		}
	})
}

func (s *Service) answerQuery(ctx context.Context, query wire.CatalogQuery) (transport.Message, error) {
	header := &wire.CatalogPage{RevocationDigest: s.Authorizer.GetRevocationSet().Digest()}
	complete := s.GetCompleteRegion().Intersect(keyspace.Set{{First: query.First, Last: query.Last}})
	if complete.Contains(query.First) {
		header.IsComplete = true
		query.Last = complete[0].Last
	}
	candidates, last, err := s.listCandidates(query)
	if err != nil {
		return transport.Message{}, err
	}
	header.Last = last
	statements, unavailable := s.loadCandidates(ctx, candidates, loadTimeout)
	if query.IsLatestOnly {
		for _, c := range candidates {
			s.cache.findLoad(c.Key, editionTTL)
		}
	}
	page := wire.CatalogPageBody{Unavailable: unavailable}
	for _, selected := range selectStatements(statements, query) {
		page.Statements = append(page.Statements, slices.Concat(selected.encoded, selected.nonce[:]))
	}
	body, err := cbor.Marshal(page)
	class := transport.ClassUpload
	if len(body) <= maxControlSize {
		class = transport.ClassControl
	}
	return wire.EncodeWithBody(header, body, class), err
}

func selectStatements(statements []*statement, query wire.CatalogQuery) []*statement {
	statements = slices.DeleteFunc(statements, func(s *statement) bool { return !s.matches(query.CatalogFilter) })
	if !query.IsLatestOnly || len(statements) == 0 {
		return statements
	}
	return []*statement{slices.MaxFunc(statements, func(a, b *statement) int { return Compare(a.Entry, b.Entry) })}
}

// candidate is a chunk that has the size of an entry.
type candidate struct {
	wire.CatalogChunk
	// isUnauthorized means that anyone can have made up its records, so that its loss is not reported.
	isUnauthorized bool
}

// listCandidates returns the chunks of the first page that may match query, and the page's last position.
func (s *Service) listCandidates(query wire.CatalogQuery) (candidates []candidate, last uint64, err error) {
	var keys []chunk.Key
	last = query.Last
	err = s.Table.Scan(keyspace.Set{{First: query.First, Last: query.Last}}, func(entry *provider.IndexEntry) bool {
		if len(entry.Holders) > 0 {
			keys = append(keys, entry.Key)
		}
		return len(keys) < maxScannedKeyCount
	})
	if err != nil {
		return nil, 0, err
	}
	if len(keys) == maxScannedKeyCount {
		last = keyspace.GetPosition(keys[len(keys)-1])
	}
	pageLength := 0
	for batch := range slices.Chunk(keys, scanBatchLength) {
		groups, err := s.Table.ReadGroups(batch)
		if err != nil {
			return nil, 0, err
		}
		for _, group := range groups {
			found, isCandidate := s.findCandidate(group, query.CatalogFilter)
			if !isCandidate {
				continue
			}
			cached, isCached := s.cache.findStatement(group.Key)
			if isCached && (cached == nil || !cached.matches(query.CatalogFilter)) {
				continue
			}
			candidates = append(candidates, found)
			if !isCached || !query.IsLatestOnly {
				pageLength++
			}
			if pageLength == maxPageLength {
				return candidates, keyspace.GetPosition(group.Key), nil
			}
		}
	}
	return candidates, last, nil
}

func (s *Service) findCandidate(group provider.Group, filter wire.CatalogFilter) (found candidate, isCandidate bool) {
	isOneName := filter.Publisher != "" && filter.Name != ""
	index := slices.IndexFunc(group.Records, func(record provider.Record) bool {
		size := int(record.Size)
		return IsEntrySize(size) && (!isOneName || size == Entry{Publisher: filter.Publisher, Name: filter.Name}.getChunkSize())
	})
	if index < 0 {
		return candidate{}, false
	}
	found.CatalogChunk = wire.CatalogChunk{Key: group.Key, Size: int(group.Records[index].Size)}
	found.isUnauthorized = len(group.Authorization) == 0 && !s.Network.Open
	return found, true
}

// loadCandidates waits for each fetch until maxAge after its start.
func (s *Service) loadCandidates(ctx context.Context, candidates []candidate, maxAge time.Duration) (statements []*statement, unavailable []wire.CatalogChunk) {
	loads := make([]*entryLoad, len(candidates))
	for index, c := range candidates {
		loads[index] = s.cache.startLoad(ctx, c.Key, c.Size)
	}
	for index, load := range loads {
		isLoaded := load != nil && load.waitForResult(ctx, maxAge)
		if isLoaded && load.statement != nil {
			statements = append(statements, load.statement)
		}
		if !isLoaded && !candidates[index].isUnauthorized {
			unavailable = append(unavailable, candidates[index].CatalogChunk)
		}
	}
	return statements, unavailable
}
