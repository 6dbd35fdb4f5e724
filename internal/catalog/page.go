package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// tableCount complete tables answer for each page, so that none alone can hide an entry.
	tableCount = 3
	// spareCount further tables are asked for one name, whose answers are small, so that the fastest count.
	spareCount = 3
	// A further table is asked after each hedge delay.
	nameHedgeDelay, listHedgeDelay = 300 * time.Millisecond, time.Second
	queryTimeout                   = 2 * answerTimeout
)

// PageRequest asks for the first page of a query.
type PageRequest struct {
	wire.CatalogQuery
	// IsExhaustive asks every table that can have a record, instead of tableCount.
	IsExhaustive bool
}

// Page has verified entries in no order. One that shares its key range with the page's first or last
// position can also be in the adjacent page.
type Page struct {
	Entries []Entry
	// Last is the last position that the page covers.
	Last uint64
	// UnavailableCount is the number of chunks that may be entries, and that no holder delivered.
	UnavailableCount int
}

// CanRecur reports whether a page after p can have entry.
func (p Page) CanRecur(entry Entry) bool { return entry.getKeyRange().Last > p.Last }

// tableAnswer is one table's page.
type tableAnswer struct {
	wire.CatalogPage
	wire.CatalogPageBody
}

// pageSearch is one call of FetchPage.
type pageSearch struct {
	*Service
	PageRequest
	isAsked map[identity.NodeID]bool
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
	search := &pageSearch{Service: s, PageRequest: request, isAsked: make(map[identity.NodeID]bool)}
	closest, err := s.Finder.EstimateClosest(ctx, target)
	if err != nil {
		return Page{}, err
	}
	search.askTables(ctx, closest)
	for _, width := range []int{routing.NeighborhoodSize, lookup.MaxWidth} {
		if search.hasEnoughAnswers() {
			break
		}
		neighborhood, err := s.Finder.FindClosest(ctx, target, width)
		if err != nil {
			return Page{}, err
		}
		search.askTables(ctx, neighborhood.Closest)
	}
	if ctx.Err() != nil {
		return Page{}, context.Cause(ctx)
	}
	// Without a complete table, the records have spilled or are being copied, and most tables have to answer.
	if len(search.completeEnds) == 0 && len(search.answers) <= search.failureCount {
		return Page{}, fmt.Errorf("%d of %d nodes answered for the catalog, and %d run a release without one",
			len(search.answers), len(search.isAsked), len(search.isAsked)-len(search.answers)-search.failureCount)
	}
	return search.mergeAnswers(ctx), context.Cause(ctx)
}

func (p *pageSearch) hasEnoughAnswers() bool {
	return len(p.completeEnds) >= tableCount && !p.IsExhaustive
}

// askTables asks contacts in order.
func (p *pageSearch) askTables(ctx context.Context, contacts []wire.Contact) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	contacts = slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return p.isAsked[contact.ID] })
	allowedCount, hedgeDelay := p.getFanout()
	hedges := time.NewTicker(hedgeDelay)
	defer hedges.Stop()
	type result struct {
		answer tableAnswer
		err    error
	}
	results := make(chan result, len(contacts))
	for askedCount, doneCount := 0, 0; doneCount < len(contacts) && !p.hasEnoughAnswers(); {
		for ; askedCount < min(allowedCount, len(contacts)); askedCount++ {
			contact := contacts[askedCount]
			p.isAsked[contact.ID] = true
			calls.Go(func() {
				answer, err := p.askTable(ctx, contact)
				results <- result{answer, err}
			})
		}
		select {
		case <-hedges.C:
			allowedCount++
		case r := <-results:
			doneCount++
			allowedCount += p.recordAnswer(r.answer, r.err)
		}
	}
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
func (p *pageSearch) recordAnswer(answer tableAnswer, err error) int {
	switch {
	case errors.Is(err, transport.ErrUnadvertised):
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

func (p *pageSearch) askTable(ctx context.Context, contact wire.Contact) (answer tableAnswer, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	response, err := p.Endpoint.CallWithBody(ctx, contact, wire.Encode(&p.CatalogQuery), &answer.CatalogPage, maxPageSize)
	if err != nil {
		return answer, err
	}
	if answer.Last < p.First || answer.Last > p.Last {
		return answer, fmt.Errorf("page ends at position %d, expected %d to %d", answer.Last, p.First, p.Last)
	}
	hasOtherRevocations := answer.RevocationDigest != 0 && answer.RevocationDigest != p.Authorizer.GetRevocationSet().Digest()
	if hasOtherRevocations && !p.MergeRevocations(ctx, contact) {
		return answer, fmt.Errorf("node %s did not send its revocations", contact.ID)
	}
	err = pageDecoder.Unmarshal(response.Body, &answer.CatalogPageBody)
	return answer, err
}

// chooseLast returns the position up to which two complete tables have answered, so that one faulty
// table can neither skip entries nor stall the listing. With fewer than tableCount, all have to.
func (p *pageSearch) chooseLast() uint64 {
	slices.Sort(p.completeEnds)
	if p.hasEnoughAnswers() {
		return p.completeEnds[1]
	}
	last := slices.MinFunc(p.answers, func(a, b tableAnswer) int { return cmp.Compare(a.Last, b.Last) }).Last
	if len(p.isAsked) < lookup.MaxWidth {
		return last // The whole network was asked.
	}
	// Other tables are closer to the keys outside the subtree that the 20 closest share.
	var commonBits []int
	for id := range p.isAsked {
		commonBits = append(commonBits, bits.LeadingZeros64(keyspace.GetPosition(id)^p.First))
	}
	slices.Sort(commonBits)
	return min(last, keyspace.NewPrefix(p.First, commonBits[len(commonBits)-routing.NeighborhoodSize]).Last)
}

func (p *pageSearch) mergeAnswers(ctx context.Context) Page {
	page := Page{Last: p.chooseLast()}
	covered := keyspace.Set{{First: p.First, Last: page.Last}}
	var statements []*statement
	var candidates []candidate
	isSeen := make(map[string]bool)
	for _, answer := range p.answers {
		for _, encoded := range answer.Statements {
			if isSeen[string(encoded)] {
				continue
			}
			isSeen[string(encoded)] = true
			if decoded, err := p.verifier.decodeStatement(encoded); err == nil {
				statements = append(statements, &decoded)
			}
		}
		for _, unavailable := range answer.Unavailable {
			c := candidate{CatalogChunk: unavailable}
			if IsEntrySize(c.Size) && covered.Contains(keyspace.GetPosition(c.Key)) && !slices.Contains(candidates, c) {
				candidates = append(candidates, c)
			}
		}
	}
	// The marks tell a resolver whether it needs an entry that the tables could not fetch.
	if !p.IsLatestOnly || p.IsExhaustive {
		fetched, unavailable := p.loadCandidates(ctx, candidates, 2*fetchTimeout)
		statements = append(statements, fetched...)
		page.UnavailableCount = len(unavailable)
	}
	for _, selected := range selectStatements(statements, p.CatalogQuery) {
		if covered.Overlaps(keyspace.Set{selected.getKeyRange()}) {
			entry := selected.Entry
			entry.IsRevoked = p.Authorizer.IsRevoked(selected.authorization.GetPublisher())
			page.Entries = append(page.Entries, entry)
		}
	}
	return page
}
