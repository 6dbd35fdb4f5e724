package node

import (
	"testing"
	"time"
)

func TestAlwaysOnFollowsUptime(t *testing.T) {
	const day = 24 * time.Hour
	var p profile
	for index, step := range []struct {
		elapsed                    time.Duration
		isOnline, expectedAlwaysOn bool
	}{
		{20 * time.Hour, true, false},
		{10 * time.Hour, true, true},
		{time.Hour, false, true},
		{-day, false, true}, // The clock was set back.
		{day, false, false},
		{2 * day, true, false},
		{10 * day, true, true},
	} {
		p.addTime(step.elapsed, step.isOnline)
		if p.IsAlwaysOn != step.expectedAlwaysOn {
			t.Fatalf("after step %d the profile is %+v, expected IsAlwaysOn = %v", index, p, step.expectedAlwaysOn)
		}
	}
}

func FuzzParseProfile(f *testing.F) {
	f.Add([]byte(`{"version":1,"uplink_rate":625000,"online_seconds":5,"updated_at":"2026-01-02T03:04:05Z"}`))
	f.Add([]byte(`{"version":1,"uplink_rate":-1}`))
	f.Add([]byte(`{"version":2,"uplink_rate":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parseProfile(data); err != nil && p != (profile{}) || p.UplinkRate < 0 {
			t.Errorf("parseProfile returned %+v, error %v", p, err)
		}
	})
}
