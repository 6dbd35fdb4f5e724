package files

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// maxParitySearches bounds the manifests whose candidates are remembered.
	maxParitySearches = 1024
	// maxCandidateCount bounds what false lists can cost. Each takedown can add a group and both copies of
	// a list, so each further group of a list raises the limit, up to maxRaisedCandidateCount.
	maxCandidateCount, maxRaisedCandidateCount = 16, 2048
	// emptySearchTTL is how long a chunk that is only late accepts a search that found nothing new.
	emptySearchTTL = 30 * time.Second
)

// paritySearch has the candidates for the lists of one manifest.
type paritySearch struct {
	// lock makes concurrent recoveries share one query. Unlike a mutex, it respects contexts.
	lock       *semaphore.Weighted
	candidates []parity.Ref
	// emptyAt has the start time of the last query with an empty result, by parity.Query.IsExhaustive.
	emptyAt map[bool]time.Time
}

// ListScan is one caller's pass over the parity lists of scope.
type ListScan struct {
	resolver *Resolver
	scope    manifest.CID
	// These are the fields of parity.Query.
	isExhaustive, isSpeculative bool
	// NotBefore excludes the empty result of any query that did not start after it.
	NotBefore time.Time

	// Err is the error of a query, and unread has the candidates and pages that could not be fetched.
	Err    error
	Unread []parity.Ref
}

// NewListScan starts a pass over the lists of scope. isExhaustive is that of parity.Query.
func (r *Resolver) NewListScan(scope manifest.CID, isExhaustive bool) *ListScan {
	return &ListScan{resolver: r, scope: scope, isExhaustive: isExhaustive, NotBefore: time.Now()}
}

// PrefetchParityList loads a list of scope into the cache, if the holders of its manifest know one. That saves a late
// chunk two or three round trips. It returns when it has ended, or ctx has.
func (r *Resolver) PrefetchParityList(ctx context.Context, scope manifest.CID) {
	scan := &ListScan{resolver: r, scope: scope, isSpeculative: true, NotBefore: time.Now().Add(-emptySearchTTL)}
	if candidate, isFound := scan.findCandidate(ctx, 0); isFound {
		scan.readList(ctx, candidate)
	}
}

// isConclusive reports whether the scan has met no failure that can have hidden a group.
func (s *ListScan) isConclusive() bool { return s.Err == nil && len(s.Unread) == 0 }

// findCandidate returns the candidate at index, and queries the network if fewer are known.
func (s *ListScan) findCandidate(ctx context.Context, index int) (candidate parity.Ref, isFound bool) {
	finder, canFind := s.resolver.fetcher.(ParityFinder)
	if !canFind {
		return parity.Ref{}, false
	}
	search := &paritySearch{lock: semaphore.NewWeighted(1), emptyAt: make(map[bool]time.Time)}
	if known, isKnown, _ := s.resolver.memory.paritySearches.PeekOrAdd(s.scope.Key, search); isKnown {
		search = known
	}
	if s.Err = search.lock.Acquire(ctx, 1); s.Err != nil {
		return parity.Ref{}, false
	}
	defer search.lock.Release(1)
	if index >= len(search.candidates) && !search.emptyAt[s.isExhaustive].After(s.NotBefore) {
		startTime := time.Now()
		found, err := finder.FindParityLists(ctx, parity.Query{Manifest: s.scope.Key, Known: search.candidates, IsExhaustive: s.isExhaustive, IsSpeculative: s.isSpeculative})
		search.candidates = append(search.candidates, found...)
		s.Err = err
		if err == nil && len(found) == 0 && !s.isSpeculative {
			search.emptyAt[s.isExhaustive] = startTime
		}
	}
	if index >= len(search.candidates) {
		return parity.Ref{}, false
	}
	return search.candidates[index], true
}

// FindLists yields the available lists that have a copy of the manifest scope. Anyone who may
// upload can make one, so the rest of a list is only a hint.
func (s *ListScan) FindLists(ctx context.Context) iter.Seq2[parity.Ref, *parity.List] {
	return func(yield func(parity.Ref, *parity.List) bool) {
		for index, limit := 0, maxCandidateCount; index < min(limit, maxRaisedCandidateCount); index++ {
			candidate, isFound := s.findCandidate(ctx, index)
			if !isFound {
				return
			}
			list := s.readList(ctx, candidate)
			if !DescribesScope(list, s.scope) {
				continue
			}
			limit = max(limit, maxCandidateCount+parity.CopyCount*(list.CountGroups()-1))
			if !yield(candidate, list) {
				return
			}
		}
	}
}

