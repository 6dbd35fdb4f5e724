package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A search for parity lists asks the quickSearchWidth closest nodes. An exhaustive one goes on to
	// at least exhaustiveSearchWidth, and past all full tables, over which its records can have spilled.
	quickSearchWidth      = 6
	exhaustiveSearchWidth = 3 * routing.NeighborhoodSize
	// Any of the 20 closest nodes has the records, and after a mass crash a lookup of them all takes seconds. So the
	// first nodes are asked after quickLookupTime.
	quickLookupTime = 500 * time.Millisecond
	// listingHedgeDelay is when a further node is asked although others have not answered.
	listingHedgeDelay = 200 * time.Millisecond
	listingTimeout    = 10 * time.Second
	// maxListedKeys bounds the traffic of one search, to about 2 MB. In an archive of 60 million chunks,
	// a node that ignores the size tag lists 260 keys.
	maxListedKeys = 2500
	// maxCandidatesPerAnswer keeps one node from supplying all the candidates that a reader tries.
	maxCandidatesPerAnswer = 4
)

var (
	errTooManyKeys      = errors.New("the search has listed too many keys")
	errSearchUnanswered = fmt.Errorf("%w: most nodes did not answer the search for parity lists", download.ErrTimeout)
)

// FindParityLists implements files.ParityFinder, with the provider records of the manifest's neighborhood.
// Anyone can make up records without an authorization, so those count only if no table has others.
// It finds nothing only if at least half of the nodes that it asks have answered.
func (n *Node) FindParityLists(ctx context.Context, query parity.Query) ([]parity.Ref, error) {
	if query.IsSpeculative && n.downloader.IsHot(query.Manifest) {
		return nil, nil
	}
	finder := parityFinder{endpoint: n.endpoint, finder: n.finder, holders: n.downloader, startFetch: n.StartFetch, isAuthentic: n.authorizations.isAuthentic}
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	if !n.config.Network.Open {
		if found, err := finder.searchParityLists(ctx, query, true); len(found) > 0 || err != nil || query.IsSpeculative {
			return found, err
		}
	}
	return finder.searchParityLists(ctx, query, false)
}

// holderHints is the part of download.Downloader that remembers who has served a chunk.
type holderHints interface {
	ListHolders(key chunk.Key) []wire.Contact
	SuggestHolders(key chunk.Key, holders []wire.Contact)
}

// parityFinder searches provider tables for the parity lists of a manifest.
type parityFinder struct {
	endpoint    *rpc.Endpoint
	finder      *lookup.Finder
	holders     holderHints
	startFetch  fetchStarter
	isAuthentic func(chunk.Key, identity.Authorization) bool
}

func (f parityFinder) searchParityLists(ctx context.Context, query parity.Query, isAuthorizedOnly bool) ([]parity.Ref, error) {
	ctx, cancel := context.WithCancel(ctx)
	search := &listSearch{parityFinder: f, query: query, isAuthorizedOnly: isAuthorizedOnly, hasAnswered: make(map[identity.NodeID]bool)}
	defer search.requests.Wait()
	defer cancel()
	if found := search.askManifestHolders(ctx); len(found) > 0 || query.IsSpeculative {
		return found, nil
	}
	lookupCtx, cancelLookup := context.WithTimeout(ctx, quickLookupTime)
	defer cancelLookup()
	closest, err := f.finder.EstimateClosest(lookupCtx, identity.NodeID(query.Manifest))
	if err != nil && lookupCtx.Err() != nil {
		// If the nodes that have answered so far fail, the complete lookup decides.
		if found, _ := search.askInOrder(ctx, closest[:min(len(closest), quickSearchWidth/2)]); len(found) > 0 {
			return found, nil
		}
		closest, err = f.finder.EstimateClosest(ctx, identity.NodeID(query.Manifest))
	}
	if err != nil {
		return nil, wrapTimeout(ctx, err)
	}
	found, err := search.askInOrder(ctx, closest[:min(len(closest), quickSearchWidth)])
	if len(found) > 0 || !query.IsExhaustive {
		return found, err
	}
	neighborhood, err := f.finder.FindTables(ctx, query.Manifest, exhaustiveSearchWidth)
	if err != nil {
		return nil, wrapTimeout(ctx, err)
	}
	return search.askInOrder(ctx, neighborhood.Closest)
}

// listSearch is one call of searchParityLists.
type listSearch struct {
	parityFinder
	query            parity.Query
	isAuthorizedOnly bool
	hasAnswered      map[identity.NodeID]bool
	requests         sync.WaitGroup
	listedKeyCount   atomic.Int64
}

// listAnswer is the outcome of one request of a listSearch.
type listAnswer struct {
	id    identity.NodeID
	found []parity.Ref
	err   error
}

// askManifestHolders asks the nodes that have just served the manifest, which takes neither a lookup nor a handshake.
// They are among the closest to a list's key too, so they have its records and probably the list itself.
func (s *listSearch) askManifestHolders(ctx context.Context) []parity.Ref {
	holders := s.holders.ListHolders(s.query.Manifest)
	if len(holders) == 0 || len(s.query.Known) > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quickLookupTime)
	defer cancel()
	found, _ := s.askInOrder(ctx, holders) // After a failure, the closest nodes decide.
	for _, ref := range found {
		s.holders.SuggestHolders(ref.Key, holders)
	}
	return found
}

