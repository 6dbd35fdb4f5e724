package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestConcurrentFetchesOfAnAbsentKeyAllGetNotFound(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		reader := nodetest.NewCluster(t, 24, nil).AddClient(nodetest.Options{})
		request := download.Request{Key: chunk.Sum([]byte("absent")), Size: download.UnknownSize, Timeout: 2 * time.Second}
		var results []<-chan download.Result
		for range 100 {
			results = append(results, reader.StartFetch(t.Context(), request))
			time.Sleep(time.Millisecond)
		}
		for index, result := range results {
			if err := (<-result).Err; !errors.Is(err, download.ErrNotFound) {
				t.Fatalf("fetch %d gave %v, expected ErrNotFound", index, err)
			}
		}
	})
}

func TestFetchAfterASaveNeverSharesAnEarlierNotFound(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		writer := cluster.AddClient(nodetest.Options{})
		// A whole save fits in the time that the denials take to reach the reader.
		reader := cluster.AddClient(nodetest.Options{Link: netem.NewLink(100e6, 100e6, 2*time.Second, 0)})
		staleCount := 0
		for delay := time.Duration(0); delay < 4*time.Second; delay += 200 * time.Millisecond {
			data := cluster.MakeData(100)
			request := download.Request{Key: chunk.Sum(data), Size: download.UnknownSize}
			leader := reader.StartFetch(t.Context(), request)
			time.Sleep(delay)
			cluster.Save(writer, data)
			isLeaderRunning := len(leader) == 0
			assertFetched(t, reader.Fetch(request.Key), data)
			if errors.Is((<-leader).Err, download.ErrNotFound) && isLeaderRunning {
				staleCount++
			}
		}
		if staleCount == 0 {
			t.Fatal("no leader got ErrNotFound after its follower started, expected at least one")
		}
	})
}
