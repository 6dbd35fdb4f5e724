package server

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	maxReadDelay = 250 * time.Millisecond
	// maxSheddableDelay applies instead to reads that can go elsewhere: those that are deferrable,
	// and those of a hot chunk that has caches.
	maxSheddableDelay = 100 * time.Millisecond
	// diskReadTimeout is how long a read waits for the disk before it is rejected.
	diskReadTimeout = 400 * time.Millisecond

	// These bound the buffers of ranges from admission to acknowledgement.
	maxReadBytes       = 96 << 20
	maxCallerReadBytes = 32 << 20
)

// ReadConfig has what answers reads, apart from the store.
type ReadConfig struct {
	Cache        *cache.Cache
	CacheRecords *hotkey.Records
	// Spreader is nil before version 3.
	Spreader *hotkey.Spreader
	// DisableSpreading stops the node from naming caches, for control runs.
	DisableSpreading bool
}

type readState struct {
	readGate *rpc.Gate
	// stalledReadCount is the number of disk reads that have outlasted diskReadTimeout.
	stalledReadCount atomic.Int32
	servedBytes      atomic.Int64
	copyPriority     copyPriority
	pendingReads     pendingReads
	readAhead        readAhead
	crowd            crowdDetector
}

func (s *Server) registerReadHandlers() {
	s.readGate = rpc.NewGate(maxReadBytes, maxCallerReadBytes)
	s.pendingReads.byCaller = make(map[identity.NodeID]int)
	rpc.Handle(s.Endpoint, s.handleGet)
}

// GetServedBytes returns the bytes of chunk data that have been queued for readers.
func (s *Server) GetServedBytes() int64 { return s.servedBytes.Load() }

// ChunkReader is the store, the cache or a partial copy.
type ChunkReader interface {
	ReadBlocks(key chunk.Key, first, count int, buffer []byte) ([]byte, error)
	ReadHashes(key chunk.Key) ([]byte, error)
}

// FindChunk returns where this node has key, and its size. The reader is nil if it has not.
func (s *Server) FindChunk(key chunk.Key) (ChunkReader, int) {
	if s.Storage != nil {
		if size, isStored := s.Storage.Store.GetSize(key); isStored {
			return s.Storage.Store, size
		}
	}
	if size, isCached := s.Cache.GetSize(key); isCached {
		return s.Cache, size
	}
	return nil, 0
}

func (s *Server) handleGet(request *rpc.Request, get *wire.Get) {
	reader, size := s.FindChunk(get.Key)
	load, isCached := s.Endpoint.Transport.GetLoad(), reader == ChunkReader(s.Cache)
	maxRate := int64(math.MaxUint32)
	if reader == nil {
		partial, rejection := s.findPartialCopy(request, get)
		if rejection != nil {
			request.Reply(rejection)
			return
		}
		if partial != nil {
			reader, size, isCached, maxRate = partial, partial.Size, true, min(partial.GetRate(), maxRate)
		}
	}
	isHot := reader != nil && s.Spreader != nil && s.Spreader.ObserveRead(request, get, size, isCached, load)
	if rejection := s.rejectCrowd(get.Key, reader != nil, load); rejection != nil && !get.Authorization {
		request.Reply(rejection)
		return
	}
	if reader == nil && get.IsPullRequest() && s.Spreader != nil && !s.Spreader.ObserveStarvation(request, get.Key) {
		request.Reply(&wire.Reject{Reason: wire.ReasonFull})
		return
	}
	if reader == nil {
		s.replyCloser(request, get)
		return
	}
	position := request.GetReadPosition(get.GetPriority())
	position.OwnBytes += s.pendingReads.getBytes(request.Caller.ID)
	data := &wire.Data{Size: uint32(size), Hot: isHot, SpareRate: getSpareRate(load), LoadReport: wire.NewLoadReport(position)}
	blockBytes, hashBytes := get.GetBodyLayout(size)
	decision := admitRead(position, load.ReadDelay, blockBytes+hashBytes)
	if decision.blockCount > 0 && int(get.BlockCount) > decision.blockCount {
		get.BlockCount = uint16(decision.blockCount)
		data.BlockCount = get.BlockCount
	}
	blockBytes, hashBytes = get.GetBodyLayout(size)
	// A reader that gets the whole chunk has no use for the other replicas.
	switch {
	case !get.Providers:
		data.Providers = s.sampleCaches(get.Key, rangeCacheSampleSize)
	case blockBytes < size:
		data.Providers = s.listProviders(get.Key)
	default:
		data.Providers = s.sampleCaches(get.Key, cacheSampleSize)
	}

	if rejection := s.copyPriority.redirectToLeader(request.Caller, get, load); rejection != nil && blockBytes > 0 {
		request.Reply(rejection)
		return
	}
	if reader = s.avoidStalledDisk(request, get, reader, size); reader == nil {
		s.rejectRead(request, get.Key, data, diskReadTimeout)
		return
	}
	class := transport.ClassRead
	if s.copyPriority.isGranted(request, get, blockBytes, load) {
		if load.ReadDelay, data.SpareRate = 0, uint32(min(load.UplinkRate, maxRate)); load.UplinkRate == 0 || load.UplinkRate >= minPreemptingRate {
			class = transport.ClassControl
		}
	}
	isSheddable := isHot && !get.Authorization && (!isCached && hasCache(data.Providers) || s.CacheRecords.SumSpareRates(get.Key) > 0)
	if isSheddable && position.Delay > maxSheddableDelay && blockBytes > maxFreeSize {
		decision = admission{retryAfter: maxReadDelay}
	}
	if decision.blockCount == 0 {
		s.rejectRead(request, get.Key, data, decision.retryAfter)
		return
	}
	release := s.readGate.Acquire(request.Caller.ID, max(blockBytes+hashBytes, chunk.BlockSize))
	if release == nil {
		s.rejectRead(request, get.Key, data, maxReadDelay)
		return
	}
	if blockBytes+hashBytes == 0 {
		release()
		request.Reply(data)
		return
	}
	s.pendingReads.addBytes(request.Caller.ID, blockBytes)
	request.Go(func() {
		defer s.pendingReads.addBytes(request.Caller.ID, -blockBytes)
		s.serveRange(request, rangeRead{reader, get, data, class}, release)
	})
}

func hasCache(providers wire.Contacts) bool {
	return slices.ContainsFunc(providers, func(contact wire.Contact) bool { return contact.Cache })
}

func (s *Server) rejectRead(request *rpc.Request, key chunk.Key, data *wire.Data, retryAfter time.Duration) {
	rejection := wire.NewBusy(retryAfter)
	rejection.LoadReport = data.LoadReport
	// The other replicas of a chunk with this many caches are as overloaded as this one.
	if rejection.Alternatives, rejection.Hot = s.sampleCaches(key, cacheSampleSize), data.Hot; len(rejection.Alternatives) < cacheSampleSize || !data.Hot {
		rejection.Alternatives = s.listProviders(key)
	}
	request.Reply(rejection)
}
