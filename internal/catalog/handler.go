package catalog

import (
	"bytes"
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

// admitRequest runs handleRequest in a goroutine that holds 1 unit of the gate, or replies BUSY if the gate is at a limit.
func (s *Service) admitRequest(request *rpc.Request, handleRequest func()) {
	release := s.gate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		handleRequest()
	})
}

func (s *Service) handleQuery(request *rpc.Request, query *wire.CatalogQuery) {
	err := CheckFilter(query.CatalogFilter)
	if query.First > query.Last {
		err = fmt.Errorf("first position %d is after last position %d", query.First, query.Last)
	}
	if request.BodySize > maxKnownTagsSize || request.BodySize%keyTagSize != 0 {
		err = fmt.Errorf("body has %d bytes, expected a multiple of %d up to %d", request.BodySize, keyTagSize, maxKnownTagsSize)
	}
	if err != nil {
		request.Reply(wire.NewReject(wire.ReasonInvalid, err))
		return
	}
	s.admitRequest(request, func() {
		ctx, cancel := context.WithTimeout(request.Context(), answerTimeout-time.Second)
		defer cancel()
		// The timer answers even while a stalled disk blocks the scan.
		rejection := time.AfterFunc(answerTimeout, func() { request.Reply(wire.NewBusy(time.Second)) })
		answer, err := s.answerQuery(ctx, request, *query)
		if err != nil {
			answer = wire.Encode(wire.NewBusy(time.Second))
		}
		if rejection.Stop() {
			request.Send(answer)
		}
	})
}

// newPageHeader ends the page where the complete region of its table does.
func newPageHeader(query wire.CatalogQuery, region keyspace.Set) wire.CatalogPage {
	if complete := region.Intersect(keyspace.Set{{First: query.First, Last: query.Last}}); complete.Contains(query.First) {
		return wire.CatalogPage{Last: complete[0].Last, IsComplete: true}
	}
	return wire.CatalogPage{Last: query.Last}
}

func (s *Service) answerQuery(ctx context.Context, request *rpc.Request, query wire.CatalogQuery) (transport.Message, error) {
	isKnown := make(map[keyTag]bool)
	if request.BodySize > 0 {
		knownTags, err := request.ReadBody(ctx)
		if err != nil {
			return transport.Message{}, err
		}
		for tag := range slices.Chunk(knownTags, keyTagSize) {
			isKnown[keyTag(tag)] = true
		}
	}
	header := newPageHeader(query, s.GetCompleteRegion())
	header.RevocationDigest = s.Authorizer.GetRevocationSet().Digest()
	query.Last = header.Last
	candidates, last, err := s.listCandidates(query, isKnown)
	if err != nil {
		return transport.Message{}, err
	}
	header.Last = last
	page := s.buildPageBody(ctx, candidates, query)
	if !query.IsLatestOnly {
		keys := keyspace.Range{First: query.First, Last: last}
		header.OfflineTableCount = s.departures.getOfflineTableVote(keys)
		page.TablePrefixes = s.departures.listTablePrefixes(keys)
	}
	body, err := cbor.Marshal(page)
	return wire.EncodeWithBody(&header, body, getClass(body)), err
}

func getClass(body []byte) transport.Class {
	if len(body) <= maxControlSize {
		return transport.ClassControl
	}
	return transport.ClassUpload
}

func (s *Service) buildPageBody(ctx context.Context, candidates []candidate, query wire.CatalogQuery) (body wire.CatalogPageBody) {
	statements, undelivered := s.loadCandidates(ctx, s.removeTakenDown(candidates, query.CatalogFilter), loadTimeout)
	if query.IsLatestOnly {
		for _, c := range candidates {
			s.cache.findLoad(c.CatalogChunk, editionTTL)
		}
	}
	for _, missing := range undelivered {
		if !missing.isUnauthorized {
			body.Unavailable = append(body.Unavailable, missing.CatalogChunk)
		}
	}
	for _, selected := range selectStatements(statements, query) {
		body.Statements = append(body.Statements, slices.Concat(selected.encoded, selected.nonce[:]))
	}
	return body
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
	// isUnauthorized means that others than the publisher can have made up its records, so that its loss is not reported.
	isUnauthorized bool
	// isRefused means that the table has no record of it, so its upload may have failed.
	isRefused bool
}

