package server

import (
	"errors"
	"math/bits"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// rangeRead is an admitted GET and the header of its answer.
type rangeRead struct {
	reader ChunkReader
	get    *wire.Get
	data   *wire.Data
	class  transport.Class
}

// serveRange reads and sends a range. release runs once its buffer is free.
func (s *Server) serveRange(request *rpc.Request, read rangeRead, release func()) {
	get, data := read.get, read.data
	if !read.awaitBlocks() {
		release()
		s.rejectRead(request, get.Key, data, partialRetryAfter)
		return
	}
	timer := time.AfterFunc(diskReadTimeout, func() {
		s.stalledReadCount.Add(1)
		s.rejectRead(request, get.Key, data, diskReadTimeout)
	})
	blockBytes, hashBytes := get.GetBodyLayout(int(data.Size))
	buffer := acquireBuffer(blockBytes + hashBytes)
	releaseAll := func() {
		releaseBuffer(buffer)
		release()
	}
	body, err := readRange(read.reader, get, blockBytes, hashBytes, (*buffer)[:0])
	if get.Authorization && s.Storage != nil {
		// A cached copy has none, and the caller then gets it from another source.
		data.Authorization, _ = s.Storage.Store.ReadAuthorization(get.Key)
	}
	switch {
	case !timer.Stop():
		s.stalledReadCount.Add(-1)
	case errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt):
		s.replyCloser(request, get)
	case err != nil:
		s.Logger.Warn("cannot read a chunk", "key", get.Key, "error", err)
		s.rejectRead(request, get.Key, data, time.Second)
	default:
		s.servedBytes.Add(int64(blockBytes))
		message := wire.EncodeWithBody(data, body, read.class)
		message.Release = releaseAll
		message.RemainingBytes = get.GetPriority()
		request.Send(message)
		return
	}
	releaseAll()
}

func readRange(reader ChunkReader, get *wire.Get, blockBytes, hashBytes int, body []byte) (_ []byte, err error) {
	if blockBytes > 0 {
		if body, err = reader.ReadBlocks(get.Key, int(get.FirstBlock), chunk.CountBlocks(blockBytes), body); err != nil {
			return nil, err
		}
	}
	if hashBytes == 0 {
		return body, nil
	}
	hashes, err := reader.ReadHashes(get.Key)
	return append(body, hashes...), err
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
