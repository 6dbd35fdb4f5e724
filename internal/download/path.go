package download

import (
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// sourceQueueDelay is how much work may wait at a source. It covers the jitter of requests, and
// bounds what a source that slows down can delay.
const sourceQueueDelay = 50 * time.Millisecond

const (
	// minPathRate, in bytes per second, keeps estimated delays finite.
	minPathRate = chunk.BlockSize / 16
	// minIdleRate lets a path that has stalled get a request again, and so a new sample.
	minIdleRate = chunk.BlockSize
	// maxWindow is half of what a holder admits from one caller.
	maxWindow = 16 << 20
	// rateAveragingTime is the weight of the previous rate against the duration of a sample.
	rateAveragingTime = 40 * time.Millisecond
	// rateTTL is how long a measured rate outranks the source's load report.
	rateTTL = time.Second
	// A report raises a measured rate by maxReportGain at most.
	maxReportGain = 8
)

// route identifies one way to reach a node: at an address, or through a relay.
type route struct {
	id, relayID identity.NodeID
	address     netip.AddrPort
}

func getRoute(contact wire.Contact) route {
	if contact.Via != nil {
		return route{id: contact.ID, relayID: contact.Via.ID}
	}
	return route{id: contact.ID, address: contact.Address}
}

// path is what all fetches know about one route. Rates are in bytes per second.
type path struct {
	// roundTrip is the least RTT, or an estimate until the first answer.
	roundTrip time.Duration
	// isStream is set if the first hop is TCP, where a lost packet delays all later ones by a round trip.
	isStream bool
	// rate is what the path is expected to deliver to this node, as measured at sampledAt.
	rate      float64
	sampledAt time.Time
	// latestRate is the latest sample by itself.
	latestRate float64
	// hasBeenFast is set once a block or more has arrived faster than minDirectRate.
	hasBeenFast bool
	// uplinkRate is the node's reported uplink, or 0, and flowCount its number of other readers.
	uplinkRate, flowCount float64
	reportedAt            time.Time
	// maxRate is the latest wire.Get.MaxRate.
	maxRate uint32
	// losses are those of its session. lossyAt is when they were last above maxRandomLossRatio, and
	// witnessedAt when it last served as a witness for sourceLoss.
	losses               lossWindow
	lossyAt, witnessedAt time.Time
	// overflowedAt is when it had also lost minSampleLosses packets, which is more than a random burst.
	overflowedAt time.Time
	// cleanPacketCount counts the packets since its latest loss.
	cleanPacketCount int64
	// trialEndBytes is its receivedBytes at the end of its latest trial.
	trialEndBytes int64

	openCount        int
	outstandingBytes int
	receivedBytes    int64
	// deliversAt is when the outstanding bytes begin to arrive at rate, if that is in the future.
	deliversAt time.Time
	// lastSeenAt is when it last sent anything, and deliveredAt when it last sent a missing block.
	lastSeenAt, deliveredAt time.Time
	// deliveredStream and deliveredSequence identify the fetch that got that block.
	deliveredStream, deliveredSequence uint64
	// retryAt ends the backoff after a rejection, or after a request that got no answer.
	retryAt time.Time
	// isRejecting is set if its last answer was a rejection. It then gets one block's request at a time.
	isRejecting bool
	// contenderCount counts the fetches of contendingStream, the last to tick, that have blocks to request here.
	contenderCount   int
	contendingStream uint64
	waiting          waitQueue
}

// getLatency returns how long a request takes while the window is full. A path so short that its
// jitter is small needs less than sourceQueueDelay.
func (p *path) getLatency() time.Duration {
	latency := p.roundTrip + min(sourceQueueDelay, 10*time.Millisecond+4*p.roundTrip)
	if p.isStream {
		return latency + p.roundTrip
	}
	return latency
}

// getWindow returns how many bytes may be outstanding.
func (p *path) getWindow() int { return min(int(p.rate*p.getLatency().Seconds()), maxWindow) }

// hasRoom reports whether the path may get another request, once its backoff has ended.
func (p *path) hasRoom() bool {
	if p.isRejecting {
		return p.openCount == 0
	}
	// A source sends whole blocks in turn, and a reader with none queued loses its turn.
	return p.outstandingBytes < p.getWindow()+min(chunk.BlockSize, int(p.rate/2))
}

// getLoad ranks paths: the node's other readers, plus the used share of this node's window.
func (p *path) getLoad() float64 {
	return p.flowCount + float64(p.outstandingBytes)/float64(p.getWindow())
}

// estimateDelay returns the time until size more bytes would have arrived.
func (p *path) estimateDelay(now time.Time, size int) time.Duration {
	backlogTime := max(p.deliversAt.Sub(now), 0) + toDuration(float64(p.outstandingBytes)/p.rate)
	return max(p.roundTrip, backlogTime) + toDuration(float64(size)/p.rate)
}

// recordRequest precedes the addition of a request to outstandingBytes.
func (p *path) recordRequest(now time.Time) {
	p.openCount++
	p.deliversAt = now.Add(p.estimateDelay(now, 0) - toDuration(float64(p.outstandingBytes)/p.rate))
}

// getSendTime returns how long size bytes occupy the reported uplink, or 0 if there is no report.
func (p *path) getSendTime(size int) time.Duration {
	if p.uplinkRate == 0 {
		return 0
	}
	return toDuration(float64(size) / p.uplinkRate)
}

// getOfferedRate returns this node's share of the reported uplink, or 0 if there is no report.
func (p *path) getOfferedRate() float64 { return p.uplinkRate / (1 + p.flowCount) }

// applyReport takes the load that an answer states. spareRate is what older builds state instead. A holder learns
// late that its uplink has fallen, and never that it loses packets, so with such signs a report only lowers the rate.
func (p *path) applyReport(now time.Time, report wire.LoadReport, spareRate uint32, isLate bool) {
	offeredRate := float64(spareRate)
	p.reportedAt = now
	p.uplinkRate = float64(report.UplinkRate)
	if p.uplinkRate > 0 {
		p.flowCount = report.GetFlowCount()
		offeredRate = p.getOfferedRate()
	}
	isDoubtful := offeredRate > p.rate && (isLate || p.hasSevereLoss())
	if offeredRate > 0 && !isDoubtful && now.Sub(p.sampledAt) > rateTTL+2*p.roundTrip+toDuration(chunk.BlockSize/p.rate) {
		if p.receivedBytes > 0 {
			offeredRate = min(offeredRate, maxReportGain*p.rate)
		}
		p.rate = max(offeredRate, minPathRate)
	}
}

// addRateSample takes the bytes that arrived in a duration throughout which the source had work from this node.
// With isLowerBound, this node's downlink explains that duration.
func (p *path) addRateSample(now time.Time, byteCount int64, duration time.Duration, isLowerBound bool) {
	p.sampledAt = now
	p.latestRate = float64(byteCount) / max(duration, time.Millisecond).Seconds()
	p.hasBeenFast = p.hasBeenFast || byteCount >= chunk.BlockSize && p.latestRate > minDirectRate
	rate := (p.rate*rateAveragingTime.Seconds() + float64(byteCount)) / (rateAveragingTime + duration).Seconds()
	if rate > p.rate || !isLowerBound {
		p.rate = max(rate, minPathRate)
	}
}
