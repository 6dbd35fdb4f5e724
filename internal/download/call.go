package download

import (
	"bytes"
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// call turns the transport's callbacks into the events of an exchange. None of them waits for the downloader's lock.
type call struct {
	downloader *Downloader
	exchange   *exchange

	// assembly, which may be nil, and get are those of the request.
	assembly *assembly
	get      wire.Get
	// blockBytes is the part of the body that is blocks of assembly. handleHeader sets it, before any segment arrives.
	blockBytes int
}

func getTiming(session transport.Session) timing {
	return timing{roundTrip: session.MinRTT, queueDelay: session.LatestRTT - session.MinRTT - session.OutboundQueueDelay}
}

// postEvent drops the callbacks that were already queued when the exchange was canceled.
func (c *call) postEvent(apply func(now time.Time, x *exchange)) {
	c.downloader.postEvent(func(now time.Time) {
		if !c.exchange.isClosed {
			apply(now, c.exchange)
		}
	})
}

// handleHeader handles DATA. Other responses have no body, and are left to handleEnd.
func (c *call) handleHeader(response transport.Response) {
	if response.Type != wire.TypeData {
		return
	}
	var data wire.Data
	err := rpc.Decode(response, nil, &data)
	if err == nil {
		c.blockBytes = c.countBlockBytes(&data, response.BodySize)
	}
	bodySize, measured := response.BodySize, getTiming(response.Session)
	c.postEvent(func(now time.Time, x *exchange) {
		if err != nil {
			x.fetch.failSource(now, x.source, sourceFaulty)
		} else {
			x.receiveData(now, &data, bodySize, measured)
		}
		if x.isProbe() { // What the header of a range says can wait for the next tick.
			x.fetch.advance(now)
		}
	})
}

// countBlockBytes returns 0 unless the body has the layout of a chunk of the assembly's size.
func (c *call) countBlockBytes(data *wire.Data, bodySize int) int {
	if c.assembly == nil || int64(data.Size) != int64(c.assembly.size) {
		return 0
	}
	blockBytes, hashBytes := limitBlockCount(c.get, data).GetBodyLayout(c.assembly.size)
	if bodySize != blockBytes+hashBytes {
		return 0
	}
	return blockBytes
}

// tryStore hashes and copies a segment that is one whole missing block.
func (c *call) tryStore(segment transport.Segment) (w blockWrite, isStored bool) {
	if segment.Offset+chunk.BlockSize > c.blockBytes {
		return w, false
	}
	if w, isStored = c.assembly.reserveBlock(int(c.get.FirstBlock) + segment.Offset/chunk.BlockSize); isStored {
		w.store(segment.Data)
	}
	return w, isStored
}

// handleSegments can run on several goroutines at once.
func (c *call) handleSegments(segments []transport.Segment) {
	writes := make([]blockWrite, 0, len(segments))
	var others []transport.Segment
	for _, segment := range segments {
		if w, isStored := c.tryStore(segment); isStored {
			writes = append(writes, w)
		} else {
			others = append(others, transport.Segment{Offset: segment.Offset, Data: bytes.Clone(segment.Data)})
		}
	}
	x := c.exchange
	c.downloader.postEvent(func(now time.Time) {
		for _, w := range writes {
			x.commitBlock(now, w)
		}
		for _, segment := range others {
			if !x.isClosed {
				x.receiveSegment(now, segment.Offset, segment.Data)
			}
		}
		x.fetch.reportProgress(now)
	})
}

// handleProgress runs for every batch of packets, so it only counts. Whole blocks and ticks are
// frequent enough to drive the scheduler.
func (c *call) handleProgress(receivedBytes int) {
	d := c.downloader
	d.mu.post(func() {
		if c.exchange.isClosed {
			return
		}
		now := time.Now()
		packetCount, missedCount := d.calls[c.exchange].TakePacketCounts()
		d.engine.downlink.observePathLoss(now, c.exchange.source.path, packetCount, missedCount)
		current := d.countArrivals()
		d.engine.downlink.reads.observeRead(now, current, c.exchange.source.path.roundTrip)
		d.engine.downlink.observeArrivals(now, current)
		c.exchange.receiveProgress(now, receivedBytes)
	})
}

func (c *call) handleEnd(response transport.Response, err error) {
	isData := err == nil && response.Type == wire.TypeData
	var peers wire.Peers
	if !isData {
		err = rpc.Decode(response, err, &peers)
	}
	rejection, isRejected := errors.AsType[*wire.Reject](err)
	measured := getTiming(response.Session)
	c.postEvent(func(now time.Time, x *exchange) {
		delete(c.downloader.calls, x)
		switch {
		case isData:
			x.receiveEnd(now)
			return
		case err == nil:
			x.receivePeers(now, &peers, measured)
		case isRejected:
			x.receiveRejection(now, rejection, measured)
		case errors.Is(err, transport.ErrClosed):
			x.fetch.finish(now, nil, err)
		default:
			x.receiveFailure(now)
		}
		x.fetch.advance(now)
	})
}
