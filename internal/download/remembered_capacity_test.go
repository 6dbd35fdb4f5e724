package download_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func getCapacityPath(cluster *nodetest.Cluster, directory string) string {
	return filepath.Join(directory, fmt.Sprintf("%x-downlink.json", cluster.Network.ID[:8]))
}

func writeRememberedCapacity(t *testing.T, cluster *nodetest.Cluster, directory, text string) {
	t.Helper()
	if err := os.WriteFile(getCapacityPath(cluster, directory), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// fetchAndRemember runs one client, and returns its download's duration and the remembered bits per second.
func fetchAndRemember(t *testing.T, cluster *nodetest.Cluster, directory string, link netem.Link, chunks [][]byte) (time.Duration, float64) {
	t.Helper()
	options := nodetest.Options{Link: link}
	options.Config.PeerDirectory = directory
	reader := cluster.AddClient(options)
	elapsed := fetchFile(t, reader, chunks)
	if err := reader.Close(); err != nil {
		t.Fatal(err)
	}
	var record map[string]float64
	text, err := os.ReadFile(getCapacityPath(cluster, directory))
	if err != nil || json.Unmarshal(text, &record) != nil {
		t.Fatalf("the remembered capacity is %q, with error %v", text, err)
	}
	return elapsed, 8 * record["bytes_per_second"]
}

func TestRememberedCapacityEnlargesTheFirstWindow(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const roundTrip = 400 * time.Millisecond
		cluster, directory := nodetest.NewCluster(t, 6, nil), t.TempDir()
		chunks, link := saveFile(cluster, 12e6), netem.NewLink(20e6, 1000e6, 2*roundTrip-40*time.Millisecond, 0)
		var firstWindows [2]int64
		for index := range firstWindows {
			options := nodetest.Options{Link: link}
			options.Config.PeerDirectory = directory
			reader := cluster.AddClient(options)
			time.Sleep(5 * time.Second)
			reader.DropSessions()
			offeredBytes := countOfferedBytes(cluster, reader)
			firstWindow := make(chan int64, 1)
			// After the handshakes, the holders send the first window from 1.5 round trips on, and the second from 2.5.
			// An earlier sample would count only a part of the first, which depends on the rates of the holders.
			time.AfterFunc(5*roundTrip/2-10*time.Millisecond, func() { firstWindow <- offeredBytes.Load() })
			fetchFile(t, reader, chunks)
			firstWindows[index] = <-firstWindow
			if err := reader.Close(); err != nil {
				t.Fatal(err)
			}
		}
		if firstWindows[1] < 2*firstWindows[0] {
			t.Errorf("the first windows of two runs had %v bytes, expected the second to be twice as large", firstWindows)
		}
	})
}

func TestWrongRememberedCapacityIsReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, directory := nodetest.NewCluster(t, 6, nil), t.TempDir()
		chunks := saveFile(cluster, 2e6)
		for _, value := range []string{"5000", "9223372036854775807", "-1", "1e999", "\x00"} {
			writeRememberedCapacity(t, cluster, directory, `{"bytes_per_second": `+value+"}")
			elapsed, capacity := fetchAndRemember(t, cluster, directory, netem.NewLink(20e6, 20e6, 40*time.Millisecond, 0), chunks)
			if elapsed > 1500*time.Millisecond || capacity < 17e6 || capacity > 21e6 {
				t.Errorf("after a value of %q, the download took %v and left %.0f bit/s, expected at most 1.5 s and about 19e6", value, elapsed, capacity)
			}
		}
	})
}
