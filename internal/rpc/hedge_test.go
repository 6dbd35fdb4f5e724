package rpc

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHedge(t *testing.T) {
	type candidate struct {
		duration time.Duration
		err      error
	}
	errFailed := errors.New("failed")
	live, refusing, dead := []candidate{{}}, []candidate{{err: errFailed}}, []candidate{{time.Minute, errFailed}}
	for name, test := range map[string]struct {
		candidates         []candidate
		count, resultCount int
		duration           time.Duration
	}{
		"1 live in 30":   {slices.Concat(slices.Repeat(dead, 29), live), 1, 1, 4 * time.Second},
		"refusals":       {slices.Concat(slices.Repeat(refusing, 29), live), 1, 1, 0},
		"several needed": {slices.Concat(live, dead, dead, dead, live, live), 3, 3, time.Second},
		"too few":        {slices.Concat(live, dead), 2, 1, time.Minute},
		"no candidates":  {nil, 1, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var workers sync.WaitGroup
			defer workers.Wait()
			startTime := time.Now()
			results := Hedge(t.Context(), test.candidates, HedgeOptions{Count: test.count, Delay: time.Second, Workers: &workers}, func(c candidate) (candidate, error) {
				time.Sleep(c.duration)
				return c, c.err
			})
			if len(results) != test.resultCount || time.Since(startTime) != test.duration {
				t.Errorf("%s: %d results after %v, expected %d after %v", name, len(results), time.Since(startTime), test.resultCount, test.duration)
			}
		})
	}
}
