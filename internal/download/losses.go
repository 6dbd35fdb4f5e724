package download

import "math"

const (
	// Loss that is significantly above maxRandomLossRatio shows a policer, or a queue too short to measure.
	maxRandomLossRatio = 0.08
	// A link with a queue is controlled by its delay, and drops up to maxBurstLossRatio when sources coincide.
	maxBurstLossRatio = 0.25
	// lossWindowPackets is enough to tell those ratios apart.
	lossWindowPackets = 64
)

type lossLevel uint8

const (
	lossRandom lossLevel = iota
	lossElevated
	lossHeavy
)

// lossWindow counts the packets of the latest interval, and of earlier ones up to lossWindowPackets.
type lossWindow struct {
	packetCount, missedCount float64
	// baseRatio is what the link loses without congestion.
	baseRatio float64
	// heavyRatio is the excess over that from which loss is heavy.
	heavyRatio float64
	level      lossLevel
}

func (w *lossWindow) addPackets(packetCount, missedCount int64) {
	keptShare := min(float64(max(lossWindowPackets-packetCount, 0))/max(w.packetCount, 1), 1)
	w.packetCount = keptShare*w.packetCount + float64(packetCount)
	w.missedCount = max(keptShare*w.missedCount+float64(missedCount), 0) // Reordered packets count negatively.
}

func (w *lossWindow) addInterval(packetCount, missedCount int64, isUnderused bool) {
	w.addPackets(packetCount, missedCount)
	switch {
	case missedCount <= 0 || !w.exceedsRatio(maxRandomLossRatio):
		w.level = lossRandom
	case w.exceedsRatio(w.baseRatio + w.heavyRatio):
		w.level = lossHeavy
	default:
		w.level = lossElevated
	}
	// Loss that remains while the link has room is not congestion.
	if ratio := w.missedCount / w.packetCount; ratio < w.baseRatio || isUnderused && ratio < 3*maxRandomLossRatio {
		w.baseRatio += (min(ratio, 1.5*maxRandomLossRatio) - w.baseRatio) / 8
	}
}

// exceedsRatio reports whether more packets are missing than lossRatio and chance explain.
func (w *lossWindow) exceedsRatio(lossRatio float64) bool {
	return w.missedCount > lossRatio*w.packetCount+1+2*math.Sqrt(lossRatio*w.packetCount)
}
