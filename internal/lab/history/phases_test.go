package history

import (
	"math"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
)

func TestPhasesInterpolateWithinAnInterval(t *testing.T) {
	detail := Detail{
		ManifestTime:  0.1,
		Chunks:        []ChunkFetch{{IsManifest: true, Trace: download.Trace{FirstBlock: time.Millisecond}}, {Start: 0.1, Trace: download.Trace{FirstBlock: 200 * time.Millisecond}}},
		ReceivedBytes: []int64{0, 85, 10, 0, 5},
	}
	phases := detail.FindPhases(1.1, 50e6)
	if phases.Manifest != 0.1 || math.Abs(float64(phases.FirstBlock)-0.3) > 1e-6 || math.Abs(float64(phases.MostBytes)-0.625) > 1e-6 {
		t.Errorf("phases are %+v, expected 0.1, 0.3 and 0.625", phases)
	}
}
