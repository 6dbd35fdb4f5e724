package catalog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// tableCount complete tables answer for each page, so that none alone can hide an entry.
	tableCount = 3
	// spareCount further tables are asked for one name, whose answers are small, so that the fastest count.
	spareCount = 3
	// A further table is asked after each hedge delay, unless enough answers are in transfer.
	nameHedgeDelay, listHedgeDelay = 300 * time.Millisecond, time.Second
	// queryTimeout is how long a table may send nothing.
	queryTimeout = 2 * answerTimeout
	// maxReceivingCount answers in transfer stop the hedging: on a slow downlink, each spare delays all others.
	maxReceivingCount = tableCount + 1
	// FullPageBytes is the maximum size of the tableCount answers of a page.
	FullPageBytes = tableCount * maxPageSize
)

// PageRequest asks for the first page of a query.
type PageRequest struct {
	wire.CatalogQuery
	// IsExhaustive asks every table that can have a record, instead of tableCount.
	IsExhaustive bool
	// IncludeChunks fills Page.Chunks.
	IncludeChunks bool
	// IsResolution means that marks tell the caller whether the page lacks an entry.
	IsResolution bool
	// SeeksEqualEditions also asks the other closest tables that may be live, if the page has an entry.
	SeeksEqualEditions bool
	// IsUnconfirmed means that an earlier page has put the listing in doubt. Like IsResolution, it omits the confirmation.
	IsUnconfirmed bool
}

// Page has verified entries in no order. One that shares its key range with the page's first or last
// position can also be in the adjacent page.
type Page struct {
	Entries []Entry
	// Last is the last position that the page covers.
	Last uint64
	// Unavailable has the chunks that may be entries, and that no table or holder delivered.
	Unavailable []chunk.Key
	Chunks      []EntryChunk
	// UnresponsiveVoterCount is 0, unless so many voters of one shard did not answer that they can have accepted other entries.
	UnresponsiveVoterCount int
	// OfflineTableCount is as in IncompleteError.
	OfflineTableCount int
	// IdleTime is how long the confirmation waited for at most 4 tables after the last byte of any answer.
	IdleTime time.Duration
}

// EntryChunk has the key of the chunk that stores Entry.
type EntryChunk struct {
	Entry Entry
	Key   chunk.Key
}

// CanRecur reports whether a page after p can have entry.
func (p Page) CanRecur(entry Entry) bool { return entry.getKeyRange().Last > p.Last }

// tableAnswer is one table's page.
type tableAnswer struct {
	sender identity.NodeID
	wire.CatalogPage
	wire.CatalogPageBody
}

// pageSearch is one call of FetchPage.
type pageSearch struct {
	*Service
	PageRequest
	startTime time.Time
	calls     sync.WaitGroup
	results   chan func()
	// pendingCount includes a lookup.
	pendingCount int
	// receivingCount is the number of answers that have begun to arrive.
	receivingCount atomic.Int32
	// progressTime is when a part of an answer last arrived.
	progressTime atomic.Pointer[time.Time]

	lookupCount int
	isLookingUp bool
	lookupErr   error

	queue        []wire.Contact
	isAsked      map[identity.NodeID]bool
	allowedCount int
	// found has the nodes that the lookups have returned.
	found []wire.Contact
	// legacyQueue has the nodes whose release has no catalog, until their records are read.
	legacyQueue     []wire.Contact
	legacyCallCount int
	// legacyClaimCount is the number of first-release tables that a listing has read, and that claim to be complete.
	legacyClaimCount int
	// unreadLegacyIDs has the first-release tables that were asked for all records of the page, and did not deliver them.
	unreadLegacyIDs []identity.NodeID
	// legacyIDs has the other nodes without a catalog that askRemainingTables has counted as answered.
	legacyIDs []identity.NodeID

	answers []tableAnswer
	// completeEnds has the Last of each complete answer.
	completeEnds []uint64
	// failureCount leaves out the nodes whose release has no catalog.
	failureCount int
}

