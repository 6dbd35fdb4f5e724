package node_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
)

func TestParitySearchOfANewReaderDoesNotAwaitCrashedNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const readerCount, maxMedianTime = 5, 1300 * time.Millisecond
		cluster := nodetest.NewCluster(t, 40, nil)
		saved, err := ingest.PutReader(t.Context(), cluster.AddClient(nodetest.Options{}), bytes.NewReader(cluster.MakeData(5e6)), ingest.PutOptions{Publisher: cluster.Publisher})
		if err != nil {
			t.Fatal(err)
		}
		requireSearchWithoutLookup(t, cluster, saved.CID.Key)
		for _, crashed := range cluster.Nodes[24:] {
			crashed.SetCutOff(true)
		}
		var durations []time.Duration
		for range readerCount {
			reader := cluster.AddClient(nodetest.Options{Link: netem.NewLink(20e6, 100e6, 150*time.Millisecond, 0)})
			startTime := time.Now()
			if found, err := reader.FindParityLists(t.Context(), parity.Query{Manifest: saved.CID.Key}); len(found) == 0 {
				t.Fatalf("no list was found; error: %v", err)
			}
			durations = append(durations, time.Since(startTime))
		}
		if slices.Sort(durations); durations[readerCount/2] > maxMedianTime {
			t.Errorf("the searches took %v, expected a median of at most %v", durations, maxMedianTime)
		}
	})
}

// requireSearchWithoutLookup expects a new reader that has just fetched a manifest to find its list in one round trip.
func requireSearchWithoutLookup(t *testing.T, cluster *nodetest.Cluster, manifestKey chunk.Key) {
	const roundTrip = 150 * time.Millisecond
	reader := cluster.AddClient(nodetest.Options{Link: netem.NewLink(20e6, 100e6, roundTrip, 0)})
	speculative := parity.Query{Manifest: manifestKey, IsSpeculative: true}
	if found, err := reader.FindParityLists(t.Context(), speculative); len(found) > 0 || err != nil {
		t.Errorf("a speculative search before the fetch of the manifest gave %d lists and error %v, expected no lookup", len(found), err)
	}
	if result := reader.Fetch(manifestKey); result.Err != nil {
		t.Fatal(result.Err)
	}
	for _, query := range []parity.Query{{Manifest: manifestKey}, speculative} {
		startTime := time.Now()
		found, err := reader.FindParityLists(t.Context(), query)
		if elapsed := time.Since(startTime); len(found) == 0 || elapsed >= 2*roundTrip {
			t.Errorf("%d lists and error %v after %v, expected a list within %v", len(found), err, elapsed, 2*roundTrip)
		}
	}
}
