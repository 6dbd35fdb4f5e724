package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestDeferrableReadsYieldOnlyToRecentUrgentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u urgency
		expect := func(step string, get wire.Get, size int, expected bool) {
			t.Helper()
			if actual := u.shouldDefer(&get, size); actual != expected {
				t.Errorf("%s: shouldDefer = %t, expected %t", step, actual, expected)
			}
		}
		deferrable := wire.Get{Deferrable: true}
		expect("small urgent read", wire.Get{}, 1000, false)
		expect("after a small urgent read", deferrable, chunk.BlockSize, false)
		expect("urgent block", wire.Get{}, chunk.BlockSize, false)
		expect("after an urgent block", deferrable, chunk.BlockSize, true)
		time.Sleep(urgencyLifetime)
		expect("after urgencyLifetime", deferrable, chunk.BlockSize, false)
	})
}
