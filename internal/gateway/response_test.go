package gateway

import (
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// steppedClient accepts stepSize bytes at a time, as a TCP receiver opens its window, at rate bytes a minute.
type steppedClient struct {
	*httptest.ResponseRecorder
	stepSize, rate, window int
	deadline               time.Time
}

func (c *steppedClient) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *steppedClient) Write(data []byte) (int, error) {
	for ; c.window < len(data); c.window += c.stepSize {
		stepTime := time.Minute * time.Duration(c.stepSize) / time.Duration(c.rate)
		if stepTime > time.Until(c.deadline) {
			time.Sleep(time.Until(c.deadline))
			return 0, os.ErrDeadlineExceeded
		}
		time.Sleep(stepTime)
	}
	c.window -= len(data)
	return len(data), nil
}

func TestOnlyClientsBelowTheMinimumRateAreDisconnected(t *testing.T) {
	for _, test := range []struct {
		client      steppedClient
		partSize    int
		maxDuration time.Duration // 0 if the client stays connected.
	}{
		{steppedClient{rate: 260 << 10, stepSize: 640 << 10, window: 4 << 20}, writeSize, 0},
		{steppedClient{rate: 260 << 10, stepSize: 64 << 10, window: 128 << 10}, writeSize, 0},
		{steppedClient{rate: 1, stepSize: 1, window: 128 << 10}, writeSize, time.Minute},
		{steppedClient{rate: 1, stepSize: 1, window: 8 << 20}, writeSize, 4 * time.Minute},
		{steppedClient{rate: 128 << 10, stepSize: 1 << 10}, writeSize / 4, 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			test.client.ResponseRecorder = httptest.NewRecorder()
			w, part, startTime := newResponse(&test.client), make([]byte, test.partSize), time.Now()
			var err error
			for w.sentBytes < 20<<20 && err == nil {
				_, err = w.Write(part)
			}
			if elapsed := time.Since(startTime); (err == nil) != (test.maxDuration == 0) || err != nil && elapsed > test.maxDuration {
				t.Errorf("%d bytes a minute in steps of %d: error %v after %v", test.client.rate, test.client.stepSize, err, elapsed)
			}
		})
	}
}
