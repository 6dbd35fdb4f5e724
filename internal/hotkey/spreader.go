package hotkey

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxTrackedKeys = 1024
	// trackedLifetime is how long a key is tracked without requests.
	trackedLifetime = recordLifetime
	copyInterval    = 8 * time.Second
	// maxIncomingPushBytes bounds the bodies in memory.
	maxIncomingPushBytes = chunk.MaxSize + chunk.MaxSize/2
)

// Config holds the parameters of NewSpreader.
type Config struct {
	Endpoint   *rpc.Endpoint
	Authorizer *identity.Authorizer
	Announcer  *Announcer
	Downloader *download.Downloader
	Records    *Records
	Cache      *cache.Cache
	// CacheSize is the capacity of Cache.
	CacheSize int64
	// Store is nil in a client, which neither sends nor accepts pushed copies.
	Store *store.Store
	// DisablePush and DisablePull are for comparisons, which journal/hot-keys.md records.
	DisablePush, DisablePull bool
}

// Spreader detects hot chunks and pushes copies of them to idle nodes, which do the same. The
// number of copies therefore doubles about every second while they are all overloaded.
type Spreader struct {
	Config
	gate *rpc.Gate

	mu        sync.Mutex
	demands   map[chunk.Key]*demand
	sweptAt   time.Time
	isPushing bool
	// copiedAt is when this node last began to take a large copy.
	copiedAt time.Time
	pulling  map[chunk.Key]bool
}

// NewSpreader registers the handler of PUSH_COPY.
func NewSpreader(config Config) *Spreader {
	s := &Spreader{
		Config: config, gate: rpc.NewGate(maxIncomingPushBytes, chunk.MaxSize),
		demands: make(map[chunk.Key]*demand), pulling: make(map[chunk.Key]bool),
	}
	if s.Store != nil {
		rpc.Handle(s.Endpoint, s.handlePushCopy)
	}
	return s
}

func (s *Spreader) ensureDemandLocked(key chunk.Key, now time.Time) *demand {
	if now.Sub(s.sweptAt) > time.Second {
		s.sweptAt = now
		lifetime := trackedLifetime
		if len(s.demands) >= maxTrackedKeys {
			lifetime = 2 * demandWindow
		}
		maps.DeleteFunc(s.demands, func(_ chunk.Key, d *demand) bool { return now.Sub(d.windowStart) > lifetime })
	}
	d := s.demands[key]
	if d == nil {
		d = &demand{windowStart: now}
		if len(s.demands) < maxTrackedKeys {
			s.demands[key] = d
		}
	}
	return d
}

// ObserveRead counts a request for a chunk that this node has, and reports whether the chunk is
// hot. It runs on the packet path.
func (s *Spreader) ObserveRead(request *rpc.Request, key chunk.Key, size int, isCached bool, load transport.Load) (isHot bool) {
	// A cache stays listed only while it is being read.
	if isCached && s.Announcer.claimAnnouncement(key) {
		request.Go(func() { _ = s.Announcer.announce(context.Background(), key) })
	}
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.ensureDemandLocked(key, now)
	d.addRequest(request.Caller.ID, load, now)
	if d.overloadedAt.Equal(now) && !s.isPushing && s.Store != nil && !s.DisablePush {
		if plan := planPush(key, size, d, load); plan.copyCount > 0 {
			s.isPushing = true
			request.Go(func() { s.runPush(plan) })
		}
	}
	return d.isHot(now)
}

func (s *Spreader) handlePushCopy(request *rpc.Request, push *wire.PushCopy) {
	_, isStored := s.Store.GetSize(push.Key)
	_, isCached := s.Cache.GetSize(push.Key)
	if isStored || isCached || request.BodySize > chunk.MaxSize || int64(request.BodySize) >= s.CacheSize {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	var release func()
	if !isBusy(s.Endpoint.Transport.GetLoad()) && s.claimCopy(request.BodySize) {
		release = s.gate.Acquire(request.Caller.ID, max(request.BodySize, chunk.MaxSize/16))
	}
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		request.ReplyWithin(pushTimeout, func() wire.Message { return s.acceptCopy(request, push) })
		if _, isCached := s.Cache.GetSize(push.Key); isCached {
			_ = s.Announcer.Announce(context.Background(), push.Key) // The sender lists the copy in any case.
		}
	})
}

func (s *Spreader) acceptCopy(request *rpc.Request, push *wire.PushCopy) wire.Message {
	if err := s.Authorizer.Verify(push.Key, push.Authorization); err != nil {
		return wire.NewReject(wire.ReasonUnauthorized, err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), pushTimeout)
	defer cancel()
	data, err := request.ReadBody(ctx)
	if err != nil {
		return wire.NewBusy(time.Second)
	}
	defer chunkbuffer.Release(data)
	if err := s.addCopy(push.Key, data, push.Authorization); errors.Is(err, store.ErrMismatch) {
		return wire.NewReject(wire.ReasonInvalid, store.ErrMismatch)
	} else if err != nil {
		return &wire.Reject{Reason: wire.ReasonFull}
	}
	// Readers that this node turns away need other places to go.
	for _, provider := range rpc.ImportContacts(push.Providers[:min(len(push.Providers), pushedProviderCount)], request.Session) {
		if provider.Address.IsValid() && provider.ID != s.Endpoint.Self.ID {
			s.Records.Add(push.Key, provider)
		}
	}
	return &wire.Accept{}
}

// claimCopy reports whether this node may take a copy of size bytes now. A large copy needs a
// node's whole uplink to be worth its cost, and that load takes a few seconds to arrive.
func (s *Spreader) claimCopy(size int) bool {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	return size < chunk.MaxSize/8 || s.claimLargeCopyLocked(now)
}

func (s *Spreader) claimLargeCopyLocked(now time.Time) bool {
	if now.Sub(s.copiedAt) < copyInterval {
		return false
	}
	s.copiedAt = now
	return true
}

// addCopy caches a chunk, and keeps the authorization that pushing it on will need.
func (s *Spreader) addCopy(key chunk.Key, data []byte, authorization identity.Authorization) error {
	if err := s.Cache.Put(key, data); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ensureDemandLocked(key, time.Now()).authorization = authorization
	return nil
}
