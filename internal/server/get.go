package server

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// From a backlog of answers of shortAnswerDelay on, a node that lacks a chunk names a few of its
	// caches instead of its own neighbors. From maxAnswerDelay on, it rejects even if it knows none.
	shortAnswerDelay = 35 * time.Millisecond
	maxAnswerDelay   = 500 * time.Millisecond
	// smallRedirectDelay is the wait from which every request for a small chunk is sent to its copies.
	// The node's other small chunks have the same priority, and so the same wait.
	smallRedirectDelay = 25 * time.Millisecond
	// redirectSampleSize keeps a redirection to a quarter of the size of PEERS.
	redirectSampleSize = 4
	// exemptionRate is the number of requests a second that are served although copies could serve them.
	exemptionRate = 4
)

// ReadConfig has what answers reads, apart from the store.
type ReadConfig struct {
	Cache        *cache.Cache
	CacheRecords *hotkey.Records
	Takedowns    *takedown.Service
	// Spreader is nil in a client, and before version 3.
	Spreader *hotkey.Spreader
	// PredictHolders, if set, is lookup.Finder.PredictHolders.
	PredictHolders func(key chunk.Key, size int) []wire.Contact
	// DisableSpreading stops the node from naming caches, for control runs.
	DisableSpreading bool
}

type readState struct {
	readGate         *rpc.Gate
	pendingReads     pendingReads
	waitList         waitList
	exemptionLimiter *rate.Limiter
	predictor        holderPredictor
	servedBytes      atomic.Int64
	// disk is nil in a client.
	disk *diskReader
}

func (s *Server) registerReadHandlers() {
	s.readGate = rpc.NewGate(baseBufferLimit, baseCallerBufferLimit)
	s.exemptionLimiter = rate.NewLimiter(exemptionRate, 1)
	s.pendingReads.byCaller = make(map[identity.NodeID]int)
	if s.Storage != nil {
		s.disk = newDiskReader(s.Storage.Store)
	}
	s.predictor = newHolderPredictor(s.PredictHolders)
	rpc.Handle(s.Endpoint, s.handleGet)
}

// GetServedBytes returns the bytes of chunk data that have been queued for readers.
func (s *Server) GetServedBytes() int64 { return s.servedBytes.Load() }

// ChunkReader is the store or a cached chunk.
type ChunkReader interface {
	ReadBlocks(key chunk.Key, first, count int, buffer []byte) ([]byte, error)
	ReadHashes(key chunk.Key) ([]byte, error)
	ReadAuthorization(key chunk.Key) (identity.Authorization, error)
}

// FindChunk returns where this node has all of key, and its size. The reader is nil if it has not.
func (s *Server) FindChunk(key chunk.Key) (ChunkReader, int) {
	switch cached, size, isFound := s.locateChunk(key); {
	case !isFound || cached != nil && cached.CountMissingBlocks() > 0:
		return nil, 0
	case cached != nil:
		return cached, size
	default:
		return s.Storage.Store, size
	}
}

// locateChunk returns a nil cached for a replica.
func (s *Server) locateChunk(key chunk.Key) (cached *cache.Chunk, size int, isFound bool) {
	if s.Storage != nil {
		if size, isStored := s.Storage.Store.GetSize(key); isStored {
			return nil, size, true
		}
	}
	if cached = s.Cache.Get(key); cached != nil {
		return cached, cached.Size, true
	}
	return nil, 0, false
}

