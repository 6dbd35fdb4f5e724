package rebuild

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestLeaseIsExclusiveAndCannotBeExtended(t *testing.T) {
	table, startTime := newLeaseTable(time.Minute), time.Now()
	first, second := identity.NodeID{1}, identity.NodeID{2}
	for index, step := range []struct {
		key      chunk.Key
		caller   identity.NodeID
		elapsed  time.Duration
		expected bool
	}{
		{chunk.Key{1}, first, 0, true},
		{chunk.Key{1}, second, time.Second, false},
		{chunk.Key{2}, second, time.Second, true},
		{chunk.Key{1}, first, 59 * time.Second, true},
		{chunk.Key{1}, second, time.Minute, true},
		{chunk.Key{1}, first, time.Minute, false},
	} {
		if isGranted := table.grantLease(step.key, step.caller, startTime.Add(step.elapsed)); isGranted != step.expected {
			t.Errorf("step %d: granted is %t, expected %t", index, isGranted, step.expected)
		}
	}
}
