package voter

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

func TestOnlyTheReadsOfAPopularNameYieldTheUplink(t *testing.T) {
	var names popularity
	startTime := time.Now()
	read := wire.ShardRequest{Name: &wire.NameQuery{Subject: makeSubject(1)}}
	for range popularQueryCount {
		names.recordQueries(startTime, []wire.ShardRequest{read})
	}
	for _, test := range []struct {
		name     string
		delay    time.Duration
		requests []wire.ShardRequest
		expected bool
	}{
		{"read", 0, []wire.ShardRequest{read}, true},
		{"read with another name", 0, []wire.ShardRequest{read, {Name: &wire.NameQuery{Subject: makeSubject(2)}}}, false},
		{"reservation", 0, []wire.ShardRequest{{Name: &wire.NameQuery{Subject: makeSubject(1), Claim: new(wire.EditionClaim)}}}, false},
		{"read in the next window", popularityWindow, []wire.ShardRequest{read}, true},
		{"later read", 2 * popularityWindow, []wire.ShardRequest{read}, false},
	} {
		if actual := names.recordQueries(startTime.Add(test.delay), test.requests); actual != test.expected {
			t.Errorf("%s is popular: %t, expected %t", test.name, actual, test.expected)
		}
	}
}
