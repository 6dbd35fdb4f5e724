package download_test

import (
	"bytes"
	"cmp"
	"flag"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

var isSweeping = flag.Bool("sweep", false, "also run the long cases of TestDownloadFillsAnyLink")

const maxSendRatio = 1.5

func runInBubble(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

// saveFile saves size bytes, and returns their chunks.
func saveFile(cluster *nodetest.Cluster, size int) (chunks [][]byte) {
	writer := cluster.AddClient(nodetest.Options{})
	for ; size > 0; size -= chunk.MaxSize {
		data := cluster.MakeData(min(size, chunk.MaxSize))
		cluster.Save(writer, data)
		chunks = append(chunks, data)
	}
	_ = writer.Close() // The cluster's cleanup reports the error.
	return chunks
}

// fetchFile fetches chunks as one unordered stream, and returns how long that took.
func fetchFile(t *testing.T, reader *nodetest.Member, chunks [][]byte) time.Duration {
	t.Helper()
	startTime, followingBytes := time.Now(), 0
	for _, data := range chunks {
		followingBytes += len(data)
	}
	var results []<-chan download.Result
	for _, data := range chunks {
		followingBytes -= len(data)
		results = append(results, reader.StartFetch(t.Context(), download.Request{
			Key: chunk.Sum(data), Size: len(data), IsUnordered: true, FollowingBytes: int64(followingBytes),
		}))
	}
	for index, pending := range results {
		if result := <-pending; result.Err != nil || !bytes.Equal(result.Data, chunks[index]) {
			t.Fatalf("chunk %d gave %d bytes and error %v after %v", index, len(result.Data), result.Err, result.Trace.Finish)
		}
	}
	return time.Since(startTime)
}

// linkCase is one download from 6 idle nodes of 100 Mbit/s.
type linkCase struct {
	down        netem.Direction
	roundTrip   time.Duration
	loss        float64
	size        int
	maxSlowdown float64
	isLong      bool
}

var linkCases = map[string]linkCase{
	"128 kbit":         {down: netem.Direction{Rate: 128e3, Queue: time.Second}, size: 9e6, maxSlowdown: 1.3},
	"128 kbit shallow": {down: netem.Direction{Rate: 128e3}, size: 2e6, maxSlowdown: 1.5, isLong: true},
	"256 kbit":         {down: netem.Direction{Rate: 256e3, Queue: 400 * time.Millisecond}, size: 80e6, maxSlowdown: 1.3, isLong: true},
	"2 Mbit":           {down: netem.Direction{Rate: 2e6}, loss: 0.03, size: 9e6, maxSlowdown: 1.3},
	"20 Mbit":          {down: netem.Direction{Rate: 20e6, Queue: 50 * time.Millisecond}, loss: 0.03, size: 20e6, maxSlowdown: 1.2},
	"50 Mbit":          {down: netem.Direction{Rate: 50e6, Queue: 50 * time.Millisecond}, loss: 0.03, size: 20e6, maxSlowdown: 1.3},
	"300 Mbit":         {down: netem.Direction{Rate: 300e6}, loss: 0.03, size: 50e6, maxSlowdown: 1.7, isLong: true},
	"5 ms queue":       {down: netem.Direction{Rate: 20e6, Queue: 5 * time.Millisecond}, size: 20e6, maxSlowdown: 1.5, isLong: true},
	"policer":          {down: netem.Direction{Rate: 20e6, PolicerBurst: 100e3}, size: 20e6, maxSlowdown: 1.5, isLong: true},
	"Cubic flow":       {down: netem.Direction{Rate: 20e6, CubicFlows: 1}, size: 20e6, maxSlowdown: 3},
	"15% loss":         {down: netem.Direction{Rate: 20e6}, loss: 0.15, size: 40e6, maxSlowdown: 1.5, isLong: true},
	"15% loss slow":    {down: netem.Direction{Rate: 1e6}, loss: 0.15, size: 8e6, maxSlowdown: 1.5, isLong: true},
	"600 ms":           {down: netem.Direction{Rate: 20e6}, roundTrip: 600 * time.Millisecond, loss: 0.03, size: 5e6, maxSlowdown: 2},
	"2 s":              {down: netem.Direction{Rate: 20e6}, roundTrip: 2 * time.Second, loss: 0.03, size: 30e6, maxSlowdown: 2},
}

func TestDownloadFillsAnyLink(t *testing.T) {
	for name, c := range linkCases {
		if c.isLong && !*isSweeping {
			continue
		}
		t.Run(name, func(t *testing.T) { runInBubble(t, c.run) })
	}
}

func (c linkCase) run(t *testing.T) {
	cluster := nodetest.NewCluster(t, 6, nil)
	chunks := saveFile(cluster, c.size)
	countSentBytes := func() (total int64) {
		for _, member := range cluster.Nodes {
			total += member.Host.GetStats().SentBytes
		}
		return total
	}
	// The nodes' own traffic would dominate on the slowest links.
	const idleTime = 30 * time.Second
	sentBefore := countSentBytes()
	time.Sleep(idleTime)
	idleRate := float64(countSentBytes()-sentBefore) / idleTime.Seconds()

	roundTrip := cmp.Or(c.roundTrip, 100*time.Millisecond)
	link := netem.Link{Up: netem.Direction{Rate: min(c.down.Rate, 20e6), Queue: c.down.Queue, Loss: c.loss}, Down: c.down, Delay: roundTrip/2 - 10*time.Millisecond}
	link.Down.Loss = c.loss
	sentBefore = countSentBytes()
	reader := cluster.AddClient(nodetest.Options{Link: link})
	elapsed := fetchFile(t, reader, chunks).Seconds()

	stats := reader.Host.GetStats()
	slowdown := elapsed / (4*roundTrip.Seconds() + 8*float64(c.size)/(float64(c.down.Rate)*(1-c.loss)))
	sendRatio := (float64(countSentBytes()-sentBefore+stats.SentBytes) - idleRate*elapsed) / float64(c.size)
	t.Logf("slowdown %.3f, send ratio %.3f, p95 queue %v", slowdown, sendRatio, stats.Down.QueueDelay.GetPercentile(0.95))
	if slowdown > c.maxSlowdown || sendRatio > maxSendRatio {
		t.Errorf("expected a slowdown of at most %v and a send ratio of at most %v", c.maxSlowdown, maxSendRatio)
	}
}