// DescribesScope reports whether list, which may be nil, has a copy of the manifest scope.
func DescribesScope(list *parity.List, scope manifest.CID) bool {
	return list != nil && chunk.Sum(list.Manifest) == scope.Key
}

// readList returns the first of copies that is available and valid, or nil.
func (s *ListScan) readList(ctx context.Context, copies ...parity.Ref) *parity.List {
	var unread []parity.Ref
	for _, ref := range copies {
		data, err := s.resolver.ReadUnlessMissing(ctx, NewRefExtent(ref, 0, ref.Size))
		if err != nil {
			unread = append(unread, ref)
		} else if list, err := parity.DecodeList(data); err == nil {
			return list
		}
	}
	s.Unread = append(s.Unread, unread...)
	return nil
}

// listGroups yields the groups of list and of its available pages.
func (s *ListScan) listGroups(ctx context.Context, list *parity.List) iter.Seq[parity.Group] {
	return func(yield func(parity.Group) bool) {
		isStopped := func(group parity.Group) bool { return !yield(group) }
		if slices.ContainsFunc(list.Groups, isStopped) {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		nextLoad := 1
		for index, copies := range list.Pages {
			// The first page has the groups of a tree's first edition, and each update adds some to the others.
			for ; index > 0 && nextLoad < min(index+manifestLookahead, len(list.Pages)); nextLoad++ {
				next := list.Pages[nextLoad][0]
				s.resolver.startLoad(ctx, NewRefExtent(next, 0, next.Size).Link, manifest.CID{})
			}
			page := s.readList(ctx, copies[:]...)
			if page != nil && slices.ContainsFunc(page.Groups, isStopped) {
				return
			}
		}
	}
}

// findGroups yields up to maxCandidateCount distinct groups that have target, with the index of that
// shard. Those that takedowns have used up are last: only holders that ignore takedowns can supply them.
func (s *ListScan) findGroups(ctx context.Context, target Extent) iter.Seq2[parity.Group, int] {
	ref := parity.Ref{Key: target.Link.CID.Key, Size: target.Link.Size}
	return func(yield func(parity.Group, int) bool) {
		blocked, _ := s.resolver.GetBlocked(ctx) // Without it, only the order is worse.
		var yielded, postponed []parity.Group
		yieldOnce := func(group parity.Group) bool {
			if slices.ContainsFunc(yielded, group.Equal) {
				return true
			}
			yielded = append(yielded, group)
			return yield(group, slices.Index(group.ListShards(), ref)) && len(yielded) < maxCandidateCount
		}
		for _, list := range s.FindLists(ctx) {
			for group := range s.listGroups(ctx, list) {
				switch {
				case !slices.Contains(group.ListShards(), ref):
				case blocked.leavesParity(group, target):
					if !yieldOnce(group) {
						return
					}
				case len(postponed) < maxCandidateCount && !slices.ContainsFunc(postponed, group.Equal):
					postponed = append(postponed, group)
				}
			}
		}
		for _, group := range postponed {
			if !yieldOnce(group) {
				return
			}
		}
	}
}

// CollectGroups returns the distinct groups of all lists of scope, and their copy of its manifest.
// An unavailable list or page is an error, unless some list was read with all of its pages.
func (r *Resolver) CollectGroups(ctx context.Context, scope manifest.CID) (manifestData []byte, groups []parity.Group, err error) {
	r.ForgetParitySearch(scope)
	byMetadata := make(map[parity.Ref][]parity.Group)
	scan := r.NewListScan(scope, true)
	hasCompleteList := false
	for _, list := range scan.FindLists(ctx) {
		manifestData = list.Manifest
		unreadCount := len(scan.Unread)
		for group := range scan.listGroups(ctx, list) {
			if !slices.ContainsFunc(byMetadata[group.Metadata], group.Equal) {
				byMetadata[group.Metadata] = append(byMetadata[group.Metadata], group)
				groups = append(groups, group)
			}
		}
		hasCompleteList = hasCompleteList || len(scan.Unread) == unreadCount
	}
	if scan.Err == nil && len(scan.Unread) > 0 && !hasCompleteList {
		return nil, nil, fmt.Errorf("read the parity list %s: %w", scan.Unread[0].Key, download.ErrTimeout)
	}
	return manifestData, groups, scan.Err
}

// ForgetParitySearch makes the next scan of scope query the network again.
func (r *Resolver) ForgetParitySearch(scope manifest.CID) { r.memory.paritySearches.Remove(scope.Key) }
