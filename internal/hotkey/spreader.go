package hotkey

import (
	"maps"
	"sync"
	"time"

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
	// trackedLifetime is how long a key is tracked without requests.
	trackedLifetime = recordLifetime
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

// Spreader detects hot chunks and offers copies of them to idle nodes, which do the same.
type Spreader struct {
	Config
	gate *rpc.Gate

	mu            sync.Mutex
	demands       map[chunk.Key]*demand
	sweptAt       time.Time
	openPushCount int
	// pulledAt is when this node last began a pull.
	pulledAt time.Time
	// reportedAt is when it last reported its spare uplink, for any key.
	reportedAt time.Time
	// pulls has a nil value until the pull has something to offer.
	pulls map[chunk.Key]*PartialCopy
}

// NewSpreader registers the handler of PUSH_COPY.
func NewSpreader(config Config) *Spreader {
	s := &Spreader{
		Config: config, gate: rpc.NewGate(maxIncomingPushCount, maxIncomingPushCount/4),
		demands: make(map[chunk.Key]*demand), pulls: make(map[chunk.Key]*PartialCopy),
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
func (s *Spreader) ObserveRead(request *rpc.Request, get *wire.Get, size int, isCached bool, load transport.Load) (isHot bool) {
	// A cache stays listed only while it is being read.
	if isCached {
		s.Announcer.announceInBackground(request, get.Key)
	}
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.ensureDemandLocked(get.Key, now)
	d.addRequest(request.Caller, get, load, now)
	if isCached {
		s.reportSpareRateLocked(request, get.Key, size, load, now)
	}
	if d.overloadedAt.Equal(now) {
		s.relieveOverloadLocked(request, get.Key, size, d, load, now)
	}
	return d.isHot(now)
}
