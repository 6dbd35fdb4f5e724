package survey

import "testing"

func TestSamplingGoesOnNearTheQuota(t *testing.T) {
	const gigabyte = 1e9
	for _, test := range []struct {
		storedBytes, fraction, quota float64
		isEnough                     bool
	}{
		{0, 0, 100 * gigabyte, false},
		{0, 0.002, 100 * gigabyte, true},
		{0, 0.002, gigabyte, false},
		{50 * gigabyte, 0.01, 100 * gigabyte, false},
		{500 * gigabyte, 0.01, 1000 * gigabyte, true},
		{990 * gigabyte, 0.01, 1000 * gigabyte, false},
		{gigabyte, 1, gigabyte, true},
	} {
		if isPreciseEnough(int64(test.storedBytes*test.fraction), test.fraction, int64(test.quota)) != test.isEnough {
			t.Errorf("wrong result for %+v", test)
		}
	}
}
