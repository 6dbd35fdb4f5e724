package placement

import "testing"

func TestAdvertisedWeightFollowsTheQuotaWithinItsBounds(t *testing.T) {
	for quota, expected := range map[int64]uint8{1 << 20: 1, 64 << 30: 4, 500e9: 29, 4 << 40: maxWeight, 1 << 50: maxWeight} {
		if actual := GetWeight(quota); actual != expected {
			t.Errorf("GetWeight(%d) = %d, expected %d", quota, actual, expected)
		}
	}
}
