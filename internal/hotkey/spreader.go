package hotkey

import (
	"cmp"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxTrackedKeys = 1024
	// congestedDelay is the backlog of reads from which an uplink counts as congested.
	congestedDelay = 40 * time.Millisecond
	// saturatingFlowCount readers wait on average for an uplink that is about 90% used.
	saturatingFlowCount = 8
	// hotTTL is how long a chunk counts as hot after a crowd of its readers last congested this node.
	hotTTL = 5 * time.Second
	// assumedUplinkRate stands in for a rate that a node has not measured or not stated.
	assumedUplinkRate = maxSourceRate / 8
)

// Config holds the parameters of NewSpreader.
type Config struct {
	Endpoint   *rpc.Endpoint
	Authorizer *identity.Authorizer
	Announcer  *Announcer
	Downloader *download.Downloader
	Records    *Records
	Cache      *cache.Cache
	Store      *store.Store
}

// Spreader offers copies of a storage node's hot chunks to nodes with spare uplink, and makes the
// copies that it is offered or asked for.
type Spreader struct {
	Config
	gate        *rpc.Gate
	pullLimiter *rate.Limiter

	mu      sync.Mutex
	keys    *simplelru.LRU[chunk.Key, *keyState]
	askedAt *simplelru.LRU[readerID, time.Time]
	// declinedUntil holds the nodes that get no offers for now.
	declinedUntil *simplelru.LRU[declineID, time.Time]
	declines      declineBudget
	// reservations are the parts of the uplink that new copies count on, until their readers arrive.
	reservations              map[chunk.Key]reservation
	pullCount, openOfferCount int
}

// readerID has either a caller, or the wire.Get.ReaderTag of a reader behind a relay.
type readerID struct {
	caller identity.NodeID
	tag    uint32
	key    chunk.Key
}

// keyState is what a Spreader knows about one key. Spreader.mu guards it.
type keyState struct {
	demand
	requestedBytes decayingSum
	hotUntil       time.Time
	offerState
	pullState
}

// NewSpreader registers the handler of PUSH_COPY.
func NewSpreader(config Config) *Spreader {
	s := &Spreader{
		Config:        config,
		gate:          rpc.NewGate(maxIncomingOffers, maxIncomingOffers/2),
		pullLimiter:   rate.NewLimiter(maxPullCount, maxPullCount),
		keys:          newLRU[chunk.Key, *keyState](maxTrackedKeys),
		declinedUntil: newLRU[declineID, time.Time](2 * candidateWidth),
		askedAt:       newLRU[readerID, time.Time](maxTrackedKeys),
		reservations:  make(map[chunk.Key]reservation),
	}
	rpc.Handle(s.Endpoint, s.handlePushCopy)
	return s
}

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	lru, _ := simplelru.NewLRU[K, V](size, nil) // It fails only if size is not positive.
	return lru
}

func (s *Spreader) ensureStateLocked(key chunk.Key) *keyState {
	state, isTracked := s.keys.Get(key)
	if !isTracked {
		state = new(keyState)
		s.keys.Add(key, state)
	}
	return state
}

// ObserveRead counts a request for a chunk of size bytes that this node has, and reports whether the
// chunk is hot. It runs on the packet path.
func (s *Spreader) ObserveRead(request *rpc.Request, get *wire.Get, size int, load transport.Load) (isHot bool) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.ensureStateLocked(get.Key)
	blockBytes, _ := get.GetBodyLayout(size)
	state.requestedBytes.add(now, rateWindow, float64(blockBytes))
	if s.isArrivalLocked(request.Caller.ID, get, size, now) {
		state.addArrival(now, get, size)
	}
	// A copy stays listed only while it is being read.
	if state.isListed && s.Announcer.claimAnnouncement(get.Key) {
		s.Announcer.announceInBackground(request, get.Key, s.computeStatedRateLocked(get.Key, size, load, now))
	}
	if isCongested(load) && state.countAffordableCopies(now) > 0 {
		if state.isCrowd(now, load.FlowCount) {
			state.hotUntil = now.Add(hotTTL)
		}
		s.offerCopiesLocked(request, wire.PushCopy{Key: get.Key, Size: uint32(size)}, state, load)
	}
	return now.Before(state.hotUntil)
}

// isArrivalLocked reports whether get begins a read. A small chunk takes one request. A large one takes
// many, the first of which may not know the chunk's size, and claims to need one block.
func (s *Spreader) isArrivalLocked(caller identity.NodeID, get *wire.Get, size int, now time.Time) bool {
	if get.Copy || size <= MaxSmallSize {
		return !get.Copy && get.Providers
	}
	if get.RemainingBytes == chunk.BlockSize {
		return false
	}
	// Each new relay counts too: readers add relays while they wait, and a copy spares every relayed byte a hop.
	isNewCaller := s.recordReaderLocked(readerID{caller: caller, key: get.Key}, now)
	isNewTag := get.ReaderTag != 0 && s.recordReaderLocked(readerID{tag: get.ReaderTag, key: get.Key}, now)
	return isNewCaller || isNewTag
}

func (s *Spreader) recordReaderLocked(id readerID, now time.Time) (isNew bool) {
	askedAt, _ := s.askedAt.Peek(id)
	s.askedAt.Add(id, now)
	return now.Sub(askedAt) > popularityWindow
}

func isCongested(load transport.Load) bool { return load.ReadDelay > congestedDelay || load.IsCPUBound }

func getUplinkRate(load transport.Load) float64 {
	return transport.PayloadRatio * float64(cmp.Or(load.UplinkRate, assumedUplinkRate))
}

// computeSpareRateLocked returns the bytes per second that are neither in use nor reserved.
func (s *Spreader) computeSpareRateLocked(load transport.Load, now time.Time) float64 {
	if isCongested(load) {
		return 0
	}
	spareRate := getUplinkRate(load) - float64(load.SendRate)
	for key, reserved := range s.reservations {
		if now.Before(reserved.until) {
			spareRate -= reserved.rate
		} else {
			delete(s.reservations, key)
		}
	}
	return max(spareRate, 0)
}

// computeOwnRateLocked returns the bytes per second that this node can give to key.
func (s *Spreader) computeOwnRateLocked(key chunk.Key, state *keyState, load transport.Load, now time.Time) float64 {
	spareRate := s.computeSpareRateLocked(load, now)
	usedRate := min(state.requestedBytes.getSum(now, rateWindow)/rateWindow.Seconds(), float64(load.SendRate))
	return min(spareRate+max(usedRate, s.reservations[key].rate), getUplinkRate(load))
}

// computeStatedRateLocked returns the rate that other sources of key may count on from this node. They
// do not see all of its readers: those of a small chunk ask one source only, and a long queue shows
// that those of a large chunk already need more than this node has.
func (s *Spreader) computeStatedRateLocked(key chunk.Key, size int, load transport.Load, now time.Time) float64 {
	if size <= MaxSmallSize {
		return max(s.computeSpareRateLocked(load, now), getUplinkRate(load)/(2*saturatingFlowCount))
	}
	return s.computeOwnRateLocked(key, s.ensureStateLocked(key), load, now) / max(load.FlowCount/saturatingFlowCount, 1)
}
