package upload

import (
	"cmp"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// sendingBudget bounds the uplink time of the bodies that are sent together. More would not
	// raise throughput, and would make them all finish, and be forwarded, late and at once.
	sendingBudget = 1500 * time.Millisecond
	// admissionBudget bounds the uplink time of the chunks that are being looked up or sent. It
	// covers a slow lookup. An earlier lookup would give stale targets, and delay the first chunk's.
	admissionBudget = 4 * time.Second
	// maxSendingChunks bounds the large bodies on a fast uplink.
	maxSendingChunks = 5
	// maxBacklogTime bounds the unsent bytes of all bodies, at the present send rate.
	maxBacklogTime = 30 * time.Second
)

// computeDuration returns the time of size bytes at rate, in bytes per second.
func computeDuration(size int, rate int64) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(max(rate, 1))
}

func computeRate(size int, duration time.Duration) int64 {
	return int64(size) * int64(time.Second) / int64(max(duration, 1))
}

// estimateSendingTime returns the uplink time of size bytes. Until the uplink is measured, two
// chunks fit the budget.
func (u *Uploader) estimateSendingTime(size int) time.Duration {
	if rate := u.endpoint.Transport.GetLoad().UplinkRate; rate > 0 {
		return computeDuration(size, rate)
	}
	return sendingBudget / 2 * time.Duration(size) / chunk.MaxSize
}

// isBacklogged keeps a writer that is limited by its CPU, or by a wrong uplink estimate, from opening
// ever more bodies. A few stalled ones do not count.
func (u *Uploader) isBacklogged(load transport.Load) bool {
	queuedBytes := load.QueuedBytes[transport.ClassUpload] + load.QueuedBytes[transport.ClassRepair]
	return u.bodyCount.Load() >= maxSendingChunks && queuedBytes > load.SendRate*int64(maxBacklogTime/time.Second)
}

// estimateUplinkRate prefers a rate that a body has reached, since the transport's estimate can be far too high.
func (u *Uploader) estimateUplinkRate(load transport.Load, now time.Time) int64 {
	return cmp.Or(u.bodyRate.getMax(now), load.UplinkRate, assumedRate)
}

// computeShare returns the weight of size bytes in the semaphores, which count uplink time.
func (u *Uploader) computeShare(size int, limit time.Duration) int64 {
	return int64(min(max(u.estimateSendingTime(size), sendingBudget/maxSendingChunks*time.Duration(size)/chunk.MaxSize), limit))
}
