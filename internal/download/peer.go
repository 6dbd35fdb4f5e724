package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// defaultPeerRate is assumed, in bytes per second, for a peer that gives no estimate.
	defaultPeerRate = 1e6
	minPeerRate     = 16e3
	// peerQueueTarget is how much work may wait at a holder. It covers the jitter of requests, and
	// bounds what a holder that slows down can delay.
	peerQueueTarget = 120 * time.Millisecond
	maxPeerWindow   = 4 << 20
	localRoundTrip  = 2 * time.Millisecond
	// After toleratedRejectionCount consecutive rejections, a peer gets one request per key at a time,
	// unless that is unanswered for trialTimeout.
	toleratedRejectionCount = 2
	trialTimeout            = time.Second
)

// peer is what all fetches know about one remote node.
type peer struct {
	// roundTrip is the least RTT of the path to it, or an estimate until it has answered.
	roundTrip time.Duration
	// rate is the estimated delivery rate, in bytes per second. It is 0 until the first DATA.
	rate float64
	// spareRate is the unused uplink that it last reported, or 0 if it does not know.
	spareRate float64

	// backlog is how much longer than a round trip its recent answers to probes took, at least.
	backlog time.Duration

	// isCrowded is set if its last answer was to a crowded stream.
	isCrowded bool

	outstandingBytes int
	deliveredBytes   int64
	// heardAt is when it last sent anything, and usedAt when it was last asked.
	heardAt, usedAt time.Time
	// retryAt ends the back-off after a rejection, or after a request that got no answer.
	retryAt time.Time
	// rejectionCount counts its rejections since its last other answer. While it is rejecting, the fetches of
	// trialKey wait until trialEndAt for the answer to one request.
	rejectionCount int
	trialKey       chunk.Key
	trialEndAt     time.Time

	// resolver is the fetch that is searching for a route to it, or nil. route is the result of the last
	// search, at routeAt.
	resolver *fetch
	route    wire.Contact
	routeAt  time.Time
}

// isAccepting reports whether the peer may be asked for key now.
func (p *peer) isAccepting(key chunk.Key, now time.Time) bool {
	return !now.Before(p.retryAt) && (!now.Before(p.trialEndAt) || key != p.trialKey)
}

func (p *peer) getRate() float64 {
	if p.rate == 0 {
		return defaultPeerRate
	}
	return p.rate
}

// getQueueTarget is peerQueueTarget, less on a path so short that its jitter is small.
func (p *peer) getQueueTarget() time.Duration {
	return min(peerQueueTarget, 10*time.Millisecond+4*p.roundTrip)
}

// getWindow returns how many bytes may be outstanding at the peer.
func (p *peer) getWindow() int {
	minWindow := 2 * chunk.BlockSize
	if p.roundTrip < localRoundTrip {
		// Waits on such a path are mostly this process's own, and smaller ranges would add to them.
		minWindow *= 16
	}
	return min(max(int(p.getRate()*(p.roundTrip+p.getQueueTarget()).Seconds()), minWindow), maxPeerWindow)
}

// getPieceBlocks returns the size of the next range, or 0 if the peer's window has no room. At
// least two ranges fit a window, so the peer is never idle between two.
func (p *peer) getPieceBlocks(maxBlocks int) int {
	window := p.getWindow()
	blocks := min(max(window/2/chunk.BlockSize, 1), maxBlocks)
	if p.outstandingBytes > 0 && p.outstandingBytes+blocks*chunk.BlockSize/2 > window {
		return 0
	}
	return blocks
}

// estimateDelay returns the time until size more bytes would have arrived.
func (p *peer) estimateDelay(size int) time.Duration {
	return p.roundTrip + time.Duration(float64(p.outstandingBytes+size)/p.getRate()*float64(time.Second))
}

// getUsedRate returns the share of the downlink's budget that size outstanding bytes take.
func (p *peer) getUsedRate(size int) float64 {
	latency := p.roundTrip + min(20*time.Millisecond, 2*time.Millisecond+p.roundTrip)
	return float64(size) / max(latency, p.getMinLatency()).Seconds()
}

// addRateSample takes the bytes that the peer delivered while one request was open. Requests are
// mostly too few to fill the path, so a low sample counts only if the request had to wait, and one
// that did not wait earns a larger window.
func (p *peer) addRateSample(deliveredBytes int64, elapsed time.Duration) {
	rate, sample := p.getRate(), float64(deliveredBytes)/max(elapsed, 100*time.Microsecond).Seconds()
	switch wait := elapsed - p.roundTrip; {
	case wait < p.getQueueTarget():
		p.rate = max(rate, sample, min(1.25*rate, 2*sample))
	case wait < p.getQueueTarget()+p.roundTrip*3/2:
		// A lost request looks the same, and says nothing about the rate.
		p.rate = max(sample, 0.8*rate, minPeerRate)
	default:
		p.rate = max(sample, (rate+sample)/2, minPeerRate)
	}
}
