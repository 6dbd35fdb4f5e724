package voter

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The times of these measurements are virtual, so they leave out CPU time.
var (
	measuredEntryCount = flag.Int("listed-entries", 0, "number of entries of TestMeasureListing; 0 skips it")
	viralRate          = flag.Int("viral-rate", 0, "resolutions a second of the popular name in TestMeasureNames; 0 skips it")
	voterRate          = flag.Int64("voter-rate", 100e6, "bits a second of each voter's link in TestMeasureNames")
)

func describeDurations(durations []time.Duration) string {
	slices.Sort(durations)
	getQuantile := func(percent int) time.Duration {
		return durations[(len(durations)-1)*percent/100].Round(time.Millisecond)
	}
	return fmt.Sprintf("%d operations, p50 %v, p90 %v, p99 %v", len(durations), getQuantile(50), getQuantile(90), getQuantile(99))
}

// measureConcurrently starts operation count times at the given interval.
func measureConcurrently(t *testing.T, count int, interval time.Duration, operation func(index int) error) string {
	durations := make([]time.Duration, count)
	var operations sync.WaitGroup
	for index := range count {
		operations.Go(func() {
			startTime := time.Now()
			if err := operation(index); err != nil {
				t.Error(err)
			}
			durations[index] = time.Since(startTime)
		})
		time.Sleep(interval)
	}
	operations.Wait()
	return describeDurations(durations)
}

// TestMeasureNames has the round trips and the loss of the peak scenario.
func TestMeasureNames(t *testing.T) {
	if *viralRate == 0 {
		t.Skip("needs -viral-rate")
	}
	synctest.Test(t, func(t *testing.T) {
		const sampleCount, sampleInterval, readerCount = 200, 20 * time.Millisecond, 200
		random := rand.New(rand.NewPCG(1, 2))
		drawLink := func(rate int64) netem.Link {
			return netem.NewLink(rate, rate, time.Duration(20+230*math.Pow(random.Float64(), 1.8))*time.Millisecond, 0.03)
		}
		n := startServices(t, seatCount, func() netem.Link { return drawLink(*voterRate) })
		client := n.startClient(netem.NewLink(20e6, 50e6, 100*time.Millisecond, 0.03))
		client.writeEntries(t, 0, 1)
		resolve := func(reader *serviceNode, subjectIndex int) error {
			_, err := reader.ReadName(t.Context(), getServiceSubject(subjectIndex), nil)
			return err
		}
		// All of these names are in the shard of the popular one.
		measureOtherNames := func(label string, edition uint64) {
			t.Logf("%s, publish: %s", label, measureConcurrently(t, sampleCount/2, sampleInterval, func(index int) error {
				subjectIndex := ShardCount * (1 + index)
				if _, _, err := client.ClaimEdition(t.Context(), encodeServiceStatement(subjectIndex, ownSigner, KindReservation, edition)); err != nil {
					return err
				}
				return client.WriteStatements(t.Context(), [][]byte{encodeServiceStatement(subjectIndex, ownSigner, KindEdition, edition)})
			}))
			t.Logf("%s, resolve: %s", label, measureConcurrently(t, sampleCount, sampleInterval, func(index int) error { return resolve(client, ShardCount*(1+index/2)) }))
		}
		measureOtherNames("idle", 1)

		readers := make([]*serviceNode, readerCount)
		for index := range readers {
			readers[index] = n.startClient(drawLink(50e6))
		}
		t.Logf("first resolution of a client: %s", measureConcurrently(t, readerCount, sampleInterval, func(index int) error { return resolve(readers[index], 0) }))
		const viralDuration = 10
		var viral sync.WaitGroup
		viral.Go(func() {
			t.Logf("popular name: %s", measureConcurrently(t, *viralRate*viralDuration, time.Second/time.Duration(*viralRate), func(index int) error {
				return resolve(readers[index%readerCount], 0)
			}))
		})
		time.Sleep(2 * time.Second)
		measureOtherNames("beside the popular name", 2)
		viral.Wait()
	})
}

func TestMeasureListing(t *testing.T) {
	if *measuredEntryCount == 0 {
		t.Skip("needs -listed-entries")
	}
	synctest.Test(t, func(t *testing.T) {
		getLink := func() netem.Link { return netem.NewLink(1e9, 1e9, time.Millisecond, 0) }
		n := startServices(t, QuorumSize, getLink)
		for _, node := range n.voters {
			node.stop()
		}
		n.writeLogs(*measuredEntryCount)
		for _, node := range n.voters {
			n.start(node)
		}
		time.Sleep(probeInterval)
		client := n.startClient(getLink())
		var cursors [ShardCount][]byte
		heapBefore, maxHeapSize := measureHeap(), 0.0
		measure := func(label string) {
			startTime, count, receivedBefore := time.Now(), 0, client.config.Endpoint.Transport.GetStats().ReceivedBytes
			err := client.listShards(context.Background(), nil, &cursors, func(statements [][]byte) {
				if step := *measuredEntryCount / 10; (count+len(statements))/step > count/step {
					maxHeapSize = max(maxHeapSize, measureHeap()-heapBefore)
				}
				count += len(statements)
			})
			duration, receivedSize := time.Since(startTime), client.config.Endpoint.Transport.GetStats().ReceivedBytes-receivedBefore
			t.Logf("%s: %d entries in %v (error: %v), %d bytes received, up to %.0f MB of added heap, cursors of %d bytes",
				label, count, duration, err, receivedSize, maxHeapSize/1e6, len(slices.Concat(cursors[:]...)))
		}
		measure("whole listing")
		client.writeEntries(t, *measuredEntryCount, 100)
		measure("from the cursors")
		runtime.KeepAlive(n)
	})
}

// writeLogs gives the stopped voters the same entries.
func (n *serviceNetwork) writeLogs(entryCount int) {
	for shard := range ShardCount {
		var contents []byte
		for index := shard; index < entryCount; index += ShardCount {
			statement := wire.Statement{Data: encodeServiceStatement(index, ownSigner, KindEdition, 1)}
			statement.StatementInfo, _ = verifyServiceStatement(statement.Data)
			contents = appendStatementRecord(contents, &statement)
		}
		getPath := func(node *serviceNode) string { return getStatementPath(node.config.Storage.Path, uint8(shard)) }
		for _, node := range n.voters {
			if err := os.WriteFile(getPath(node), contents, 0o600); err != nil {
				n.t.Fatal(err)
			}
		}
	}
}
