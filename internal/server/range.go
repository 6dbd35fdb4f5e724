package server

import (
	"errors"
	"math"
	"math/bits"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/cache"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/hotkey"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// missingBlockTimeout is how long a read waits for a block that this node is still copying.
const missingBlockTimeout = 200 * time.Millisecond

// rangeRead is a GET for a chunk that this node has, and the header of its answer.
type rangeRead struct {
	request *rpc.Request
	get     *wire.Get
	data    *wire.Data
	// cached is nil for a replica.
	cached *cache.Chunk
}

func (r *rangeRead) getLayout() (blockBytes, hashBytes int) {
	return r.get.GetBodyLayout(int(r.data.Size))
}

func (r *rangeRead) getBodySize() int {
	blockBytes, hashBytes := r.getLayout()
	return blockBytes + hashBytes
}

// getDiskTimeout returns how long the request may wait for the disk.
func (r *rangeRead) getDiskTimeout() time.Duration { return min(r.get.GetMaxDelay(), diskReadTimeout) }

// shorten limits the range to blockCount blocks, which is positive.
func (r *rangeRead) shorten(blockCount int) {
	if int(r.get.BlockCount) > blockCount {
		// Most repair rows cover the variance of the loss, and so shrink with the root of the size.
		r.get.RepairRows = uint8(math.Ceil(float64(r.get.RepairRows) * math.Sqrt(float64(blockCount)/float64(r.get.BlockCount))))
		r.get.BlockCount = uint16(blockCount)
		r.data.BlockCount = uint16(blockCount)
	}
}

// startRange answers an admitted read, from a goroutine if the answer has a body.
func (s *Server) startRange(read *rangeRead, load transport.Load) {
	caller, size := read.request.Caller.ID, read.getBodySize()
	if size == 0 && read.cached == nil && s.disk.getDelay() >= read.get.GetMaxDelay() {
		s.rejectRead(read, maxRangeDuration) // The caller's ranges would be rejected, a round trip later.
		return
	}
	if size == 0 {
		s.describeChunk(read)
		read.request.Reply(read.data)
		return
	}
	limit, callerLimit := getBufferLimits(load.SendRate, read.request.Session.MinRTT)
	release := s.readGate.AcquireWithin(caller, max(size, chunk.BlockSize), limit, callerLimit)
	if release == nil {
		s.rejectRead(read, maxRangeDuration)
		return
	}
	s.pendingReads.addBytes(caller, size)
	read.request.Go(func() {
		buffer := acquireBuffer(size)
		releaseAll := func() {
			releaseBuffer(buffer)
			release()
		}
		body, err := s.readBody(read, (*buffer)[:0])
		s.pendingReads.addBytes(caller, -size)
		if err != nil {
			releaseAll()
			s.answerFailedRead(read, err)
			return
		}
		s.describeChunk(read)
		s.predictor.addHolderHints(read, body)
		blockBytes, _ := read.getLayout()
		s.servedBytes.Add(int64(blockBytes))
		message := wire.EncodeWithBody(read.data, body, transport.ClassRead)
		message.RemainingBytes = read.get.GetPriority()
		message.IsCrowded = read.data.Hot || read.cached != nil && read.cached.Size > hotkey.MaxSmallSize
		if !message.IsCrowded {
			message.RepairRowCount = int(read.get.RepairRows)
		}
		message.Release = releaseAll
		read.request.Send(message)
	})
}

// describeChunk completes the header.
func (s *Server) describeChunk(read *rangeRead) {
	key := read.get.Key
	read.data.Damaged = read.cached == nil && s.Storage.Store.IsDamaged(key)
	switch blockBytes, _ := read.getLayout(); {
	case !read.get.Providers:
		read.data.Providers = s.sampleCaches(key, rangeCacheSampleSize)
	case blockBytes < int(read.data.Size):
		read.data.Providers = s.listProviders(key)
	default:
		// A reader that gets the whole chunk has no use for the other replicas.
		read.data.Providers = s.sampleCaches(key, redirectSampleSize)
	}
	read.request.ExportContacts(read.data.Providers)
}

func (s *Server) readBody(read *rangeRead, buffer []byte) ([]byte, error) {
	if read.cached == nil {
		// The timer gets copies, because the read goes on and may shorten the range.
		timedOut := &rangeRead{request: read.request, get: new(*read.get), data: new(*read.data)}
		timer := time.AfterFunc(read.getDiskTimeout(), func() { s.rejectRead(timedOut, diskReadTimeout) })
		body, err := read.readFrom(s.disk.openChunk(read, read.request.Go), buffer)
		if !timer.Stop() {
			return nil, errAnswered
		}
		return body, err
	}
	if blockBytes, _ := read.getLayout(); blockBytes > 0 {
		timeout := min(missingBlockTimeout, read.get.GetMaxDelay())
		// Two copies must not wait for each other, so only the one that is behind does.
		if read.get.Copy && read.get.RemainingBytes <= uint64(read.cached.CountMissingBlocks()*chunk.BlockSize) {
			timeout = 0
		}
		blockCount := read.cached.AwaitBlocks(int(read.get.FirstBlock), chunk.CountBlocks(blockBytes), timeout)
		if blockCount == 0 {
			return nil, errNotReady
		}
		read.shorten(blockCount)
	}
	return read.readFrom(read.cached, buffer)
}

// readFrom returns the body. It shortens the range to the blocks before a damaged one.
func (r *rangeRead) readFrom(reader ChunkReader, body []byte) (_ []byte, err error) {
	key := r.get.Key
	blockBytes, hashBytes := r.getLayout()
	if blockBytes > 0 {
		body, err = reader.ReadBlocks(key, int(r.get.FirstBlock), chunk.CountBlocks(blockBytes), body)
		if err != nil && (len(body) == 0 || !errors.Is(err, store.ErrCorrupt)) {
			return nil, err
		}
		if len(body) < blockBytes {
			r.shorten(chunk.CountBlocks(len(body)))
		}
	}
	// A copy asks with every range, and one answer from each source is enough.
	if r.get.Authorization && (r.get.Providers || r.get.FirstBlock == 0 || !r.get.Copy) {
		r.data.Authorization, _ = reader.ReadAuthorization(key) // The caller has other sources.
	}
	if hashBytes == 0 {
		return body, nil
	}
	hashes, err := reader.ReadHashes(key)
	return append(body, hashes...), err
}

var (
	errAnswered = errors.New("the read has been rejected meanwhile")
	errNotReady = errors.New("the blocks are not in memory yet")
)

func (s *Server) answerFailedRead(read *rangeRead, err error) {
	switch {
	case errors.Is(err, errAnswered):
	case errors.Is(err, errNotReady):
		s.rejectRead(read, maxRangeDuration)
	case errors.Is(err, store.ErrNotFound):
		s.replyCloser(read.request, read.get)
	case errors.Is(err, store.ErrCorrupt):
		rejection := wire.NewBusy(time.Second)
		rejection.Reason = wire.ReasonDamaged
		s.sendRejection(read, rejection)
	default:
		s.Logger.Warn("cannot read a chunk", "key", read.get.Key, "error", err)
		s.rejectRead(read, time.Second)
	}
}

// bufferPools[n] holds buffers of 2^n bytes.
var bufferPools [bits.UintSize]sync.Pool

func acquireBuffer(size int) *[]byte {
	class := bits.Len(uint(size - 1))
	if buffer, isPooled := bufferPools[class].Get().(*[]byte); isPooled {
		return buffer
	}
	return new(make([]byte, 1<<class))
}

func releaseBuffer(buffer *[]byte) { bufferPools[bits.Len(uint(len(*buffer)-1))].Put(buffer) }
