package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// piece is one GET request. Downloader.mu guards it.
type piece struct {
	fetch    *fetch
	source   *source
	contact  wire.Contact // The route that the request took.
	get      wire.Get
	exchange *transport.Exchange
	isClosed bool
	// round is 1 more than that of the last answer before the request.
	round int

	sentAt time.Time
	// dueAt is when the response should be complete. From lateAt on it no longer uses the
	// downlink's budget, and it becomes hedgeable when the hedge budget allows.
	dueAt, lateAt       time.Time
	isLate, isHedgeable bool

	// size is the chunk's size according to the response, or -1 before its header.
	size int
	// expectedBytes is the part of the body that is counted in peer.outstandingBytes.
	expectedBytes, receivedBytes int
	deliveredAtStart             int64
	isSampled                    bool
	// usedRate is the request's part of Downloader.usedRate.
	usedRate float64
	// tail collects the body from the last, short block on, where hashes are not aligned.
	tail         []byte
	tailReceived int
}

func (p *piece) getBlocks() blockSet {
	return newBlockRange(int(p.get.FirstBlock), int(p.get.BlockCount))
}

func (p *piece) getOutstandingBytes() int { return max(p.expectedBytes-p.receivedBytes, 0) }

// setProgress is the only writer of the byte counts, so the peer's total stays their sum.
func (p *piece) setProgress(expectedBytes, receivedBytes int) {
	peer := p.source.peer
	peer.outstandingBytes -= p.getOutstandingBytes()
	p.expectedBytes, p.receivedBytes = expectedBytes, receivedBytes
	peer.outstandingBytes += p.getOutstandingBytes()
	p.updateUsedRate()
}

// updateUsedRate charges the request to the downlink's budget. A late one uses none, so that others
// can fill the link meanwhile, unless it is the full link that makes it late.
func (p *piece) updateUsedRate() {
	d, rate := p.fetch.downloader, 0.0
	if !p.isLate || d.isDownlinkFull && p.receivedBytes > 0 {
		rate = p.source.peer.getUsedRate(p.getOutstandingBytes())
	}
	d.usedRate, p.usedRate = d.usedRate+rate-p.usedRate, rate
}

// startPiece sends get to s. The response is late after lateDelay.
func (f *fetch) startPiece(s *source, get wire.Get, now time.Time, lateDelay time.Duration) *piece {
	d := f.downloader
	get.Authorization, get.Starved = f.isCopy, get.Starved || f.isBottleneck && !get.Providers
	get.Deferrable = f.isDeferrable()
	p := &piece{
		fetch: f, source: s, contact: s.contact, get: get, size: -1, round: f.answeredRound + 1,
		sentAt: now, dueAt: now.Add(lateDelay), lateAt: now.Add(lateDelay), deliveredAtStart: s.peer.deliveredBytes,
	}
	f.pieces = append(f.pieces, p)
	f.trace.RequestCount++
	s.pieceCount++
	s.wasAsked = true
	s.peer.usedAt = now
	if s.peer.rejectionCount >= toleratedRejectionCount {
		s.peer.trialKey, s.peer.trialEndAt = get.Key, now.Add(trialTimeout)
	}
	if s.contact.Via != nil && !f.isLagging {
		d.chargeRelayBudget(now, int(get.BlockCount))
	}
	p.exchange = d.endpoint.Start(s.contact, transport.Call{
		Message:         wire.Encode(&get),
		MaxResponseBody: get.GetMaxBodySize(),
		OnHeader: func(response transport.Response) {
			p.handleEvent(func(now time.Time) { p.receiveHeader(response, now) })
		},
		OnSegment: func(offset int, data []byte) {
			p.handleEvent(func(now time.Time) { p.receiveSegment(offset, data, now) })
		},
		OnProgress: p.receiveProgress,
		OnDone: func(response transport.Response, err error) {
			p.handleEvent(func(now time.Time) { p.receiveEnd(response, err, now) })
		},
	})
	return p
}

func (p *piece) handleEvent(handle func(now time.Time)) {
	p.fetch.downloader.handleEvent(p.fetch, func(now time.Time) {
		if !p.isClosed {
			handle(now)
		}
	})
}

func (p *piece) close() {
	p.isClosed = true
	p.source.peer.recordBacklog(p)
	p.setProgress(0, 0)
	p.source.pieceCount--
	p.fetch.pieces = slices.DeleteFunc(p.fetch.pieces, func(other *piece) bool { return other == p })
}

// abandon closes a request that is no longer needed. A probe that is still unanswered is left to
// run out, which costs one block at most and tells the routing table if the peer is gone.
func (p *piece) abandon(now time.Time) {
	if p.isClosed {
		return
	}
	if peer := p.source.peer; p.isLate && peer.heardAt.Before(p.sentAt) {
		peer.retryAt = now.Add(min(now.Sub(p.sentAt), 2*time.Second))
	}
	if p.size >= 0 || p.source.state != sourceUnconfirmed || p.fetch.downloader.dialDelay > 0 {
		p.exchange.Cancel()
	}
	p.close()
}

// markLiar stops using a source that sent something wrong.
func (f *fetch) markLiar(s *source, now time.Time) {
	s.state = sourceLiar
	f.search.MarkFailed(s.contact)
	for _, p := range slices.Clone(f.pieces) {
		if p.source == s {
			p.abandon(now)
		}
	}
}
