package transport

import (
	"math"
	"runtime"
	"time"

	"github.com/lumen-archive/lumen/internal/fec"
)

// journal/repair-packets.md has the measurements behind these constants.
const (
	// repairPrice is how many times its time on the downlink a repair row has to save. A download ends with dozens of
	// responses, and the round trip is saved only if none of them needs it.
	repairPrice                                  = 20
	minRepairFailureRatio, maxRepairFailureRatio = 0.001, 0.1
	// A path gets rows if the downlink carries minRepairWindow in its RTT, and in maxRepairRoundTrip: from 60 Mbit/s on.
	// A slower link reads in short ranges, whose rows are up to half of their size, and has no send ratio to spare.
	minRepairWindow    = 512 * fec.PacketSize
	maxRepairRoundTrip = 100 * time.Millisecond
	// The numbers that senders skip look like a loss of up to minRepairLoss.
	minRepairLoss = 0.006

	// Without vector instructions, decoding takes a browser longer than the round trips that it saves (journal/carriers.md).
	hasFastRepair = runtime.GOARCH != "wasm"

	// gapMemory is the number of packets over which a gapMeter averages.
	gapMemory = 4096
	// The endpoint's loss counts as endpointGapWeight packets of each session.
	endpointGapWeight = 512
)

// gapCounts describes the losses among packetCount packets.
type gapCounts struct{ packetCount, lostCount, burstCount float64 }

// initialGaps is what an endpoint assumes until it has received more packets than these.
var initialGaps = gapCounts{packetCount: 64, lostCount: 1, burstCount: 1}

func (c gapCounts) add(other gapCounts, weight float64) gapCounts {
	return gapCounts{c.packetCount + weight*other.packetCount, c.lostCount + weight*other.lostCount, c.burstCount + weight*other.burstCount}
}

// gapMeter measures the gaps in the numbers of arriving packets. It costs nothing for a packet that follows no gap.
type gapMeter struct {
	counts gapCounts
	// position is the number of packets, arrived or not, that counts covers.
	position int64
}

func (m *gapMeter) getCounts(position int64) gapCounts {
	decay := math.Exp(-float64(position-m.position) / gapMemory)
	return gapCounts{packetCount: gapMemory * (1 - decay)}.add(m.counts, decay)
}

// addGap takes a result of ackState.updateMissedCount, which is -1 for a packet that was only late.
func (m *gapMeter) addGap(position int64, missedCount int) {
	m.counts = m.getCounts(position)
	m.position = position
	m.counts.lostCount = max(m.counts.lostCount+float64(missedCount), 0)
	if missedCount > 0 {
		m.counts.burstCount++
	}
}

func (e *Endpoint) getGapPosition() int64 { return e.stats.ReceivedPackets + e.stats.MissedPackets }
func (s *session) getGapPosition() int64  { return int64(s.acks.getLargest() + 1) }

// recordMissedPackets takes a result of ackState.updateMissedCount.
func (s *session) recordMissedPackets(missedCount int) {
	if missedCount == 0 {
		return
	}
	e := s.endpoint
	e.stats.MissedPackets += int64(missedCount)
	e.gaps.addGap(e.getGapPosition(), missedCount)
	s.gaps.addGap(s.getGapPosition(), missedCount)
}

// estimateInboundLoss is one standard error above the mean, since too few rows cost more than too many.
func (s *session) estimateInboundLoss() fec.Loss {
	e := s.endpoint
	shared := e.gaps.getCounts(e.getGapPosition()).add(initialGaps, 1)
	counts := s.gaps.getCounts(s.getGapPosition()).add(shared, min(endpointGapWeight/shared.packetCount, 1))
	burstLength := max(counts.lostCount/counts.burstCount, 1)
	return fec.Loss{Ratio: (counts.lostCount + math.Sqrt(counts.lostCount*burstLength)) / counts.packetCount, BurstLength: burstLength}
}

// ChooseRepairRowCount returns the Message.RepairRowCount to ask of the peer with the given key, for a response of size
// bytes whose caller would have to wait for a retransmission. downlinkRate is in bytes per second. The result
// is 0 without a session, and where the rows would cost more than the round trip that they save.
func (e *Endpoint) ChooseRepairRowCount(key [32]byte, size int, downlinkRate float64) int {
	e.mutex.Lock()
	s := e.sessionsByKey[key]
	if !hasFastRepair || s == nil || !s.peerDecodesRepair || size == 0 {
		e.mutex.Unlock()
		return 0
	}
	loss, roundTrip := s.estimateInboundLoss(), s.recovery.rtt.minimum
	e.mutex.Unlock()

	isSlow := downlinkRate*min(roundTrip, maxRepairRoundTrip).Seconds() < minRepairWindow
	// Loss above the random loss is congestion, which more packets would only increase.
	if isSlow || loss.Ratio < minRepairLoss || loss.Ratio > 1.5*maxRandomLoss {
		return 0
	}
	code := fec.NewCode(size)
	breakEvenRatio := repairPrice * float64(code.GetRowSize()) / (downlinkRate * roundTrip.Seconds())
	return code.ChooseRowCount(loss, min(max(breakEvenRatio, minRepairFailureRatio), maxRepairFailureRatio))
}
