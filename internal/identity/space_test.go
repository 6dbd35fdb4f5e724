package identity

import (
	"math"
	"testing"
)

func TestSpaceKeepsCapacityAndFreeRatioOfAnySize(t *testing.T) {
	for _, capacity := range []int64{1 << 10, 100e6, 50e9, 20e12, math.MaxInt64} {
		for _, free := range []int64{capacity / 1000, capacity / 100, capacity / 2, capacity} {
			space := NewSpace(capacity, free)
			capacityError := space.GetCapacity() / float64(capacity)
			ratioError := space.GetFreeRatio() * float64(capacity) / float64(free)
			if !space.IsKnown() || space.IsFull() || math.Abs(capacityError-1) > 0.1 || ratioError < 0.999 || ratioError > 1.091 {
				t.Errorf("NewSpace(%d, %d) has capacity %g and free ratio %g", capacity, free, space.GetCapacity(), space.GetFreeRatio())
			}
		}
	}
	for _, capacity := range []int64{-1, 0, 1, 20e12} {
		if space := NewSpace(capacity, 0); !space.IsKnown() || !space.IsFull() || space.GetFreeRatio() != 0 {
			t.Errorf("NewSpace(%d, 0) = %#x, expected a full node", capacity, space)
		}
	}
}