// listCandidates returns the chunks of the first page that may match query, and the page's last position.
func (s *Service) listCandidates(query wire.CatalogQuery, isKnown map[keyTag]bool) (candidates []candidate, last uint64, err error) {
	var keys []chunk.Key
	last = query.Last
	err = s.Table.Scan(keyspace.Set{{First: query.First, Last: query.Last}}, func(entry *provider.IndexEntry) bool {
		// A page cannot end within one position. Keys that share one are made up, except for one at most.
		isSurplus := len(keys) > 0 && keyspace.GetPosition(keys[len(keys)-1]) == keyspace.GetPosition(entry.Key) && entry.Publisher == identity.PublicKey{} && !s.Network.Open
		if len(entry.Holders) > 0 && !isSurplus && !isKnown[getKeyTag(entry.Key)] {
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
	var refused map[chunk.Key]provider.Group
	if !query.IsLatestOnly { // Marks show whether a name has a later entry.
		refused = s.Refusals.findGroups(keyspace.Range{First: query.First, Last: last})
	}
	for key := range refused {
		if !isKnown[getKeyTag(key)] {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b chunk.Key) int { return bytes.Compare(a[:], b[:]) })
	keys = slices.Compact(keys)
	pageLength := 0
	for batch := range slices.Chunk(keys, scanBatchLength) {
		groups, err := s.Table.ReadGroups(batch)
		if err != nil {
			return nil, 0, err
		}
		for index, group := range groups {
			found := s.findCandidates(group, query.CatalogFilter)
			if len(group.Records) == 0 {
				found = s.findCandidates(refused[batch[index]], query.CatalogFilter)
				for foundIndex := range found {
					found[foundIndex].isRefused = true
				}
			}
			found = slices.DeleteFunc(found, func(c candidate) bool {
				cached, isCached := s.cache.findStatement(c.CatalogChunk)
				isExcluded := isCached && (cached == nil || !cached.matches(query.CatalogFilter))
				if !isExcluded && (!isCached || !query.IsLatestOnly) {
					pageLength++
				}
				return isExcluded
			})
			if pageLength > maxPageLength {
				return candidates, keyspace.GetPosition(candidates[len(candidates)-1].Key), nil
			}
			candidates = append(candidates, found...)
		}
	}
	return candidates, last, nil
}

// findCandidates returns one candidate for each size of an entry in group. Anyone can sign a receipt with
// any size, so only the chunk decides which is true.
func (s *Service) findCandidates(group provider.Group, filter wire.CatalogFilter) (candidates []candidate) {
	isOneName := filter.Publisher != "" && filter.Name != ""
	for _, record := range group.Records {
		found := candidate{CatalogChunk: wire.CatalogChunk{Key: group.Key, Size: int(record.Size)}}
		if !IsEntrySize(found.Size) || isOneName && found.Size != (Entry{Publisher: filter.Publisher, Name: filter.Name}).getChunkSize() {
			continue
		}
		found.isUnauthorized = !s.Network.Open &&
			(len(group.Authorization) == 0 || isOneName && NormalizePublisher(group.Authorization.GetPublisherName()) != NormalizePublisher(filter.Publisher))
		if !slices.Contains(candidates, found) {
			candidates = append(candidates, found)
		}
	}
	return candidates
}

// removeTakenDown removes the candidates that no holder serves by design, such as files with the size of an entry.
// The query of one name keeps them, so that the takedown of an entry cannot make an older edition the latest.
func (s *Service) removeTakenDown(candidates []candidate, filter wire.CatalogFilter) []candidate {
	if s.IsTakenDown == nil || filter.Publisher != "" && filter.Name != "" {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return s.IsTakenDown(c.Key, 0, c.Size) })
}

// loadCandidates waits for each fetch until maxAge after its start. Authorized candidates get the first fetches.
func (s *Service) loadCandidates(ctx context.Context, candidates []candidate, maxAge time.Duration) (statements []*statement, undelivered []candidate) {
	loads, callSequence := make([]*entryLoad, len(candidates)), s.cache.loadCount.Load()
	for _, isUnauthorized := range []bool{false, true} {
		for index, c := range candidates {
			if c.isUnauthorized == isUnauthorized {
				loads[index] = s.cache.startLoad(ctx, c)
			}
		}
	}
	for index, load := range loads {
		if load != nil && !load.waitForResult(ctx, maxAge) && load.isStaleDenial(callSequence) {
			loads[index] = s.cache.startLoad(ctx, candidates[index])
		}
	}
	isDelivered := make(map[chunk.Key]bool)
	for index, load := range loads {
		if load == nil || !load.waitForResult(ctx, maxAge) {
			// A denied chunk without records is that of a failed upload.
			if load == nil || !candidates[index].isRefused || !load.hasEndedInDenial() {
				undelivered = append(undelivered, candidates[index])
			}
		} else if load.statement != nil {
			statements = append(statements, load.statement)
			isDelivered[candidates[index].Key] = true
		}
	}
	return statements, slices.DeleteFunc(undelivered, func(c candidate) bool { return isDelivered[c.Key] })
}
