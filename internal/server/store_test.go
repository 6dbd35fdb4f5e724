package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// stallingBody grows by 1,000 bytes a second for activeTime, and never completes.
type stallingBody struct {
	startTime  time.Time
	activeTime time.Duration
}

func (b stallingBody) GetReceivedBytes() int {
	return int(min(time.Since(b.startTime), b.activeTime).Milliseconds())
}

func (stallingBody) ReadBody(ctx context.Context) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestBodyTimeoutRunsFromItsLastProgress(t *testing.T) {
	for _, activeTime := range []time.Duration{0, 20 * time.Second, 125 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			body := stallingBody{time.Now(), activeTime}
			_, err := readBody(t.Context(), body)
			if stallTime := time.Since(body.startTime) - activeTime; err == nil || stallTime < 80*time.Second || stallTime > 110*time.Second {
				t.Errorf("a body that grew for %v ended with %v after a stall of %v, expected an error after 80 to 110 s", activeTime, err, stallTime)
			}
		})
	}
}
