package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

func TestSmallCallIsAdmittedDuringItsCallersReadAhead(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		var a admission
		for range 2 * maxMemory / chunk.MaxSize {
			a.enqueue(1, chunk.MaxSize)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, violation = a.acquire(ctx, 1, minCallWeight)
	})
	knownbug.ExpectFailure(t, "F66", violation)
}
