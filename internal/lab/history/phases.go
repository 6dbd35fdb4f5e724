package history

import (
	"time"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Phases are the times at which a successful download had its root manifest, its first verified block of
// content, and 90% of all the bytes that its link delivered.
type Phases struct {
	Manifest   trace.Seconds `json:"manifest"`
	FirstBlock trace.Seconds `json:"first_block"`
	MostBytes  trace.Seconds `json:"most_bytes"`
}

// GetDetailInterval returns the period of Detail.ReceivedBytes. A fast link has a shorter one, or a
// whole download would fit in one or two.
func GetDetailInterval(downlink trace.BitRate) time.Duration {
	const fastDownlink, slowInterval, fastInterval = 200e6, 250 * time.Millisecond, 40 * time.Millisecond
	if downlink >= fastDownlink {
		return fastInterval
	}
	return slowInterval
}

// FindPhases returns the phases of a download that took elapsed on a link with the given downlink.
func (d *Detail) FindPhases(elapsed trace.Seconds, downlink trace.BitRate) Phases {
	phases := Phases{Manifest: d.ManifestTime, FirstBlock: elapsed}
	for _, fetch := range d.Chunks {
		if !fetch.IsManifest && fetch.FirstBlock > 0 {
			phases.FirstBlock = min(phases.FirstBlock, fetch.Start+trace.ToSeconds(fetch.FirstBlock))
		}
	}
	var remaining float64
	for _, received := range d.ReceivedBytes {
		remaining += 0.9 * float64(received)
	}
	interval := trace.ToSeconds(GetDetailInterval(downlink))
	for _, received := range d.ReceivedBytes {
		length := min(interval, elapsed-phases.MostBytes)
		if received > 0 && float64(received) >= remaining {
			phases.MostBytes += length * trace.Seconds(remaining/float64(received))
			break
		}
		phases.MostBytes += length
		remaining -= float64(received)
	}
	return phases
}