func (s *Server) handleGet(request *rpc.Request, get *wire.Get) {
	request.LimitRate(get.MaxRate)
	load := s.Endpoint.Transport.GetLoad()
	cached, size, isFound := s.locateChunk(get.Key)
	if !isFound {
		s.answerMiss(request, get, load)
		return
	}
	if s.withholdsRange(get, size) && s.rejectWithheldRange(request, get, cached == nil) {
		return
	}
	if get.RemainingBytes == 0 {
		inferPriority(get, size)
	}
	if get.RemainingBytes == chunk.BlockSize && size < chunk.BlockSize {
		get.RemainingBytes = uint64(max(size, 2)) // The caller may not know the size. Only a copy has priority 1.
	}
	position := request.GetReadPosition(get.GetPriority())
	position.OwnBytes += s.pendingReads.getBytes(request.Caller.ID)
	read := &rangeRead{request: request, get: get, cached: cached, data: &wire.Data{
		Size: uint32(size), LoadReport: wire.NewLoadReport(position),
		SpareRate: min(getSpareRate(load), wire.EncodeRate(position.Rate)),
		Hot:       s.Spreader != nil && s.Spreader.ObserveRead(request, get, size, load),
	}}
	shouldRedirect := s.shouldRedirect(read, position)
	if shouldRedirect && size <= hotkey.MaxSmallSize && position.Delay > smallRedirectDelay {
		s.rejectRead(read, redirectRetryAfter)
		return
	}
	decision := s.waitList.admitRead(time.Now(), readRequest{
		caller: request.Caller.ID, size: read.getBodySize(), maxDelay: get.GetMaxDelay(), canRedirect: shouldRedirect,
	}, position, load.ReadDelay)
	if decision.blockCount == 0 {
		rejection := wire.NewBusy(decision.retryAfter)
		rejection.QueuePosition = uint32(decision.queuePosition)
		s.sendRejection(read, rejection)
		return
	}
	read.shorten(decision.blockCount)
	s.startRange(read, load)
}

// inferPriority completes a request from a build that states no priority. Such a build asks for the
// authorization only to make a copy, and a small chunk is probably a manifest that a download waits for.
func inferPriority(get *wire.Get, size int) {
	get.Copy = get.Copy || get.Authorization
	if size <= hotkey.MaxSmallSize {
		get.RemainingBytes = chunk.BlockSize
	}
}

// shouldRedirect exempts a few of the callers that have nothing queued, so that readers make progress
// even if the listed copies are false or gone.
func (s *Server) shouldRedirect(read *rangeRead, position transport.ReadPosition) bool {
	return s.canRedirect(read) && (position.OwnBytes > 0 || read.getBodySize() == 0 || !s.exemptionLimiter.Allow())
}

// canRedirect reports whether the chunk's copies can serve more than this node. The copies of a large
// chunk admit everyone, so that no reader goes in circles.
func (s *Server) canRedirect(read *rangeRead) bool {
	if read.get.Copy || s.DisableSpreading {
		return false
	}
	isLargeCopy := read.cached != nil && read.cached.Size > hotkey.MaxSmallSize
	return !isLargeCopy && s.CacheRecords.SumRates(read.get.Key) > float64(read.data.UplinkRate)
}

// answerMiss answers a GET for a chunk that this node lacks. Full answers to a crowd would take the
// whole uplink.
func (s *Server) answerMiss(request *rpc.Request, get *wire.Get, load transport.Load) {
	var rejection *wire.Reject
	if s.Spreader != nil {
		rejection = s.Spreader.ObserveMiss(request, get)
	}
	caches := s.sampleCaches(get.Key, redirectSampleSize)
	isCongested := load.AnswerDelay > maxAnswerDelay || load.AnswerDelay > shortAnswerDelay && len(caches) > 0
	if rejection == nil && isCongested {
		rejection = wire.NewBusy(redirectRetryAfter)
		rejection.Hot = len(caches) > 0
	}
	if rejection == nil {
		s.replyCloser(request, get)
		return
	}
	rejection.Alternatives = caches
	// This node may be the only one that the reader knows, and the caches may be gone.
	rejection.Closer = s.listCloser(get, max(placement.ReplicaCount-len(caches), 1))
	request.Reply(rejection)
}

func (s *Server) rejectRead(read *rangeRead, retryAfter time.Duration) {
	s.sendRejection(read, wire.NewBusy(retryAfter))
}

func (s *Server) sendRejection(read *rangeRead, rejection *wire.Reject) {
	rejection.LoadReport = read.data.LoadReport
	rejection.Hot = read.data.Hot
	if s.canRedirect(read) {
		// The other replicas of such a chunk are as busy as this one.
		rejection.Alternatives = s.sampleCaches(read.get.Key, redirectSampleSize)
		rejection.Hot = true
	} else if (read.cached != nil || rejection.QueuePosition > 0) && !read.get.Providers {
		// A copy that is being filled, or a full uplink, rejects many ranges of a reader that has had the full list.
		rejection.Alternatives = s.sampleCaches(read.get.Key, rangeCacheSampleSize)
	} else {
		rejection.Alternatives = s.listProviders(read.get.Key)
	}
	read.request.Reply(rejection)
}
