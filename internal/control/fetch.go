package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/download"
)

const (
	// blockInterval is how often the node passes on the blocks of a fetch in progress.
	blockInterval = 200 * time.Millisecond

	// Events are the frames between the start of a fetch and its result.
	eventBlocks  = "blocks"
	eventLate    = "late"
	eventMissing = "missing"
)

// fetchArguments is the part of a download.Request that crosses the socket. It is a type of its
// own, so that a new field of Request neither breaks nor extends the protocol.
type fetchArguments struct {
	Key                  chunk.Key
	Size, Offset, Length int
	MaxWholeSize         int
	Stream               uint64
	Timeout              time.Duration
	IsUnordered          bool
	FollowingBytes       int64
	NeedsHashes          bool
	// IsResumed means that the call's body is the request's buffer.
	IsResumed bool
	// The caller asks for each kind of event.
	SendsBlocks, SendsSupply bool
}

func newFetchArguments(r download.Request) fetchArguments {
	offset, end := r.GetRange(r.Size)
	isAligned := offset%chunk.BlockSize == 0 && (end%chunk.BlockSize == 0 || end == r.Size)
	return fetchArguments{
		Key: r.Key, Size: r.Size, Offset: r.Offset, Length: r.Length, MaxWholeSize: r.MaxWholeSize, Stream: r.Stream, Timeout: r.Timeout,
		IsUnordered: r.IsUnordered, FollowingBytes: r.FollowingBytes, IsResumed: r.IsResumed, NeedsHashes: r.NeedsHashes,
		SendsBlocks: r.OnBlock != nil && isAligned && len(r.Buffer) == end-offset, SendsSupply: r.OnLate != nil || r.OnMissing != nil,
	}
}

func (a fetchArguments) buildRequest() download.Request {
	return download.Request{
		Key: a.Key, Size: a.Size, Offset: a.Offset, Length: a.Length, MaxWholeSize: a.MaxWholeSize, Stream: a.Stream, Timeout: a.Timeout,
		IsUnordered: a.IsUnordered, FollowingBytes: a.FollowingBytes, NeedsHashes: a.NeedsHashes,
	}
}

// StartFetch implements files.Fetcher. The node verifies the data. OnBlock is called only if the
// request's range consists of whole blocks and has the length of Buffer, and gets no block hashes.
func (c *Client) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	previous, markStarted := c.joinStream(request.Stream)
	stallCount := c.stallCount.Load()
	results := make(chan download.Result, 1)
	go func() {
		defer markStarted()
		if previous != nil {
			select {
			case <-previous:
			case <-ctx.Done():
			}
		}
		// The queued fetches of a stream must not each wait for a paused node in sequence.
		if c.stallCount.Load() != stallCount && ctx.Err() == nil {
			results <- download.Result{Err: c.newStallError()}
			return
		}
		results <- c.fetch(ctx, request, markStarted)
	}()
	return results
}

// joinStream returns the channel that is closed when the stream's previous fetch has started.
func (c *Client) joinStream(streamID uint64) (previous <-chan struct{}, markStarted func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	started := make(chan struct{})
	previous = c.lastStarted[streamID]
	c.lastStarted[streamID] = started
	return previous, sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		close(started)
		if c.lastStarted[streamID] == started {
			delete(c.lastStarted, streamID)
		}
	})
}

func (c *Client) fetch(ctx context.Context, request download.Request, onStart func()) (result download.Result) {
	if err := request.Validate(); err != nil {
		return download.Result{Err: err}
	}
	receiver := &eventReceiver{request: request}
	fetchCall := call{
		method: methodFetch, arguments: newFetchArguments(request), result: &result.Trace, buffer: request.Buffer,
		onStart: onStart, onEvent: receiver.receiveEvent,
	}
	if request.IsResumed {
		fetchCall.body = request.Buffer[:request.Size]
	}
	result.Data, result.Err = c.run(ctx, fetchCall)
	if result.Err == nil && receiver.hasBlocks {
		result.Data = request.Buffer
	}
	return result
}

// eventReceiver passes the events of a fetch to its request's callbacks, each once.
type eventReceiver struct {
	request   download.Request
	blocks    chunk.BlockTracker
	hasBlocks bool
}

func (r *eventReceiver) receiveEvent(event header, bodySize int, body io.Reader) error {
	switch event.Method {
	case eventLate:
		callOnce(&r.request.OnLate)
		return nil
	case eventMissing:
		callOnce(&r.request.OnMissing)
		return nil
	}
	start := event.Offset - r.request.Offset
	if r.request.OnBlock == nil || start < 0 || start > len(r.request.Buffer)-bodySize {
		return fmt.Errorf("event %q with %d bytes at offset %d is outside the request", event.Method, bodySize, event.Offset)
	}
	data := r.request.Buffer[start:][:bodySize]
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	r.hasBlocks = true
	index := event.Offset / chunk.BlockSize
	for block := range slices.Chunk(data, chunk.BlockSize) {
		if !r.blocks.IsVerified(index) {
			r.blocks.MarkVerified(index)
			r.request.OnBlock(download.Block{ChunkSize: r.request.Size, Index: index, Data: block})
		}
		index++
	}
	return nil
}

