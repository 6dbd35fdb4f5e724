package repair

import (
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestCountMissing(t *testing.T) {
	config := Config{AbsenceTimeout: 24 * time.Hour, UrgentDelay: 10 * time.Minute}
	const brief, long, departed = time.Minute, time.Hour, 30 * time.Hour
	for _, test := range []struct {
		name           string
		absences       []time.Duration
		rank, expected int
	}{
		{"all reachable", []time.Duration{0, 0, 0, 0, 0}, 0, 0},
		{"four briefly absent", []time.Duration{0, brief, brief, brief, brief}, 0, 0},
		{"two absent", []time.Duration{0, 0, 0, long, long}, 0, 0},
		{"four absent", []time.Duration{0, long, long, long, long}, 0, 2},
		{"one departed", []time.Duration{0, 0, 0, long, departed}, 0, 1},
		{"one departed, seen by a far owner", []time.Duration{0, 0, 0, long, departed}, 19, 0},
		{"a surplus replica returned", []time.Duration{0, 0, 0, 0, 0, departed}, 0, 0},
		{"one withdrawn", []time.Duration{0, 0, 0, 0}, 19, 1},
	} {
		if actual := config.CountMissing(test.absences, test.rank); actual != test.expected {
			t.Errorf("%s: %d missing, expected %d", test.name, actual, test.expected)
		}
	}
}

func TestValidateNamesSetting(t *testing.T) {
	if err := (Config{ScrubInterval: -time.Hour}).Validate(); err == nil || !strings.Contains(err.Error(), "scrub interval") {
		t.Errorf("Validate = %v", err)
	}
}

func TestQueueIsBoundedAndServesLeastReplicatedFirst(t *testing.T) {
	q := newQueue()
	for index := range 2 * maxQueuedPerLevel {
		q.push(task{chunk.Key{byte(index), byte(index >> 8)}, 5}, 4)
	}
	q.push(task{chunk.Key{7}, 3}, 1)
	if first, _ := q.tryPop(); first != (task{chunk.Key{7}, 5}) || q.Len() != maxQueuedPerLevel-1 {
		t.Errorf("popped %+v, leaving %d tasks", first, q.Len())
	}
}
