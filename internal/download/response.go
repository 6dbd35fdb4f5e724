package download

import (
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// receiveHeader handles DATA. Other responses have no body, and are handled by receiveEnd.
func (p *piece) receiveHeader(response transport.Response, now time.Time) {
	f, s, peer := p.fetch, p.source, p.source.peer
	peer.heardAt, f.answeredRound = now, max(f.answeredRound, p.round)
	if roundTrip := response.Session.MinRTT; roundTrip > 0 {
		if peer.roundTrip = roundTrip; p.contact.Via != nil {
			peer.roundTrip = 2*roundTrip + 50*time.Millisecond
		}
	}
	peer.trialEndAt = time.Time{}
	if response.Type != wire.TypeReject {
		peer.rejectionCount = 0
	}
	if response.Type != wire.TypeData {
		return
	}
	var data wire.Data
	err := rpc.Decode(response, nil, &data)
	if data.BlockCount != 0 {
		p.get.BlockCount = min(p.get.BlockCount, data.BlockCount)
	}
	p.size = int(min(data.Size, chunk.MaxSize+1))
	blockBytes, hashBytes := p.get.GetBodyLayout(p.size)
	hasChangedSize := s.state == sourceConfirmed && s.size != p.size
	if err != nil || p.size > chunk.MaxSize || response.BodySize != blockBytes+hashBytes || hasChangedSize {
		f.markLiar(s, now)
		return
	}
	if peer.spareRate = float64(data.SpareRate); peer.rate == 0 && data.SpareRate > 0 {
		// The claim is capped: a wrong one would tie up the whole budget for a round.
		peer.rate = max(min(float64(data.SpareRate), f.downloader.downlink.capacity/2), minPeerRate)
	}
	peer.isCrowded = f.stream.isCrowded
	if f.isCopy {
		// A holder serves a copy first, so its whole uplink is available, and any queue is that uplink's.
		peer.rate = max(peer.rate, min(float64(data.SpareRate), 2*f.downloader.downlink.capacity))
	} else if s.state == sourceConfirmed {
		f.downloader.downlink.queue.addSample(response.Session.LatestRTT - response.Session.MinRTT)
	}
	if s.state != sourceConfirmed {
		if f.trace.FirstHolder == 0 {
			f.trace.FirstHolder, f.trace.RoundTripCount = max(now.Sub(f.trace.Start), 1), p.round
		}
		f.search.MarkAnswered(p.contact, wire.Peers{})
		if s.contact.Via != nil || !s.contact.HasRoute() {
			s.contact = p.contact
		}
		// On a new session the body follows one round trip later, after address validation.
		p.expectAfter(now, peer.estimateDelay(response.BodySize))
		p.isLate, p.isHedgeable, p.isSampled = false, false, true
	}
	s.state, s.size = sourceConfirmed, p.size
	p.setProgress(response.BodySize, p.receivedBytes)
	if data.Hot {
		f.isHot, f.downloader.downlink.holdersBusyAt = true, now
	}
	f.addProviders(data.Providers)
	if f.request.Authorize != nil && f.request.Authorize(data.Authorization) {
		f.request.Authorize = nil
	}
	if f.assembly == nil {
		f.assumeSize(p.size)
	}
	f.reviewRelay(s, now)
	if p.size == 0 {
		p.receiveBlock(0, nil, now)
	}
}

// expectAfter sets the deadlines of a response that should take delay from now.
func (p *piece) expectAfter(now time.Time, delay time.Duration) {
	roundTrip := p.source.peer.roundTrip
	p.dueAt = now.Add(delay + roundTrip/4 + 10*time.Millisecond)
	// One loss costs about one more round trip, and is not a reason to ask someone else.
	p.lateAt = now.Add(delay + delay/2 + roundTrip + 60*time.Millisecond)
}

func (p *piece) receiveSegment(offset int, data []byte, now time.Time) {
	if p.size < 0 {
		p.fetch.markLiar(p.source, now)
		return
	}
	blockBytes, hashBytes := p.get.GetBodyLayout(p.size)
	firstBlock, tailOffset := int(p.get.FirstBlock), blockBytes/chunk.BlockSize*chunk.BlockSize
	if offset < tailOffset {
		p.receiveBlock(firstBlock+offset/chunk.BlockSize, data, now)
		return
	}
	if p.tail == nil {
		p.tail = make([]byte, blockBytes+hashBytes-tailOffset)
	}
	if p.tailReceived += copy(p.tail[offset-tailOffset:], data); p.tailReceived < len(p.tail) {
		return
	}
	lastBlock, hashes := p.tail[:blockBytes-tailOffset], p.tail[blockBytes-tailOffset:]
	if len(lastBlock) > 0 {
		p.receiveBlock(firstBlock+tailOffset/chunk.BlockSize, lastBlock, now)
	}
	if a := p.fetch.assembly; len(hashes) > 0 && a.size == p.size && a.needsHashes() {
		for _, liar := range a.addHashes(hashes, p.source) {
			p.fetch.markLiar(liar, now)
		}
	}
}

func (p *piece) receiveBlock(index int, block []byte, now time.Time) {
	f := p.fetch
	switch {
	case f.assembly.size != p.size:
	case !f.assembly.getMissing().has(index):
		f.trace.DuplicateBytes += len(block)
	case f.assembly.addBlock(index, block, p.source):
		f.recordProgress(now)
		p.source.hasDelivered = true
		if p.contact.Via == nil {
			f.directBlockAt = now
		}
		f.downloader.earnHedgeBudget(len(block))
	default:
		f.markLiar(p.source, now)
	}
}

// receiveProgress runs for every batch of packets, so it only counts. Complete blocks are frequent
// enough to drive the scheduler.
func (p *piece) receiveProgress(receivedBytes int) {
	d, peer := p.fetch.downloader, p.source.peer
	d.mu.Lock()
	defer d.mu.Unlock()
	if !p.isClosed {
		now := time.Now()
		peer.heardAt = now
		p.countBytes(receivedBytes, now)
	}
}

func (p *piece) countBytes(receivedBytes int, now time.Time) {
	peer, newBytes := p.source.peer, receivedBytes-p.receivedBytes
	if newBytes <= 0 {
		return
	}
	peer.deliveredBytes += int64(newBytes)
	p.fetch.downloader.downlink.recordBytes(newBytes)
	p.setProgress(p.expectedBytes, receivedBytes)
	// The last fifth may be waiting for retransmissions, which say nothing about the rate.
	if !p.isSampled && 5*receivedBytes >= 4*p.expectedBytes {
		p.isSampled = true
		peer.addRateSample(peer.deliveredBytes-p.deliveredAtStart, now.Sub(p.sentAt))
		if recoveredAt := now.Add(2*peer.roundTrip + 60*time.Millisecond); !p.isLate && recoveredAt.After(p.lateAt) {
			p.lateAt = recoveredAt
		}
	}
}

func (p *piece) receiveEnd(response transport.Response, err error, now time.Time) {
	f, s := p.fetch, p.source
	if err == nil && response.Type == wire.TypeData {
		p.countBytes(response.BodySize, now)
		p.close()
		return
	}
	p.close()
	var peers wire.Peers
	err = rpc.Decode(response, err, &peers)
	rejection, isRejected := errors.AsType[*wire.Reject](err)
	switch {
	// A relayed answer is not authenticated, and any node can pose as a relay, so it is never a denial.
	case err == nil && p.contact.Via == nil:
		if s.state = sourceDenied; peers.Full {
			s.declinedAt = now
		}
		f.search.MarkAnswered(p.contact, peers)
		f.addProviders(peers.Contacts)
	case isRejected && rejection.IsBusy():
		f.trace.RejectionCount++
		s.peer.rejectionCount++
		s.peer.retryAt = now.Add(max(rejection.GetRetryAfter(), min(f.scaleBackoff(rejection.GetRetryAfter(), f.trace.RejectionCount/2), time.Second)))
		f.downloader.downlink.holdersBusyAt = now
		s.peer.rate = max(0.9*s.peer.getRate(), minPeerRate)
		f.isHot = f.isHot || rejection.Hot
		f.search.MarkBusy(p.contact, s.peer.retryAt)
		f.addProviders(rejection.Alternatives)
	case errors.Is(err, transport.ErrClosed):
		f.finish(now, nil, err)
	default:
		f.search.MarkFailed(p.contact)
		// A route that has been replaced since may work.
		if s.state != sourceDenied && s.contact.Address == p.contact.Address && s.contact.Via == p.contact.Via {
			s.state = sourceUnreachable
		}
	}
}
