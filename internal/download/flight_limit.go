package download

import "github.com/lumen-archive/lumen/internal/chunk"

const (
	// maxBurstBytes is the longest burst of a policer that the limit allows for.
	maxBurstBytes = 4 << 20
	// The first window is firstFlightShare of the demand, or minFlightBytes.
	firstFlightShare, minFlightBytes = 0.06, 6 * chunk.BlockSize
	// It grows by slowFlightGain times the bytes received. Until an overflow it grows by fastFlightGain times them, up to
	// maxFlightShare of the demand beyond reservedDemand: what a send ratio of 1.5 can lose once.
	slowFlightGain, fastFlightGain, maxFlightShare = 0.2, 12, 0.3
	// With a remembered capacity it starts at rememberedFlightShare of that demand, which a slower link may drop.
	rememberedFlightShare = 0.2
)

// flightLimit bounds the outstanding bytes, which a policer drops when its burst ends.
type flightLimit struct {
	// demandBytes and receivedBytes count the bytes of all fetches so far.
	demandBytes, receivedBytes float64
	// followingBytes is the Request.FollowingBytes of the latest fetch.
	followingBytes float64
	// isSeeking is set if that fetch is for a part of its chunk.
	isSeeking bool

	// sustainedRate is the highest rate over maxBurstBytes, which marks divide into equal parts.
	sustainedRate float64
	marks         [4]arrivals
	markCount     int
}

func (l *flightLimit) getTotalDemand() float64 { return l.demandBytes + l.followingBytes }

func (l *flightLimit) updateSustainedRate(current arrivals) {
	oldest, newest := &l.marks[l.markCount%len(l.marks)], l.marks[(l.markCount+len(l.marks)-1)%len(l.marks)]
	if current.byteCount-newest.byteCount < int64(maxBurstBytes/len(l.marks)) {
		return
	}
	if current.byteCount-oldest.byteCount >= maxBurstBytes {
		l.sustainedRate = max(l.sustainedRate, current.computeRate(*oldest, 0))
	}
	*oldest = current
	l.markCount++
}

// restartSustainedRate keeps a burst that has just ended out of sustainedRate.
func (l *flightLimit) restartSustainedRate(current arrivals) {
	for index := range l.marks {
		l.marks[index] = current
	}
}

func (l *flightLimit) getFirstWindow() float64 {
	if l.isSeeking && l.getTotalDemand() <= initialWindow {
		return initialWindow
	}
	return max(minFlightBytes, firstFlightShare*l.getTotalDemand())
}

// getRiskedBytes returns how many bytes may be outstanding beyond those of the sustained rate.
func (l *flightLimit) getRiskedBytes(hasOverflowed, isRemembered bool) float64 {
	slowLimit := l.getFirstWindow() + slowFlightGain*l.receivedBytes
	if hasOverflowed {
		return slowLimit
	}
	firstWindow, largeDemand := l.getFirstWindow(), l.getTotalDemand()-reservedDemand
	if isRemembered {
		firstWindow = max(firstWindow, rememberedFlightShare*largeDemand)
	}
	return max(slowLimit, min(firstWindow+fastFlightGain*l.receivedBytes, maxFlightShare*largeDemand))
}
