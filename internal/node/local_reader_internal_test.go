package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/server"
)

// delayedChunk is a server.ChunkReader whose reads take delay.
type delayedChunk struct {
	server.ChunkReader
	delay time.Duration
}

func (c delayedChunk) ReadBlocks(_ chunk.Key, _, _ int, buffer []byte) ([]byte, error) {
	time.Sleep(c.delay)
	return append(buffer, "local"...), nil
}

func TestLocalReadIsHedgedOnlyWhenLate(t *testing.T) {
	for name, test := range map[string]struct {
		delay        time.Duration
		remoteResult download.Result
		expectedData string
		expectedErr  error
	}{
		"fast disk":                  {delay: localHedgeDelay / 2, remoteResult: download.Result{Data: []byte("other")}, expectedData: "local"},
		"slow disk":                  {delay: 2 * localHedgeDelay, remoteResult: download.Result{Data: []byte("other")}, expectedData: "other"},
		"slow disk, no other holder": {delay: 2 * localHedgeDelay, remoteResult: download.Result{Err: download.ErrNotFound}, expectedData: "local"},
		"hung disk, no other holder": {delay: time.Hour, remoteResult: download.Result{Err: download.ErrNotFound}, expectedErr: download.ErrTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				reader := newLocalReader(func(context.Context, download.Request) <-chan download.Result {
					results := make(chan download.Result, 1)
					results <- test.remoteResult
					return results
				})
				const size = len("local")
				result := reader.fetchRange(t.Context(), download.Request{Size: size}, delayedChunk{delay: test.delay}, size)
				if string(result.Data) != test.expectedData || !errors.Is(result.Err, test.expectedErr) {
					t.Errorf("got %q with error %v, expected %q with %v", result.Data, result.Err, test.expectedData, test.expectedErr)
				}
				time.Sleep(test.delay) // The abandoned read has to end within the bubble.
			})
		})
	}
}