// FetchPage merges the pages of the tables that are closest to request.First.
func (s *Service) FetchPage(ctx context.Context, request PageRequest) (Page, error) {
	target := identity.NodeID(keyspace.Range{First: request.First}.GetFirstKey())
	if request.IsLatestOnly {
		s.Voters.PrepareWrite(chunk.Key(target)) // The caller looks up a mark next.
	}
	search := &pageSearch{Service: s, PageRequest: request, startTime: time.Now(), results: make(chan func()), isAsked: make(map[identity.NodeID]bool)}
	if err := search.askTables(ctx, target); err != nil {
		return Page{}, err
	}
	if ctx.Err() != nil {
		return Page{}, context.Cause(ctx)
	}
	// Without a complete table, the records have spilled or are being copied, and most tables have to answer.
	if len(search.completeEnds) == 0 && len(search.answers) <= search.failureCount {
		return Page{}, fmt.Errorf("%d of %d nodes answered for the catalog, and %d run a release without one",
			len(search.answers), len(search.isAsked), len(search.isAsked)-len(search.answers)-search.failureCount)
	}
	page := Page{Last: search.chooseLast()}
	if !request.IsResolution && !request.IsUnconfirmed {
		if err := search.confirmPage(ctx, target, &page); err != nil {
			return Page{}, err
		}
		page.OfflineTableCount = search.getOfflineTableCount()
		if page.UnresponsiveVoterCount == 0 && page.OfflineTableCount == 0 {
			if err := search.limitToAnsweredKeys(&page); err != nil {
				return Page{}, err
			}
		}
	}
	if request.SeeksEqualEditions && !request.IsExhaustive {
		search.findEqualEditions(ctx, target, page.Last)
	}
	search.mergeAnswers(ctx, &page)
	return page, context.Cause(ctx)
}

func (p *pageSearch) isListing() bool { return !p.IsResolution && !p.IsLatestOnly }

func (p *pageSearch) hasEnoughAnswers() bool {
	return len(p.completeEnds) >= tableCount && !p.IsExhaustive
}

// askTables asks the closest tables in order, and looks up more whenever it runs out of them.
func (p *pageSearch) askTables(ctx context.Context, target identity.NodeID) error {
	defer p.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	initialCount, hedgeDelay := p.getFanout()
	p.allowedCount = initialCount
	hedges := time.NewTicker(hedgeDelay)
	defer hedges.Stop()
	for !p.hasEnoughAnswers() {
		p.askQueued(ctx)
		if len(p.queue) == 0 && (len(p.isAsked) < p.allowedCount || p.pendingCount == 0) {
			p.startNextLookup(ctx, target)
		}
		p.askLegacyTables(ctx, target)
		if p.pendingCount == 0 {
			return p.lookupErr
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case applyResult := <-p.results:
			p.pendingCount--
			applyResult()
		case <-hedges.C:
			// Each queryTimeout adds a spare, so that a table cannot stall the page by sending slowly.
			receivingCount := int(p.receivingCount.Load())
			if receivingCount < maxReceivingCount && len(p.completeEnds)+receivingCount < tableCount+int(time.Since(p.startTime)/queryTimeout) {
				p.allowedCount++
			}
			if len(p.queue) == 0 {
				// A lookup waits for unresponsive nodes, long after it has reached some complete tables.
				p.queue = p.Endpoint.Table.FindClosest(routing.Query{Target: target, Count: initialCount})
			}
		}
	}
	return nil
}

// startCall runs call concurrently, and the function that it returns in askTables.
func (p *pageSearch) startCall(ctx context.Context, call func() (applyResult func())) {
	p.pendingCount++
	p.calls.Go(func() {
		select {
		case p.results <- call():
		case <-ctx.Done():
		}
	})
}

func (p *pageSearch) askQueued(ctx context.Context) {
	for len(p.queue) > 0 && (len(p.isAsked) < p.allowedCount || p.pendingCount == 0) {
		contact := p.queue[0]
		p.queue = p.queue[1:]
		if p.isAsked[contact.ID] {
			continue
		}
		p.isAsked[contact.ID] = true
		p.startCall(ctx, func() func() {
			answer, err := p.askTable(ctx, contact, p.CatalogQuery, nil)
			// The second release sends no OfflineTableCount, and claims completeness although it has refused records.
			if answer.OfflineTableCount == nil && p.isListing() {
				answer.IsComplete = false
			}
			return func() { p.allowedCount += p.recordAnswer(contact, answer, err) }
		})
	}
}

