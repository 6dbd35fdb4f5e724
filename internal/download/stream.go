package download

import (
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// lookaheadTime is how far ahead of the downlink a stream looks up and reads chunks. On a slow link
	// the answers of further lookups would delay the data, and be stale before their turn.
	lookaheadTime = 30 * time.Second
	// A download's priority is its remaining bytes over its slowdown to the power of agingExponent. The
	// slowdown counts up to maxAgedSlowdown, so that a lasting overload is served shortest first again.
	agingExponent, maxAgedSlowdown = 10, 3
	// minAgedBytes keeps aged downloads behind the next two chunks of a video.
	minAgedBytes = 2 * chunk.MaxSize
	// Beyond maxComparedStreams, every stream is assumed to keep its share of the downlink.
	maxComparedStreams = 8
)

// stream is the fetches of one Request.Stream, in the order in which they started.
type stream struct {
	id      uint64
	fetches []*fetch
	// fetchCount includes those that have ended.
	fetchCount int
	startedAt  time.Time
	// totalBytes counts the bytes of all its fetches so far, and followingBytes those still to start.
	totalBytes, followingBytes int64
	// missingBytes counts those of its open fetches, as of the last updateDeadlines.
	missingBytes int64

	queueEntry
}

func (s *stream) addFetch(f *fetch) {
	s.fetches = append(s.fetches, f)
	s.fetchCount++
	s.totalBytes += f.getMissingBytes()
	s.followingBytes = max(f.request.FollowingBytes, 0)
	f.stream = s
	f.endOffset = s.totalBytes
}

// updateDeadlines computes when each fetch should be complete, in bytes of the stream from now.
//
// In order, that is after the fetches before it. Otherwise a fetch may fall behind by the lookahead,
// so that all sources work at once and the last chunks finish together. While the caller has further
// requests to start, the slack is at most half of its window, which so keeps moving.
func (s *stream) updateDeadlines(now time.Time, downlinkRate float64) {
	var missingBytes int64
	for _, f := range s.fetches {
		f.precedingBytes = missingBytes
		missingBytes += f.getMissingBytes()
	}
	s.missingBytes = missingBytes
	priority := s.computePriority(missingBytes, downlinkRate*now.Sub(s.startedAt).Seconds())
	slack := int64(downlinkRate * lookaheadTime.Seconds())
	if s.followingBytes > 0 {
		slack = min(slack, (s.totalBytes-s.fetches[0].endOffset)/2)
	}
	for _, f := range s.fetches {
		f.dueBytes = f.precedingBytes + f.getMissingBytes()
		f.remainingBytes = f.dueBytes
		if f.request.IsUnordered {
			dueBytes := f.endOffset + slack - (s.totalBytes - missingBytes)
			f.dueBytes = max(min(dueBytes, missingBytes+s.followingBytes), f.dueBytes)
			f.remainingBytes = priority
		}
	}
}

// computePriority returns the wire.Get.RemainingBytes of an unordered stream whose downlink could have carried
// possibleBytes. Without aging, the largest files would take all the delay of a busy network. A downlink
// estimate that is too low only ends the aging.
func (s *stream) computePriority(missingBytes int64, possibleBytes float64) int64 {
	remainingBytes := missingBytes + s.followingBytes
	slowdown := (possibleBytes + float64(remainingBytes)) / float64(s.totalBytes+s.followingBytes)
	agedBytes := float64(remainingBytes) / math.Pow(min(max(slowdown, 1), maxAgedSlowdown), agingExponent)
	return min(remainingBytes, minAgedBytes+int64(agedBytes))
}

// getPriority returns the wire.Get.RemainingBytes of a request on p. A holder sends the retransmissions of a
// download's last chunk.MaxSize bytes twice, which is what a range needs that would end last if it had a loss.
func (f *fetch) getPriority(p *path) int64 {
	if f.assembly == nil {
		return chunk.BlockSize // Path caches count only the requests for a small chunk.
	}
	if f.request.IsUnordered && f.engine.downlink.getTransferTime(f.stream.getRemainingBytes()) < 2*p.roundTrip {
		return min(f.remainingBytes, chunk.MaxSize)
	}
	return f.remainingBytes
}

// getMissingBytes is at least one block, also while the size is unknown or only the hashes are missing.
func (f *fetch) getMissingBytes() int64 {
	if f.assembly == nil {
		return chunk.BlockSize
	}
	return int64(max(f.assembly.getMissing().count(), 1)) * chunk.BlockSize
}

// getDueTime returns how long f may still take without delaying its stream.
func (f *fetch) getDueTime() time.Duration { return f.engine.downlink.getTransferTime(f.dueBytes) }

// isBulk reports whether f is one of several chunks of which only the last to end matters.
func (f *fetch) isBulk() bool { return f.request.IsUnordered && f.request.FollowingBytes > 0 }

// isUrgent reports whether two rounds of retransmissions on p would delay the stream. In the middle of a long
// stream they only take room in the caller's window, which costs less than repair rows do.
func (f *fetch) isUrgent(now time.Time, p *path) bool {
	s := f.stream
	dueBytes, isMiddle := s.getRemainingBytes(), false
	if !f.request.IsUnordered {
		dueBytes = f.dueBytes
		isMiddle = now.Sub(s.startedAt) > stallThreshold/2 && s.totalBytes > maxWindow && s.fetches[len(s.fetches)-1] != f
	}
	return !f.isHot && !isMiddle && f.engine.estimateSharedTime(dueBytes) < 3*p.roundTrip
}

// getRemainingBytes includes the bytes of the fetches that s has yet to start.
func (s *stream) getRemainingBytes() int64 { return s.missingBytes + s.followingBytes }

// estimateSharedTime returns how long one stream needs for size bytes. The streams share the downlink equally, but
// one that lacks fewer bytes, such as a lookup, takes no more than those.
func (e *engine) estimateSharedTime(size int64) time.Duration {
	if len(e.streams.all) > maxComparedStreams {
		return e.downlink.getTransferTime(size * int64(len(e.streams.all)))
	}
	var totalBytes int64
	for _, s := range e.streams.all {
		totalBytes += min(s.getRemainingBytes(), size)
	}
	return e.downlink.getTransferTime(totalBytes)
}

// isNearlyComplete reports whether a stream of several chunks lacks under a 32nd of its bytes.
func (s *stream) isNearlyComplete() bool {
	return s.followingBytes == 0 && s.totalBytes > 2*chunk.MaxSize && s.missingBytes < s.totalBytes/32
}
