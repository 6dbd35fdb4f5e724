package download

import (
	"cmp"
	"slices"
)

// minMedianPackets give a path a loss ratio that counts.
const minMedianPackets = 8

// packetCounts are the packets that were due, and those of them that did not arrive.
type packetCounts struct{ packetCount, missedCount int64 }

// pathPacketCounts has the counts of each path in one interval.
type pathPacketCounts map[*path]packetCounts

func (c pathPacketCounts) add(p *path, packetCount, missedCount int64) {
	counts := c[p]
	c[p] = packetCounts{counts.packetCount + packetCount, counts.missedCount + missedCount}
}

// limitToCommonLoss returns the part of missedCount that the downlink can have caused while it passed
// receivedCount packets. Its loss affects all paths, so it is at most that of the path that delivered the
// median packet.
func (c pathPacketCounts) limitToCommonLoss(receivedCount, missedCount int64) int64 {
	var paths []packetCounts
	var weight int64
	for _, counts := range c {
		if counts.packetCount >= minMedianPackets {
			paths = append(paths, counts)
			weight += counts.getReceivedCount()
		}
	}
	slices.SortFunc(paths, func(a, b packetCounts) int { return cmp.Compare(a.getLossOdds(), b.getLossOdds()) })
	for _, counts := range paths {
		if weight -= 2 * counts.getReceivedCount(); weight < 0 && len(paths) > 1 {
			return min(missedCount, int64(float64(receivedCount)*max(counts.getLossOdds(), maxRandomLossRatio)))
		}
	}
	return missedCount
}

func (c packetCounts) getReceivedCount() int64 { return max(c.packetCount-c.missedCount, 1) }

// getLossOdds returns the lost packets for each that arrived.
func (c packetCounts) getLossOdds() float64 {
	return float64(c.missedCount) / float64(c.getReceivedCount())
}