// askInOrder returns the first answer that has candidates. Each other answer starts two more requests.
func (s *listSearch) askInOrder(ctx context.Context, contacts []wire.Contact) ([]parity.Ref, error) {
	pending := slices.DeleteFunc(slices.Clone(contacts), func(contact wire.Contact) bool { return s.hasAnswered[contact.ID] })
	answers := make(chan listAnswer, len(pending))
	hedges := time.NewTicker(listingHedgeDelay)
	defer hedges.Stop()
	askedCount, allowedCount, failureCount := 0, 2, 0
	for answerCount := 0; answerCount < len(pending); {
		for ; askedCount < min(allowedCount, len(pending)); askedCount++ {
			contact := pending[askedCount]
			s.requests.Go(func() {
				found, err := s.listCandidates(ctx, contact)
				answers <- listAnswer{id: contact.ID, found: found, err: err}
			})
		}
		select {
		case answer := <-answers:
			if len(answer.found) > 0 {
				return answer.found, context.Cause(ctx)
			}
			if s.hasAnswered[answer.id] = answer.err == nil; answer.err != nil {
				failureCount++
			}
			answerCount++
			allowedCount += 2
		case <-hedges.C:
			allowedCount++
		}
	}
	if ctx.Err() == nil && (len(contacts) == 0 || 2*failureCount > len(contacts)) {
		return nil, errSearchUnanswered
	}
	return nil, context.Cause(ctx)
}

// listCandidates verifies no receipt: a false one costs a fetch.
func (s *listSearch) listCandidates(ctx context.Context, contact wire.Contact) (found []parity.Ref, err error) {
	if ctx.Err() != nil || s.listedKeyCount.Load() > maxListedKeys {
		return nil, context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	peer := reconcile.Peer{Caller: s.endpoint, Contact: contact, SizeTag: new(parity.GetSizeTag(s.query.Manifest)), IsAuthorizedOnly: s.isAuthorizedOnly}
	var candidates []provider.Group
	err = peer.ListGroups(ctx, keyspace.Set{parity.GetKeyRange(s.query.Manifest)}, nil, func(groups []provider.Group) error {
		for _, group := range groups {
			if len(s.listRefs(group)) > 0 && (!s.isAuthorizedOnly || s.isAuthentic(group.Key, group.Authorization)) {
				candidates = append(candidates, group)
			}
		}
		if s.listedKeyCount.Add(int64(len(groups))) > maxListedKeys {
			return errTooManyKeys
		}
		return nil
	})
	// The list of a later takedown has every earlier group too, so it is usually the larger.
	slices.SortStableFunc(candidates, func(a, b provider.Group) int { return s.listRefs(b)[0].Size - s.listRefs(a)[0].Size })
	if len(candidates) > maxCandidatesPerAnswer && s.isAuthorizedOnly {
		candidates = s.preferManifestPublisher(ctx, contact, candidates)
	}
	for _, group := range candidates {
		if ref, isFound := s.selectRef(ctx, group); isFound && s.query.Accepts(ref) {
			found = append(found, ref)
		}
		if len(found) == maxCandidatesPerAnswer {
			break
		}
	}
	if errors.Is(err, errTooManyKeys) {
		return found, nil
	}
	return found, err
}

// preferManifestPublisher puts first the candidates of the key that authorized the manifest, which the
// lists of other publishers therefore cannot hide.
func (s *listSearch) preferManifestPublisher(ctx context.Context, contact wire.Contact, candidates []provider.Group) []provider.Group {
	manifest, _ := reconcile.ListKey(ctx, s.endpoint, contact, s.query.Manifest) // A failure leaves the order as it is.
	var preferred, others []provider.Group
	for _, group := range candidates {
		if group.Authorization.GetPublisher() == manifest.Authorization.GetPublisher() {
			preferred = append(preferred, group)
		} else {
			others = append(others, group)
		}
	}
	return append(preferred, others...)
}

// listRefs returns one Ref for each size in group that a list can have.
func (s *listSearch) listRefs(group provider.Group) (refs []parity.Ref) {
	for _, record := range group.Records {
		if ref := (parity.Ref{Key: group.Key, Size: int(record.Size)}); parity.IsCandidate(s.query.Manifest, ref) && !slices.Contains(refs, ref) {
			refs = append(refs, ref)
		}
	}
	return refs
}

// selectRef returns one candidate for a key. Anyone can sign a receipt with any size, so if the receipts
// disagree, the chunk decides.
func (s *listSearch) selectRef(ctx context.Context, group provider.Group) (ref parity.Ref, isFound bool) {
	if refs := s.listRefs(group); len(refs) == 1 {
		return refs[0], true
	}
	result := <-s.startFetch(ctx, download.Request{Key: group.Key, Size: download.UnknownSize, Timeout: listingTimeout / maxCandidatesPerAnswer})
	return parity.Ref{Key: group.Key, Size: len(result.Data)}, result.Err == nil
}
