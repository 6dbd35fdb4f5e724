package report

import (
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Playback covers the readers of a video.
type Playback struct {
	// StalledCount includes the readers that failed.
	StalledCount int       `json:"stalled_count"`
	FirstByte    Latencies `json:"first_byte"`
	Stall        Latencies `json:"stall"`
}

func (b *builder) addPlayback() {
	readers := b.listMeasured(trace.Playback)
	if len(readers) == 0 {
		return
	}
	measureStall := func(o *history.Operation) float64 { return ifSuccessful(o, 1000*float64(o.Playback.Stall)) }
	measureFirstByte := func(o *history.Operation) float64 { return ifSuccessful(o, 1000*float64(o.Playback.FirstByte)) }
	b.Playback = &Playback{
		StalledCount: len(filter(readers, func(o *history.Operation) bool { return measureStall(o) > 0 })),
		FirstByte:    summarizeLatencies(newDistribution(readers, measureFirstByte)),
		Stall:        summarizeLatencies(newDistribution(readers, measureStall)),
	}
}
