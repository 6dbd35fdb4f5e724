package download_test

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/gateway"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func putFile(t *testing.T, cluster *nodetest.Cluster, data []byte) manifest.CID {
	t.Helper()
	result, err := ingest.PutReader(t.Context(), cluster.AddClient(nodetest.Options{}), bytes.NewReader(data), ingest.PutOptions{Publisher: cluster.Publisher})
	if err != nil {
		t.Fatal(err)
	}
	return result.CID
}

func openFile(t *testing.T, member *nodetest.Member, cid manifest.CID) *files.Reader {
	t.Helper()
	resolver := files.NewResolver(member, 0)
	item, err := resolver.Stat(t.Context(), cid, "")
	if err != nil {
		t.Fatal(err)
	}
	reader, err := resolver.Open(t.Context(), item)
	if err != nil {
		t.Fatal(err)
	}
	return reader
}

func readExpected(t *testing.T, reader io.Reader, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("a read of %d bytes gave other bytes, or error %v", len(expected), err)
	}
}

// TestFirstByteTakesFewRoundTrips times running readers with an RTT of 100 ms and 3% loss.
func TestFirstByteTakesFewRoundTrips(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 12, func(int) nodetest.Options { return nodetest.Options{Link: newLink(100e6, 100e6)} })
		data := cluster.MakeData(14e6)
		cid := putFile(t, cluster, data)
		durations := make(map[string][]time.Duration)
		for range 11 {
			var readers [3]*nodetest.Member
			for index := range readers {
				readers[index] = cluster.AddClient(nodetest.Options{Link: newLink(20e6, 50e6)})
			}
			time.Sleep(10 * time.Second)

			startTime := time.Now()
			file := openFile(t, readers[0], cid)
			file.SetReadAheadLimit(file.Size())
			readExpected(t, file, data[:1])
			durations["cat"] = append(durations["cat"], time.Since(startTime))
			_ = file.Close() // It never fails.

			file = openFile(t, readers[1], cid)
			startTime = time.Now()
			if _, err := file.Seek(9e6, io.SeekStart); err != nil {
				t.Fatal(err)
			}
			readExpected(t, file, data[9e6:][:1])
			durations["seek"] = append(durations["seek"], time.Since(startTime))
			_ = file.Close() // It never fails.

			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/lumen/"+cid.String(), nil), httptest.NewRecorder()
			request.Header.Set("Range", "bytes=9000000-9000999")
			startTime = time.Now()
			gateway.New(gateway.Config{Resolver: files.NewResolver(readers[2], 0)}).ServeHTTP(response, request)
			readExpected(t, response.Body, data[9e6:][:1000])
			durations["gateway range"] = append(durations["gateway range"], time.Since(startTime))
		}
		for name, limit := range map[string]time.Duration{"cat": 700 * time.Millisecond, "seek": 450 * time.Millisecond, "gateway range": 650 * time.Millisecond} {
			sorted := slices.Sorted(slices.Values(durations[name]))
			median := sorted[len(sorted)/2]
			t.Logf("%s: median %v, p90 %v", name, median, sorted[len(sorted)*9/10])
			if median > limit {
				t.Errorf("%s: expected a median of at most %v", name, limit)
			}
		}
	})
}

// TestVideoDoesNotStallAmongDelayedDownloads plays 8 Mbit/s from holders whose fair share is 4 Mbit/s.
func TestVideoDoesNotStallAmongDelayedDownloads(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const bytesPerSecond, bufferTime = 1_000_000, 5 * time.Second
		cluster := nodetest.NewCluster(t, 5, func(int) nodetest.Options { return nodetest.Options{Link: newLink(10e6, 100e6)} })
		video, chunks := cluster.MakeData(20e6), saveFile(cluster, 16e6)
		cid := putFile(t, cluster, video)
		readers := make([]*nodetest.Member, 12)
		for index := range readers {
			readers[index] = cluster.AddClient(nodetest.Options{Link: newLink(20e6, 50e6)})
		}
		var downloads sync.WaitGroup
		defer downloads.Wait()
		for _, reader := range readers[1:] {
			downloads.Go(func() { fetchFile(t, reader, chunks) })
		}
		time.Sleep(5 * time.Second)
		file := openFile(t, readers[0], cid)
		defer file.Close()
		var playedAt time.Time
		var maxLag time.Duration
		for part := range slices.Chunk(video, bytesPerSecond/10) {
			readExpected(t, file, part)
			playedAt = cmp.Or(playedAt, time.Now()).Add(time.Second / 10)
			maxLag = max(maxLag, time.Since(playedAt))
			time.Sleep(time.Until(playedAt))
		}
		t.Logf("the video fell %v behind", maxLag)
		if maxLag > bufferTime {
			t.Errorf("expected at most %v", bufferTime)
		}
	})
}
