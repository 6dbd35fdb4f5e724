package download_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func newLink(upRate, downRate int64) netem.Link {
	return netem.NewLink(upRate, downRate, 100*time.Millisecond, 0.03)
}

// TestDownloadRegainsItsRateAfterAFault applies each fault from 1 s to 16 s of a download that needs 5.5 s.
func TestDownloadRegainsItsRateAfterAFault(t *testing.T) {
	outage := newLink(20e6, 50e6)
	outage.Outage = true
	for name, fault := range map[string]struct {
		reader netem.Link
		// holders replaces the links of the first nodes. An outage is permanent.
		holders []netem.Link
	}{
		"mass failure":  {newLink(20e6, 50e6), []netem.Link{outage, outage, outage, newLink(500e3, 100e6), newLink(500e3, 100e6)}},
		"reader outage": {reader: outage},
		"slow downlink": {reader: newLink(20e6, 300e3)},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options { return nodetest.Options{Link: newLink(100e6, 100e6)} })
				chunks := saveFile(cluster, 32e6)
				reader := cluster.AddClient(nodetest.Options{Link: newLink(20e6, 50e6)})
				setLink := func(member *nodetest.Member, link netem.Link) {
					if err := member.Host.SetLink(link); err != nil {
						t.Error(err)
					}
				}
				time.AfterFunc(time.Second, func() {
					setLink(reader, fault.reader)
					for index, link := range fault.holders {
						setLink(cluster.Nodes[index], link)
					}
				})
				time.AfterFunc(16*time.Second, func() {
					setLink(reader, reader.Options.Link)
					for index, link := range fault.holders {
						if !link.Outage {
							setLink(cluster.Nodes[index], cluster.Nodes[index].Options.Link)
						}
					}
				})
				elapsed := fetchFile(t, reader, chunks) - 16*time.Second
				t.Logf("the download ended %v after the fault", elapsed)
				if elapsed > 15*time.Second {
					t.Error("expected at most 15 s")
				}
			})
		})
	}
}

func TestFirstRangeOfARunningReaderTakesFewRoundTrips(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		options := nodetest.Options{Link: netem.NewLink(100e6, 100e6, roundTrip, 0)}
		cluster := nodetest.NewCluster(t, 6, func(int) nodetest.Options { return options })
		data := saveFile(cluster, chunk.MaxSize)[0]
		for _, length := range []int{1, 64 << 10, 256 << 10} {
			// About one reader in 30 needs a third round trip for the largest range, so this takes the median.
			durations := make([]time.Duration, 5)
			for index := range durations {
				reader := cluster.AddClient(options)
				time.Sleep(10 * time.Second)
				reader.DropSessions()
				result := <-reader.StartFetch(t.Context(), download.Request{Key: chunk.Sum(data), Size: len(data), Offset: 1 << 20, Length: length})
				if result.Err != nil {
					t.Fatal(result.Err)
				}
				durations[index] = result.Trace.Finish
			}
			slices.Sort(durations)
			// The handshake and the body take one round trip each.
			if durations[len(durations)/2] > roundTrip*5/2 {
				t.Errorf("%d bytes took %v, expected a median within 2.5 round trips", length, durations)
			}
		}
	})
}
