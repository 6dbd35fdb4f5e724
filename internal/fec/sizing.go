package fec

import "math"

// Loss describes the packet loss of a path.
type Loss struct {
	// Ratio is the share of the packets that is lost, and BurstLength the mean length of a run of lost packets.
	Ratio, BurstLength float64
}

// GetRowSize returns the bytes that each repair row adds.
func (c Code) GetRowSize() int { return c.rowSize }

// ChooseRowCount returns the fewest repair rows with which the probability that the message needs a retransmission is
// at most maxFailureRatio, or the most rows that the code allows.
func (c Code) ChooseRowCount(loss Loss, maxFailureRatio float64) int {
	// A row's packets belong to different columns, each of which can fail, and which share a burst.
	packetsPerRow := float64(c.rowSize / PacketSize)
	burstLength := max(loss.BurstLength/packetsPerRow, 1)
	for rowCount := range c.getMaxRepairRows() {
		meanLostCount := loss.Ratio * float64(c.dataRowCount+rowCount)
		if packetsPerRow*getExcessProbability(meanLostCount, burstLength, rowCount) <= maxFailureRatio {
			return rowCount
		}
	}
	return c.getMaxRepairRows()
}

// getExcessProbability returns the probability of over limit losses, if bursts begin independently and have a geometric
// length. That is the Pólya-Aeppli distribution, whose terms follow from the two before them.
func getExcessProbability(meanLostCount, burstLength float64, limit int) float64 {
	meanBurstCount, continuation := meanLostCount/burstLength, 1-1/burstLength
	previous, current := 0.0, math.Exp(-meanBurstCount)
	sum := current
	for count := range limit {
		n := float64(count)
		next := ((meanBurstCount/burstLength+2*continuation*n)*current - continuation*continuation*(n-1)*previous) / (n + 1)
		previous, current = current, next
		sum += next
	}
	return 1 - sum
}
