package files

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// maxParitySearches bounds the manifests whose candidates are remembered.
	maxParitySearches = 1024
	// maxCandidateCount bounds what false lists can cost.
	maxCandidateCount = 16
	// emptySearchTTL is how long a search that found nothing new is not repeated.
	emptySearchTTL = 30 * time.Second
)

// paritySearch has the candidates for the lists of one manifest.
type paritySearch struct {
	// lock makes concurrent recoveries share one query. Unlike a mutex, it respects contexts.
	lock       *semaphore.Weighted
	candidates []parity.Ref
	// emptyAt has the time of the last empty result, by parity.Query.IsExhaustive.
	emptyAt map[bool]time.Time
}

// findCandidate returns the candidate at index, and queries the network if fewer are known.
func (r *Resolver) findCandidate(ctx context.Context, query parity.Query, index int) (candidate parity.Ref, isFound bool) {
	finder, canFind := r.fetcher.(ParityFinder)
	search := &paritySearch{lock: semaphore.NewWeighted(1), emptyAt: make(map[bool]time.Time)}
	if known, isKnown, _ := r.memory.paritySearches.PeekOrAdd(query.Manifest, search); isKnown {
		search = known
	}
	if !canFind || search.lock.Acquire(ctx, 1) != nil {
		return parity.Ref{}, false
	}
	defer search.lock.Release(1)
	if index >= len(search.candidates) && time.Since(search.emptyAt[query.IsExhaustive]) > emptySearchTTL {
		query.Known = search.candidates
		found, err := finder.FindParityLists(ctx, query)
		search.candidates = append(search.candidates, found...)
		if err == nil && len(found) == 0 {
			search.emptyAt[query.IsExhaustive] = time.Now()
		}
	}
	if index >= len(search.candidates) {
		return parity.Ref{}, false
	}
	return search.candidates[index], true
}

// findParityLists yields the available lists that have a copy of the manifest scope. Anyone who may
// upload can make one, so the rest of a list is only a hint.
func (r *Resolver) findParityLists(ctx context.Context, scope manifest.CID, isExhaustive bool) iter.Seq2[parity.Ref, *parity.List] {
	return func(yield func(parity.Ref, *parity.List) bool) {
		for index := range maxCandidateCount {
			candidate, isFound := r.findCandidate(ctx, parity.Query{Manifest: scope.Key, IsExhaustive: isExhaustive}, index)
			if !isFound {
				return
			}
			list := r.readParityList(ctx, candidate)
			if list != nil && chunk.Sum(list.Manifest) == scope.Key && !yield(candidate, list) {
				return
			}
		}
	}
}

// readParityList returns the first of copies that is available and valid, or nil.
func (r *Resolver) readParityList(ctx context.Context, copies ...parity.Ref) *parity.List {
	for _, ref := range copies {
		data, err := r.readUnlessMissing(ctx, newRefExtent(ref, 0, ref.Size))
		if err != nil {
			continue
		}
		if list, err := parity.DecodeList(data); err == nil {
			return list
		}
	}
	return nil
}

// listGroups yields the groups of list and of its available pages.
func (r *Resolver) listGroups(ctx context.Context, list *parity.List) iter.Seq[parity.Group] {
	return func(yield func(parity.Group) bool) {
		isStopped := func(group parity.Group) bool { return !yield(group) }
		if slices.ContainsFunc(list.Groups, isStopped) {
			return
		}
		for _, copies := range list.Pages {
			page := r.readParityList(ctx, copies[:]...)
			if page != nil && slices.ContainsFunc(page.Groups, isStopped) {
				return
			}
		}
	}
}

// findGroup returns the first group of list that has target, and the index of that shard, or -1.
func (r *Resolver) findGroup(ctx context.Context, list *parity.List, target parity.Ref) (parity.Group, int) {
	for group := range r.listGroups(ctx, list) {
		if index := slices.Index(group.ListShards(), target); index >= 0 {
			return group, index
		}
	}
	return parity.Group{}, -1
}