// lookupWidths follow the first lookup, which the routing table alone may answer.
var lookupWidths = [...]int{routing.NeighborhoodSize, lookup.MaxWidth}

func (p *pageSearch) startNextLookup(ctx context.Context, target identity.NodeID) {
	index := p.lookupCount
	if p.isLookingUp || index > len(lookupWidths) || p.lookupErr != nil {
		return
	}
	p.isLookingUp = true
	p.lookupCount++
	p.startCall(ctx, func() func() {
		var neighborhood lookup.Neighborhood
		var err error
		switch {
		case index > 0:
			neighborhood, err = p.Finder.FindClosest(ctx, target, lookupWidths[index-1])
		case p.Endpoint.Table.Covers(target):
			neighborhood.Closest, err = p.Finder.EstimateClosest(ctx, target)
		default:
			neighborhood, err = p.Finder.FindHoldersByMajority(ctx, chunk.Key(target))
		}
		return func() {
			p.isLookingUp = false
			p.queue = neighborhood.Closest
			p.found = append(p.found, neighborhood.Closest...)
			p.lookupErr = err
		}
	})
}

func (p *pageSearch) getFanout() (initialCount int, hedgeDelay time.Duration) {
	switch {
	case p.IsExhaustive:
		return lookup.MaxWidth, listHedgeDelay
	case p.IsLatestOnly:
		return tableCount + spareCount, nameHedgeDelay
	}
	return tableCount, listHedgeDelay
}

// recordAnswer returns the number of further tables to ask.
func (p *pageSearch) recordAnswer(contact wire.Contact, answer tableAnswer, err error) int {
	switch {
	case isCatalogUnsupported(err):
		p.legacyQueue = append(p.legacyQueue, contact)
		return 1
	case err != nil:
		p.failureCount++
		return 2
	}
	p.answers = append(p.answers, answer)
	if !answer.IsComplete {
		return 2
	}
	p.completeEnds = append(p.completeEnds, answer.Last)
	return 0
}

// pageDecoder bounds what a body can make a node allocate and verify.
var pageDecoder, _ = cbor.DecOptions{MaxArrayElements: maxPageLength}.DecMode()

// sendQuery fails once nothing has arrived for queryTimeout.
func (p *pageSearch) sendQuery(ctx context.Context, contact wire.Contact, query transport.Message) (response transport.Response, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(queryTimeout, cancel)
	defer timeout.Stop()
	done, isReceiving := make(chan struct{}), false
	exchange := p.Endpoint.Start(contact, transport.Call{
		Message: query, MaxResponseBody: maxPageSize,
		OnProgress: func(int) {
			timeout.Reset(queryTimeout)
			p.progressTime.Store(new(time.Now()))
			rpc.ReportProgress(ctx)
			if !isReceiving {
				isReceiving = true
				p.receivingCount.Add(1)
			}
		},
		OnDone: func(received transport.Response, callErr error) {
			response = received
			err = callErr
			close(done)
		},
	})
	defer context.AfterFunc(ctx, exchange.Cancel)()
	<-done
	if isReceiving {
		p.receivingCount.Add(-1)
	}
	return response, err
}

// askTable lets the table leave out the chunks of knownTags.
func (p *pageSearch) askTable(ctx context.Context, contact wire.Contact, query wire.CatalogQuery, knownTags []byte) (answer tableAnswer, err error) {
	answer.sender = contact.ID
	response, err := p.sendQuery(ctx, contact, wire.EncodeWithBody(&query, knownTags, getClass(knownTags)))
	err = rpc.Decode(response, err, &answer.CatalogPage)
	if err != nil {
		return answer, err
	}
	if answer.Last < query.First || answer.Last > query.Last {
		return answer, fmt.Errorf("page ends at position %d, expected %d to %d", answer.Last, query.First, query.Last)
	}
	hasOtherRevocations := answer.RevocationDigest != 0 && answer.RevocationDigest != p.Authorizer.GetRevocationSet().Digest()
	if hasOtherRevocations && !p.MergeRevocations(ctx, contact) {
		return answer, fmt.Errorf("node %s did not send its revocations", contact.ID)
	}
	err = pageDecoder.Unmarshal(response.Body, &answer.CatalogPageBody)
	return answer, err
}
