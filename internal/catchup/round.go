package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// bulkStreamCount is how many sources share the first copy of a region.
	bulkStreamCount = 4
	// bulkTimeout is how long a slow source keeps its share. What it delivered is not fetched again.
	bulkTimeout = 15 * time.Second
	// bulkIdleTimeout ends the bulk phase when it is not bringing any records. It doubles after
	// each failed round, for links on which one page takes longer.
	bulkIdleTimeout = 1500 * time.Millisecond
	mergeTimeout    = 30 * time.Second
	// stragglerDelay is how long a round that has its quorum waits for the other sources.
	stragglerDelay = 300 * time.Millisecond
	retryDelay     = 500 * time.Millisecond
	// A node compares its records with one neighbor soon after a round, for the writes that were
	// in flight, and then regularly, for those that reached only a write quorum.
	followUpDelay       = 3 * time.Second
	antiEntropyInterval = time.Minute
)

var errNotEligible = errors.New("the node keeps no provider records")

func (s *Service) runRounds(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	compareAt, failureCount := time.Now().Add(antiEntropyInterval), 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.roundDue:
		}
		s.mu.Lock()
		r := s.view.planRound(time.Now())
		s.mu.Unlock()
		switch {
		case r != nil && s.runRound(ctx, r, bulkIdleTimeout<<min(failureCount, 3)):
			compareAt, failureCount = time.Now().Add(followUpDelay), 0
		case r != nil:
			failureCount++
			rpc.Sleep(ctx, retryDelay)
		case time.Now().After(compareAt):
			compareAt = time.Now().Add(antiEntropyInterval/2 + rand.N(antiEntropyInterval))
			group.Go(func() { s.compareWithNeighbor(ctx) })
		}
	}
}

// runRound reports whether the node has caught up on all of the round's region.
func (s *Service) runRound(ctx context.Context, r *round, idleTimeout time.Duration) bool {
	startTime, mergedCount := time.Now(), s.config.Replica.CountMerged()
	if !s.fetchBulk(ctx, r, idleTimeout) {
		return false
	}
	s.update(func(v *view, now time.Time) { v.startMerging(r, now) })
	merged := s.mergeSources(ctx, r)
	gain := r.findGain(merged)
	if err := s.config.Table.AddSpillFlags(r.selectFlags(merged)); err != nil || ctx.Err() != nil {
		gain = nil
	}
	s.update(func(v *view, now time.Time) {
		v.finishRound(r, gain, now)
		v.step(now, s.getTableState())
		s.publishLocked(now)
	})
	if gain.Overlaps(r.escape) {
		s.config.Logger.Warn("took over keys without a quorum of their previous owners; records on lost disks return when their holders announce them",
			"sources", len(merged))
	}
	isComplete := gain.Covers(r.region)
	s.config.Logger.Debug("catch-up round", "complete", isComplete, "sources", len(r.sources), "merged_sources", len(merged),
		"records", s.config.Replica.CountMerged()-mergedCount, "duration", time.Since(startTime))
	return isComplete
}

// shuffleSources orders sources randomly, with those last whose tables are full and so have gaps.
func shuffleSources(sources []source) {
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	nextIndex := 0
	for index, s := range sources {
		if !s.isFull {
			sources[nextIndex], sources[index] = s, sources[nextIndex]
			nextIndex++
		}
	}
}

// assignShares divides region among sources, each part to one source that has claimed it.
func assignShares(region keyspace.Set, sources []source) []source {
	var shares []source
	span := keyspace.Range{First: region[0].First, Last: region[len(region)-1].Last}
	for _, slice := range span.Split(bulkStreamCount) {
		remaining := region.Intersect(keyspace.Set{slice})
		shuffleSources(sources)
		for _, s := range sources {
			if s.region = s.region.Intersect(remaining); len(s.region) > 0 {
				shares, remaining = append(shares, s), remaining.Subtract(s.region)
			}
		}
	}
	return shares
}

// fetchBulk fetches one copy of the region, so that the other sources have little to add. It
// returns false if records were still arriving when the time ran out.
func (s *Service) fetchBulk(ctx context.Context, r *round, idleTimeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	shares := assignShares(r.region, r.sources)
	var remainingCount atomic.Int32
	remainingCount.Store(int32(len(shares)))
	for _, share := range shares {
		group.Go(func() {
			// A share that fails is fetched from the other sources in the next phase.
			_, _ = s.config.Replica.Pull(ctx, share.contact, share.region)
			if remainingCount.Add(-1) == 0 {
				cancel()
			}
		})
	}
	for ; remainingCount.Load() > 0; idleTimeout = max(idleTimeout, 3*bulkIdleTimeout) {
		mergedCount := s.config.Replica.CountMerged()
		if !rpc.Sleep(ctx, idleTimeout) {
			return !errors.Is(ctx.Err(), context.DeadlineExceeded)
		}
		if s.config.Replica.CountMerged() == mergedCount {
			break
		}
	}
	cancel()
	return true
}

// mergeSources merges all sources at once, and returns those that completed.
func (s *Service) mergeSources(ctx context.Context, r *round) (merged []source) {
	ctx, cancel := context.WithTimeout(ctx, mergeTimeout)
	defer cancel()
	results := make(chan *source)
	for _, planned := range r.sources {
		go func() { results <- s.mergeSource(ctx, planned.contact, r.region) }()
	}
	hasQuorum := false
	for range r.sources {
		if result := <-results; result != nil {
			merged = append(merged, *result)
		}
		if !hasQuorum && r.hasActiveQuorum(merged) {
			hasQuorum = true
			defer time.AfterFunc(stragglerDelay, cancel).Stop()
		}
	}
	return merged
}

// mergeSource returns nil on failure. The claim that counts is one made after the round began and
// before the listing.
func (s *Service) mergeSource(ctx context.Context, contact wire.Contact, region keyspace.Set) *source {
	s.mu.Lock()
	request := s.view.buildMessage(s.view.find(contact.ID))
	s.mu.Unlock()
	response, err := s.config.Endpoint.Exchange(ctx, contact, wire.Encode(request), 0)
	var result source
	s.mu.Lock()
	err = s.receiveAnswerLocked(response, err)
	if n := s.view.find(contact.ID); n != nil {
		result = n.buildSource(region)
	}
	s.mu.Unlock()
	if err == nil {
		result.flags, err = s.config.Replica.Pull(ctx, contact, result.region)
	}
	if err != nil {
		return nil
	}
	return &result
}

func (s *Service) compareWithNeighbor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mergeTimeout)
	defer cancel()
	s.mu.Lock()
	sources := s.view.listSources(s.view.owned, time.Now())
	s.mu.Unlock()
	// A full table differs from every other, however often it is compared.
	sources = slices.DeleteFunc(sources, func(s source) bool { return s.isFull || len(s.active) == 0 })
	if len(sources) > 0 && !s.config.Table.IsFull() {
		chosen := sources[rand.N(len(sources))]
		_, _ = s.config.Replica.Pull(ctx, chosen.contact, chosen.active) // The next comparison is the retry.
	}
}
