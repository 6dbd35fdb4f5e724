package repair

import (
	"strings"
	"testing"
	"time"
)

func TestCountMissing(t *testing.T) {
	config := Config{AbsenceTimeout: 24 * time.Hour, UrgentDelay: 10 * time.Minute}
	const brief, long, departed = time.Minute, time.Hour, 30 * time.Hour
	for _, test := range []struct {
		name     string
		absences []time.Duration
		expected int
	}{
		{"all reachable", []time.Duration{0, 0, 0, 0, 0}, 0},
		{"four briefly absent", []time.Duration{0, brief, brief, brief, brief}, 0},
		{"two absent", []time.Duration{0, 0, 0, long, long}, 0},
		{"four absent", []time.Duration{0, long, long, long, long}, 2},
		{"one departed", []time.Duration{0, 0, 0, long, departed}, 1},
		{"a surplus replica returned", []time.Duration{0, 0, 0, 0, 0, departed}, 0},
		{"one withdrawn", []time.Duration{0, 0, 0, 0}, 1},
	} {
		if actual := config.CountMissing(test.absences); actual != test.expected {
			t.Errorf("%s: %d missing, expected %d", test.name, actual, test.expected)
		}
	}
}

func TestValidateNamesSetting(t *testing.T) {
	if err := (Config{ScrubInterval: -time.Hour}).Validate(); err == nil || !strings.Contains(err.Error(), "scrub interval") {
		t.Errorf("Validate = %v", err)
	}
}
