package download

import "slices"

// The median of minMedianPaths paths, with minMedianPackets each, outvotes one lossy source.
const minMedianPaths, minMedianPackets = 3, 8

// packetCounts are the packets that were due, and those of them that did not arrive.
type packetCounts struct{ packetCount, missedCount int64 }

// pathPacketCounts has the counts of each path in one interval.
type pathPacketCounts map[*path]packetCounts

func (c pathPacketCounts) add(p *path, packetCount, missedCount int64) {
	counts := c[p]
	c[p] = packetCounts{counts.packetCount + packetCount, counts.missedCount + missedCount}
}

// limitToCommonLoss returns the part of missedCount that the downlink can have caused while it passed
// receivedCount packets. Its loss affects all paths, so it is at most that of the median one.
func (c pathPacketCounts) limitToCommonLoss(receivedCount, missedCount int64) int64 {
	var ratios []float64
	for _, counts := range c {
		if counts.packetCount >= minMedianPackets {
			ratios = append(ratios, float64(counts.missedCount)/float64(max(counts.packetCount-counts.missedCount, 1)))
		}
	}
	if len(ratios) < minMedianPaths {
		return missedCount
	}
	slices.Sort(ratios)
	return min(missedCount, int64(float64(receivedCount)*max(ratios[len(ratios)/2], maxRandomLossRatio)))
}
