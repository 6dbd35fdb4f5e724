package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func makeCacheContact(index int) wire.Contact {
	return wire.Contact{ID: identity.NodeID{1, byte(index)}, Cache: true, AlwaysOn: true}
}

// addHotFetch adds to s a fetch of a hot chunk that lists cacheCount caches.
func addHotFetch(s *stream, cacheCount int) *fetch {
	d := &Downloader{endpoint: &rpc.Endpoint{}, peers: map[identity.NodeID]*peer{}}
	d.endpoint.Self = &rpc.Self{}
	for index := range cacheCount {
		d.peers[makeCacheContact(index).ID] = &peer{}
	}
	f := &fetch{downloader: d, stream: s, request: Request{Size: chunk.MaxSize, Batch: 1}, isHot: true}
	f.assumeSize(chunk.MaxSize)
	for index := range cacheCount {
		f.addProviders(wire.Contacts{makeCacheContact(index)})
	}
	s.fetches = append(s.fetches, f)
	return f
}

func TestStreamIsCrowdedOnlyIfHalfOfItsChunksAre(t *testing.T) {
	s := &stream{}
	addHotFetch(s, minCrowdCacheCount)
	addHotFetch(s, minCrowdCacheCount-1)
	if s.reviewCrowding(); !s.isCrowded {
		t.Error("a stream with 1 crowded fetch of 2 is not crowded")
	}
	addHotFetch(s, minCrowdCacheCount).isHot = false
	if s.reviewCrowding(); s.isCrowded {
		t.Error("a stream with 1 crowded fetch of 3 is crowded")
	}
}

func TestCrowdedStreamPrefersPromptSourcesUnlessAChunkLags(t *testing.T) {
	s := &stream{isCrowded: true}
	f := addHotFetch(s, minCrowdCacheCount)
	prompt, queued := f.computePriority(100, promptDelay), f.computePriority(100, 4*promptDelay)
	if behind := f.computePriority(200, promptDelay); queued >= prompt || behind <= prompt {
		t.Errorf("priorities are %v (queued), %v (prompt) and %v (behind), expected ascending order", queued, prompt, behind)
	}
	f.isLagging = true
	if actual, expected := f.computePriority(100, 4*promptDelay), f.estimateRemainingTime(100); actual != expected {
		t.Errorf("a lagging fetch has priority %v, expected its remaining time %v", actual, expected)
	}
}

func TestRequestsQueuedAtACrowdedCacheUseLittleBudget(t *testing.T) {
	p := &peer{roundTrip: 20 * time.Millisecond, rate: 100e3, outstandingBytes: 8 * chunk.BlockSize, isCrowded: true}
	if usedRate, limit := p.getUsedRate(p.outstandingBytes), 1.01*maxUsedRateRatio*p.rate; usedRate > limit {
		t.Errorf("the requests use %v bytes per second of the budget, expected at most %v", usedRate, limit)
	}
}
