package download_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/udp"
)

// starvedConn models a CPU-starved process: while isStarved is set, it returns datagrams and alarms
// only once per readInterval.
type starvedConn struct {
	*netem.Host
	readInterval time.Duration
	isStarved    *atomic.Bool
}

func (c starvedConn) Read() ([]udp.Train, error) {
	trains, err := c.Host.Read()
	if err == nil && c.isStarved.Load() {
		time.Sleep(c.readInterval)
	}
	return trains, err
}

// fetchDuringStarvation returns the error of a new reader's fetch of 64 KiB from 5 running signers. They
// read their sockets once per holderInterval, and the reader once per readerInterval.
func fetchDuringStarvation(t *testing.T, holderInterval, readerInterval time.Duration) error {
	var isStarved atomic.Bool
	buildOptions := func(readInterval time.Duration) nodetest.Options {
		return nodetest.Options{WrapConn: func(host *netem.Host) udp.Conn { return starvedConn{host, readInterval, &isStarved} }}
	}
	cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options { return buildOptions(holderInterval) })
	data := cluster.MakeData(64 << 10)
	cluster.Save(cluster.AddClient(nodetest.Options{}), data)
	isStarved.Store(true)
	defer isStarved.Store(false)
	result := cluster.AddClient(buildOptions(readerInterval)).Fetch(chunk.Sum(data))
	t.Logf("the fetch took %v and %d requests", result.Trace.Finish, result.Trace.RequestCount)
	if result.Err == nil && !bytes.Equal(result.Data, data) {
		t.Error("the fetched data differs from the saved data")
	}
	return result.Err
}

func TestFetchToleratesShortSchedulingDelays(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		if err := fetchDuringStarvation(t, 3*time.Second, 0); err != nil {
			t.Errorf("starved holders: %v", err)
		}
		if err := fetchDuringStarvation(t, 0, time.Second); err != nil {
			t.Errorf("starved reader: %v", err)
		}
	})
}

func TestFetchToleratesLongSchedulingDelaysOfTheReader(t *testing.T) {
	for _, readerInterval := range []time.Duration{4 * time.Second, 6 * time.Second} {
		t.Run(readerInterval.String(), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				if err := fetchDuringStarvation(t, 0, readerInterval); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestFetchToleratesLongSchedulingDelaysOfTheHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "K20", fetchDuringStarvation(t, 12*time.Second, 0))
	})
}
