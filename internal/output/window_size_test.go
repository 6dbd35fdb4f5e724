package output

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
)

func TestWindowFollowsTheBandwidthDelayProduct(t *testing.T) {
	for _, c := range []struct {
		bytesPerSecond, expectedSize float64
		roundTrip                    time.Duration
	}{
		{125e6, minWindowSize, 100 * time.Millisecond},
		{1250e6, minWindowSize, time.Millisecond},
		{1250e6, 125e6 * windowRoundTrips, 100 * time.Millisecond},
	} {
		var sizer windowSizer
		trace, size := download.Trace{Start: time.Unix(1e9, 0), FirstHolder: c.roundTrip}, 0
		for index := range 500 {
			elapsed := time.Duration(float64(index+1) * chunk.MaxSize / c.bytesPerSecond * float64(time.Second))
			size = sizer.addFetch(trace.Start.Add(elapsed), chunk.MaxSize, trace)
		}
		if ratio := float64(size) / c.expectedSize; ratio < 0.99 || ratio > 1.01 {
			t.Errorf("%+v: the window has %d bytes", c, size)
		}
	}
}