func callOnce(callback *func()) {
	if *callback != nil {
		(*callback)()
		*callback = nil
	}
}

// getFetchSize returns the size of the blocks that cover a valid request, or 0 if it is unknown.
func getFetchSize(request download.Request) int {
	if request.Size == download.UnknownSize {
		return 0
	}
	offset, end := request.GetRange(request.Size)
	return min(chunk.CountBlocks(end)*chunk.BlockSize, request.Size) - offset/chunk.BlockSize*chunk.BlockSize
}

func (s *Server) serveFetch(c *serverCall) error {
	var arguments fetchArguments
	if err := json.Unmarshal(c.request.Value, &arguments); err != nil {
		return err
	}
	request := arguments.buildRequest()
	if err := request.Validate(); err != nil {
		return err
	}
	buffer, release, err := s.admitCall(c, request.Stream, getFetchSize(request))
	if err != nil {
		return err
	}
	request.IsResumed = arguments.IsResumed
	f := &servedFetch{server: s, call: c, request: request, sendsBlocks: arguments.SendsBlocks}
	f.eventSender = eventSender{conn: c.conn, offset: request.Offset, supplyEvents: make(chan string, 2)}
	if arguments.SendsSupply {
		f.request.OnLate = sync.OnceFunc(func() { f.supplyEvents <- eventLate })
		f.request.OnMissing = sync.OnceFunc(func() { f.supplyEvents <- eventMissing })
	}
	if err := f.run(buffer, release); !errors.Is(err, errSuspended) {
		return err
	}
	return f.resume()
}

// servedFetch is one call of methodFetch.
type servedFetch struct {
	server      *Server
	call        *serverCall
	request     download.Request
	sendsBlocks bool
	eventSender
	hasBlock atomic.Bool
	// missingAt is when the chunk was reported as missing, or zero.
	missingAt    time.Time
	wasSuspended bool
}

// run fetches into buffer and sends the result, unless it returns errSuspended. It releases buffer and its admission.
func (f *servedFetch) run(buffer []byte, release func()) error {
	defer release()
	defer chunkbuffer.Release(buffer)
	ctx, cancel := context.WithCancel(f.call.ctx)
	defer cancel()
	request := f.request
	request.Buffer = buffer
	request.OnBlock = func(block download.Block) {
		f.hasBlock.Store(true)
		if f.sendsBlocks {
			f.blocks.MarkIfInBuffer(block.Index, block.Data, buffer, f.offset)
		}
	}
	results := f.server.fetcher.StartFetch(ctx, request)
	if !f.wasSuspended {
		sendFrame(f.conn, header{}, nil)
	}
	result := f.waitForResult(results, buffer, cancel)
	switch {
	case result.Err != nil:
		f.sendBlocks(buffer)
		if ctx.Err() != nil && f.call.ctx.Err() == nil {
			return errSuspended
		}
		return result.Err
	case f.sendsBlocks:
		f.blocks.MarkRangeVerified(request.Offset, request.Offset+len(result.Data))
		f.sendBlocks(result.Data)
		result.Data = nil
	}
	return sendResult(f.conn, result.Trace, result.Data)
}

func (f *servedFetch) waitForResult(results <-chan download.Result, buffer []byte, suspend func()) download.Result {
	ticker := time.NewTicker(blockInterval)
	defer ticker.Stop()
	for {
		select {
		case result := <-results:
			return result
		case <-ticker.C:
			f.sendBlocks(buffer)
			if f.canSuspend(buffer) {
				suspend()
			}
		case event := <-f.supplyEvents:
			sendFrame(f.conn, header{Method: event}, nil)
			if event == eventMissing {
				f.missingAt = time.Now()
			}
		}
	}
}

// eventSender sends the events of a fetch from the call's goroutine, because callbacks may not block.
type eventSender struct {
	conn         net.Conn
	offset       int
	blocks       chunk.BlockTracker
	supplyEvents chan string // Has capacity for both.
}

// sendBlocks sends the verified blocks of data that it has not sent yet.
func (s *eventSender) sendBlocks(data []byte) {
	for start, end := range s.blocks.TakeRuns(s.offset + len(data)) {
		start = max(start, s.offset)
		sendFrame(s.conn, header{Method: eventBlocks, Offset: start}, data[start-s.offset:end-s.offset])
	}
}
